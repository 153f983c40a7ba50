leash_test(models_fleet LABEL fleet REAL_TIME "*" leash_run leash_report)
add_dependencies(models_fleet_test peer)
target_compile_definitions(models_fleet_test PRIVATE PEER_PROGRAM="$<TARGET_FILE:peer>")
