leash_library(rig leash_memory_disk leash_robot leash_server GTest::gtest)
target_include_directories(leash_rig PUBLIC "${PROJECT_SOURCE_DIR}/tests")
