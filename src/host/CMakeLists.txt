leash_library(host leash_net leash_config leash_orders)
target_link_libraries(leash_host PRIVATE spdlog::spdlog)
