add_component(bench PROGRAM walwitness-bench
              DEPENDS walwitness_checker walwitness_client walwitness_postgres walwitness_program
                      PkgConfig::LZ4
              TEST_DEPENDS walwitness_environment)
