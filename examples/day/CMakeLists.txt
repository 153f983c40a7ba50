# Copy this folder and ../robot anywhere, then: cmake -B build && cmake --build build
cmake_minimum_required(VERSION 3.16)
project(day_robot CXX)

find_package(leash REQUIRED)
find_package(Threads REQUIRED)

add_executable(day-robot robot.cpp)
target_link_libraries(day-robot PRIVATE leash::robot Threads::Threads)
