# The example of docs/tasks.md, as it is shipped.
if(TARGET leash_python)
  leash_test(day LABEL fleet REAL_TIME "*" leash_test_site leash_run leash_audit)
  add_dependencies(day_test leash_python)
  target_link_libraries(day_test PRIVATE leash_python_command)
endif()
