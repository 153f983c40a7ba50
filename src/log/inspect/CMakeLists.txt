find_package(nlohmann_json REQUIRED)
leash_library(log_inspect leash_log)
target_link_libraries(leash_log_inspect PRIVATE nlohmann_json::nlohmann_json OpenSSL::Crypto zstd)
