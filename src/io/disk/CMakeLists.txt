leash_library(disk leash_base)
