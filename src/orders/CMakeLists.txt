find_package(nlohmann_json REQUIRED)
leash_library(orders leash_wire)
target_link_libraries(leash_orders PRIVATE nlohmann_json::nlohmann_json)
