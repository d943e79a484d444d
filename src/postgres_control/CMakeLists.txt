add_component(postgres_control DEPENDS walwitness_postgres walwitness_controller
              nlohmann_json::nlohmann_json)
