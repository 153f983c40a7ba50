find_package(tomlplusplus REQUIRED)
leash_library(config leash_base)
target_link_libraries(leash_config PRIVATE tomlplusplus::tomlplusplus)
