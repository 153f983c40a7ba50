add_executable(power_cut main.cpp)
target_link_libraries(power_cut PRIVATE leash_archive leash_log_rig GTest::gtest_main)
