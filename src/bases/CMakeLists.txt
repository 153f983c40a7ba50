leash_library(bases leash_robot_host leash_keeper)
# The kernel's headers clash with the C library's.
set_source_files_properties(serial.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
