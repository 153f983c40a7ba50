file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(batcher-peer ${sources})
set_target_properties(batcher-peer PROPERTIES RUNTIME_OUTPUT_DIRECTORY "${PROJECT_BINARY_DIR}" UNITY_BUILD ON)
target_link_libraries(batcher-peer PRIVATE leash_report)
