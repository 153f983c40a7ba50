find_package(tomlplusplus REQUIRED)
leash_library(report leash_audit leash_sim leash_web)
target_link_libraries(leash_report PRIVATE tomlplusplus::tomlplusplus)
