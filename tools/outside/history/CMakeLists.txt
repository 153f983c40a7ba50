cmake_minimum_required(VERSION 3.16)
project(history C)

add_executable(keeper keeper.c)
target_include_directories(keeper PRIVATE "${CMAKE_PREFIX_PATH}/share/leash/examples/keeper")

find_package(CycloneDDS REQUIRED)
idlc_generate(TARGET messages FILES messages.idl WARNINGS no-implicit-extensibility)
add_executable(ros-node ros_node.c)
target_link_libraries(ros-node PRIVATE messages CycloneDDS::ddsc m)
