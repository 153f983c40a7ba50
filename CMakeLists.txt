cmake_minimum_required(VERSION 3.25)
project(leash VERSION 0.5.0 LANGUAGES C CXX)

# The tests and the sanitizers find faults, and add nothing to the product. They are off by default
# because they need more packages and a much longer build, and sanitizers slow the program. `./dev
# test` turns them on, as should anyone who changes the code (journal/test-cost.md).
option(LEASH_TESTS "Build the tests and benchmarks" OFF)
set(LEASH_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined or thread")

include(cmake/Flags.cmake)
include(cmake/Targets.cmake)

find_package(Threads REQUIRED)
find_package(Boost 1.74 REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(Protobuf REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(tl-expected REQUIRED)

leash_add_subdirectories(src)
add_subdirectory(packaging)
if(LEASH_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  include(GoogleTest)
  leash_add_subdirectories(tests)
  leash_add_subdirectories(bench)
endif()
