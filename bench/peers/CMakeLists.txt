file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(peer ${sources})
set_target_properties(peer PROPERTIES RUNTIME_OUTPUT_DIRECTORY "${PROJECT_BINARY_DIR}")
target_link_libraries(peer PRIVATE leash_run leash_report OpenSSL::SSL)
