add_component(witness DEPENDS walwitness_journal walwitness_object_store walwitness_registry
              walwitness_replication
              TEST_DEPENDS walwitness_environment walwitness_io)
