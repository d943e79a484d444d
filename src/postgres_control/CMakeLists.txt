add_component(postgres_control DEPENDS walwitness_postgres walwitness_operator
              nlohmann_json::nlohmann_json)
