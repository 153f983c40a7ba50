leash_library(log_rig leash_memory_disk leash_robot leash_log GTest::gmock)
target_include_directories(leash_log_rig PUBLIC "${PROJECT_SOURCE_DIR}/tests")
