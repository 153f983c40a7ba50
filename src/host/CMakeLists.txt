leash_library(host leash_io leash_config)
target_link_libraries(leash_host PRIVATE spdlog::spdlog)
