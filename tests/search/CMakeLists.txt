leash_test(search leash_search leash_report leash_log_rig)
target_sources(search_test PRIVATE ../audit/doctor.cpp)
add_executable(retrial saved/retrial.cpp)
target_link_libraries(retrial PRIVATE leash_search)
