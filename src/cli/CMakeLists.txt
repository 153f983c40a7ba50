file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(leash ${sources})
set_target_properties(leash PROPERTIES RUNTIME_OUTPUT_DIRECTORY "${PROJECT_BINARY_DIR}")
target_link_libraries(leash PRIVATE
  leash_archive
  leash_base
  leash_capacity
  leash_search
  leash_run
  leash_io
  leash_log_inspect
  leash_report
  leash_ops
  leash_relay_host
  leash_remote_models
  leash_ros
  leash_server_host
  leash_serving
)
