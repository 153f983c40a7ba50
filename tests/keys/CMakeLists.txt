leash_test(keys LABEL fleet leash_test_site leash_world leash::robot)
