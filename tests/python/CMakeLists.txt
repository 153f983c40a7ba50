if(TARGET leash_python)
  # PYTHON is a shell command that finds the module.
  add_library(leash_python_command INTERFACE)
  target_compile_definitions(leash_python_command INTERFACE
    PYTHON="PYTHONPATH='${PROJECT_BINARY_DIR}/python' PYTHONDONTWRITEBYTECODE=1 '${Python3_EXECUTABLE}'")
  leash_test(python LABEL fleet REAL_TIME "*" leash_test_site leash_python_command)
  add_dependencies(python_test leash_python)
endif()
