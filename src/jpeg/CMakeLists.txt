leash_library(jpeg leash_base)
