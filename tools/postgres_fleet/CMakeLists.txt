add_component(fleet_load PROGRAM walwitness-fleet-load DEPENDS walwitness_postgres)
