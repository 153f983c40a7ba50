add_executable(log_day main.cpp)
target_link_libraries(log_day PRIVATE leash_log_rig)
