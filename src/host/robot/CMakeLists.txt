leash_library(robot_host leash_host leash_robot leash_retention leash_jpeg leash_orders)
target_include_directories(leash_robot_host PUBLIC "$<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>")
