add_executable(library_robot library_robot.cpp)
target_link_libraries(library_robot PRIVATE leash::robot leash_world)

add_executable(ros_hardware ros_hardware.cpp)
target_link_libraries(ros_hardware PRIVATE leash_ros_peer leash_world leash_net)
