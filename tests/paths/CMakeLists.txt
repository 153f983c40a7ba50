leash_test(paths leash_rig leash_relay)
