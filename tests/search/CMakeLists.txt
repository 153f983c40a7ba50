leash_test(search leash_search leash_log_rig)
