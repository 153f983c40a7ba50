leash_library(guard)
target_compile_options(leash_guard PRIVATE -fno-exceptions -fno-rtti)
# The checks of coverage and mutants replace one file at a time.
set_target_properties(leash_guard PROPERTIES UNITY_BUILD OFF)
