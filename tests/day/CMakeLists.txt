# The example of docs/tasks.md, as it is shipped.
add_executable(day-robot "${PROJECT_SOURCE_DIR}/examples/day/robot.cpp")
target_link_libraries(day-robot PRIVATE leash::robot Threads::Threads)
leash_test(day LABEL fleet leash_test_site leash_run leash_audit)
add_dependencies(day_test day-robot)
target_compile_definitions(day_test PRIVATE DAY_ROBOT="$<TARGET_FILE:day-robot>")
