leash_test(world leash_world leash_log_rig)
