find_package(nlohmann_json REQUIRED)
leash_library(ros_orders leash_orders leash_io nlohmann_json::nlohmann_json)
