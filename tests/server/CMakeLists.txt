leash_test(server leash_rig)
