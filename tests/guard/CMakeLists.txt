leash_test(guard leash_guard rapidcheck)
# tools/checks/guard-coverage replaces this file.
set_source_files_properties(schedule_test.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
