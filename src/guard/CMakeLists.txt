leash_library(guard)
target_compile_options(leash_guard PRIVATE -fno-exceptions -fno-rtti)
