leash_library(keeper leash_guard)
