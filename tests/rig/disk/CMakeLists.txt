leash_library(memory_disk leash_disk)
target_include_directories(leash_memory_disk PUBLIC "${PROJECT_SOURCE_DIR}/tests")
