leash_test(keeper leash_keeper leash_base)
