# libleash.so. It exports include/leash alone, so its users need none of its dependencies'
# headers, and its inner names cannot clash with theirs.
add_library(leash_shared SHARED robot.cpp motors.cpp base_test.cpp)
add_library(leash::robot ALIAS leash_shared)
set(exports "${CMAKE_CURRENT_SOURCE_DIR}/exports.map")
set_target_properties(leash_shared PROPERTIES
  OUTPUT_NAME leash EXPORT_NAME robot LINK_DEPENDS "${exports}"
  VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})
target_include_directories(leash_shared PUBLIC "$<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>"
                                               "$<INSTALL_INTERFACE:include>")
target_compile_features(leash_shared INTERFACE cxx_std_17)
target_link_libraries(leash_shared PRIVATE leash_bases)
# The console's thread outlives every Robot, so the library must never be unloaded.
target_link_options(leash_shared PRIVATE "LINKER:--version-script=${exports}" "LINKER:-z,nodelete")
