# tools/checks/fuzz builds this with clang and libFuzzer. Other builds only compile it.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(fuzz_targets OBJECT ${sources})
target_link_libraries(fuzz_targets PUBLIC leash_rig leash_log_rig leash_archive leash_keeper leash_records leash_scenario
                      leash_relay_host leash_robot_host leash_server_host)
if(LEASH_SANITIZE MATCHES fuzzer-no-link)
  add_executable(fuzz)
  target_link_libraries(fuzz PRIVATE fuzz_targets)
  target_link_options(fuzz PRIVATE -fsanitize=fuzzer)
endif()
