leash_test(run leash_run)
