cmake_minimum_required(VERSION 3.16)
project(field_robot CXX)

find_package(leash REQUIRED)

add_executable(field-robot robot.cpp)
target_include_directories(field-robot PRIVATE "${CMAKE_PREFIX_PATH}/share/leash/examples/robot")
target_link_libraries(field-robot PRIVATE leash::robot)
set_target_properties(field-robot PROPERTIES ENABLE_EXPORTS ON)  # For its fdatasync and epoll_wait.
