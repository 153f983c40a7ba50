leash_library(net leash_keys)
