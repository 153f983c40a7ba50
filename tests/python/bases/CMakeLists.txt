leash_test(python_bases LABEL threaded leash_robot_host leash::robot)
target_sources(python_bases_test PRIVATE "${PROJECT_SOURCE_DIR}/src/python/base.cpp"
                                         "${PROJECT_SOURCE_DIR}/src/python/port.cpp")
