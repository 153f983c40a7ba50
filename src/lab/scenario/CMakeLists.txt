leash_library(scenario leash_config)
