# Copy this folder anywhere, then: cmake -B build && cmake --build build
cmake_minimum_required(VERSION 3.16)
project(pretend_robot CXX)

find_package(leash 0.6 REQUIRED)

add_executable(pretend-robot main.cpp)
target_link_libraries(pretend-robot PRIVATE leash::robot)
