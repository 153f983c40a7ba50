# tools/checks/fuzz builds this with clang and libFuzzer. Other builds only compile it.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(fuzz_targets OBJECT ${sources})
target_link_libraries(fuzz_targets PUBLIC leash_rig leash_log_rig leash_archive leash_keeper leash_records leash_scenario
                      leash_relay_host leash_robot_host leash_server_host leash_log_inspect leash_ros_orders)
# The rest of that folder takes long to build, and needs DDS.
target_sources(fuzz_targets PRIVATE "${PROJECT_SOURCE_DIR}/src/ros/dds/packet.cpp")
target_include_directories(fuzz_targets SYSTEM PRIVATE "${LIBNL_HEADERS}")
set_source_files_properties(wifi.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
if(LEASH_SANITIZE MATCHES fuzzer-no-link)
  add_executable(fuzz)
  target_link_libraries(fuzz PRIVATE fuzz_targets)
  target_link_options(fuzz PRIVATE -fsanitize=fuzzer)
endif()
