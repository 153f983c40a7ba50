leash_library(test_site leash_relay_host leash_server_host leash_log GTest::gtest)
target_include_directories(leash_test_site PUBLIC "${PROJECT_SOURCE_DIR}/tests")
