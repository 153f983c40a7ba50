leash_library(host leash_io leash_config)
