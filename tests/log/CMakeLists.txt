leash_test(log leash_log_rig)
