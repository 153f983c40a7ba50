leash_test(config leash_config)
