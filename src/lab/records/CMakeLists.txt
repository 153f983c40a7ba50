leash_library(records leash_base isal)
