cmake_minimum_required(VERSION 3.22)
project(leash VERSION 0.6.0 LANGUAGES C CXX)

# The tests and the sanitizers find faults, and add nothing to the product. They are off by default
# because they need more packages and a much longer build, and sanitizers slow the program. `./dev
# test` turns them on, as should anyone who changes the code (journal/test-cost.md).
option(LEASH_TESTS "Build the tests and benchmarks" OFF)
set(LEASH_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined or thread")

# The robot library is always built. Each other part can be left out, with the libraries it needs.
include(CMakeDependentOption)
option(LEASH_ROS "Build the ROS 2 bridge" ON)
option(LEASH_MQTT "Let robots take orders by VDA 5050" ON)
option(LEASH_CLUSTER "Build the relay, the server, the archive and the operator's commands" ON)
cmake_dependent_option(LEASH_LAB "Build the simulator and the audit" ON LEASH_CLUSTER OFF)
# An interpreter cannot load a sanitizer's code.
cmake_dependent_option(LEASH_PYTHON "Build the Python module" ON "NOT LEASH_SANITIZE" OFF)
if(LEASH_TESTS AND NOT (LEASH_ROS AND LEASH_MQTT AND LEASH_LAB))
  message(FATAL_ERROR "The tests need LEASH_ROS, LEASH_MQTT, LEASH_CLUSTER and LEASH_LAB")
endif()

include(cmake/Flags.cmake)
include(cmake/Targets.cmake)

find_package(Threads REQUIRED)
find_package(Boost 1.74 REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(Protobuf REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(tl-expected REQUIRED)

leash_part(LEASH_ROS ros)
leash_part(LEASH_PYTHON python)
leash_part(LEASH_LAB lab)
leash_part(LEASH_CLUSTER archive cli/node_program desk/page host/relay host/server models ops relay replay server web)
leash_add_subdirectories(src)
add_subdirectory(packaging)
if(LEASH_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  include(GoogleTest)
  leash_add_subdirectories(tests)
  leash_add_subdirectories(bench)
endif()
