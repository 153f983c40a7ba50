find_package(benchmark REQUIRED)
add_executable(adapter_bench adapter_bench.cpp)
target_link_libraries(adapter_bench PRIVATE leash_serving benchmark::benchmark_main)
