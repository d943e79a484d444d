# The build tree has the layout of an installation: bin/walwitness-lab and lib/walwitness/.
file(GLOB package_files CONFIGURE_DEPENDS walwitness_lab/*.py)
set(package_directory ${PROJECT_BINARY_DIR}/lib/walwitness/walwitness_lab)
foreach(package_file IN LISTS package_files)
  cmake_path(GET package_file FILENAME file_name)
  add_custom_command(OUTPUT ${package_directory}/${file_name} DEPENDS ${package_file}
    COMMAND ${CMAKE_COMMAND} -E copy ${package_file} ${package_directory}/${file_name})
  list(APPEND copied_files ${package_directory}/${file_name})
endforeach()
configure_file(launcher.py ${PROJECT_BINARY_DIR}/bin/walwitness-lab COPYONLY)

add_custom_target(lab ALL DEPENDS ${copied_files})
add_dependencies(lab walwitness-proxy walwitness-redirect)
add_dependencies(programs lab)

install(PROGRAMS launcher.py DESTINATION bin RENAME walwitness-lab)
install(FILES ${package_files} DESTINATION lib/walwitness/walwitness_lab)
