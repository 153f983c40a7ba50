leash_test(keys LABEL fleet REAL_TIME "*" leash_test_site leash_world leash::robot)
