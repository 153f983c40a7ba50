find_package(nlohmann_json REQUIRED)
find_library(PROMETHEUS_CORE prometheus-cpp-core REQUIRED)
leash_library(ops leash_log leash_relay_host leash_server_host leash_web nlohmann_json::nlohmann_json)
target_link_libraries(leash_ops PRIVATE "${PROMETHEUS_CORE}")
