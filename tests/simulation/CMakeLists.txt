add_component(simulation PROGRAM walwitness-simulator
              DEPENDS walwitness_environment walwitness_bench walwitness_operator walwitness_kv
                      walwitness_witness)
add_subdirectory(postgres)
target_link_libraries(walwitness-simulator PRIVATE walwitness_program
                      walwitness_postgres_simulation)

foreach(first_seed RANGE 1 1000 50)
  math(EXPR last_seed "${first_seed} + 49")
  add_test(NAME Simulator.Seeds${first_seed}To${last_seed}
           COMMAND walwitness-simulator --seeds ${first_seed}..${last_seed} --jobs 1)
  add_test(NAME Simulator.PostgresSeeds${first_seed}To${last_seed}
           COMMAND walwitness-simulator --postgres --seeds ${first_seed}..${last_seed} --jobs 1)
  # Sanitized builds run only the first batch.
  if(WALWITNESS_SANITIZE)
    break()
  endif()
endforeach()
add_test(NAME Simulator.PostgresSeparateMarkers
         COMMAND walwitness-simulator --postgres --separate-markers --seeds 1..50 --jobs 1)
add_test(NAME Simulator.PostgresReturningWitnesses
         COMMAND walwitness-simulator --postgres --returning-witnesses --seeds 1..50 --jobs 1)
foreach(first_seed 1 51 101)
  math(EXPR last_seed "${first_seed} + 49")
  add_test(NAME Simulator.ObjectStoreSeeds${first_seed}To${last_seed}
           COMMAND walwitness-simulator --object-store --seeds ${first_seed}..${last_seed} --jobs 1)
  if(WALWITNESS_SANITIZE)
    break()
  endif()
endforeach()
add_test(NAME Simulator.PostgresObjectStore
         COMMAND walwitness-simulator --postgres --object-store --seeds 1..50 --jobs 1)
add_test(NAME Simulator.PostgresParallelFlush
         COMMAND walwitness-simulator --postgres --parallel-flush --seeds 1..100 --jobs 1)
add_test(NAME Simulator.MutationsApply COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_mutations.py --dry-run)
