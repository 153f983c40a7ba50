find_package(nlohmann_json REQUIRED)
leash_test(log_inspect leash_log_inspect leash_log_rig nlohmann_json::nlohmann_json zstd)
