add_executable(leash-node main.cpp)
set_target_properties(leash-node PROPERTIES RUNTIME_OUTPUT_DIRECTORY "${PROJECT_BINARY_DIR}")
target_link_libraries(leash-node PRIVATE leash_node_commands)
