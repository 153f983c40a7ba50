leash_test(base leash_base)
