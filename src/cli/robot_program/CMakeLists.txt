add_executable(leash-robot main.cpp ../log.cpp ../log_folders.cpp ../shared_output.cpp)
set_target_properties(leash-robot PROPERTIES RUNTIME_OUTPUT_DIRECTORY "${PROJECT_BINARY_DIR}")
target_link_libraries(leash-robot PRIVATE leash_log_inspect leash_robot_command)
