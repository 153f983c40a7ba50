leash_library(robot leash_guard leash_wire leash_log leash_orders)
# tools/checks/guard-mutants replaces this file.
set_source_files_properties(pilot/pilot.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
