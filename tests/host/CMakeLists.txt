leash_test(host LABEL threaded DRIVES leash_test_site leash_robot_host leash_memory_disk)
# Inlined into a test, its operator new could be optimised away.
set_source_files_properties(allocations.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
