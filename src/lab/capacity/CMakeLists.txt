find_package(tomlplusplus REQUIRED)
leash_library(capacity leash_sim leash_audit)
target_link_libraries(leash_capacity PRIVATE tomlplusplus::tomlplusplus)
