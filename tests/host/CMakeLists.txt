leash_test(host LABEL threaded DRIVES REAL_TIME "HeldUpTest.*:LogLoop.*:Restraints*:LimitFile.*:RobotHostTest.*:TickThreadTest.*" leash_test_site leash_robot_host leash_memory_disk)
# Inlined into a test, its operator new could be optimised away.
set_source_files_properties(allocations.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
target_include_directories(host_test SYSTEM PRIVATE "${LIBNL_HEADERS}")
# The kernel's headers clash with the C library's.
set_source_files_properties(wifi_test.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
