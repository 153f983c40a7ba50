leash_test(server leash_rig leash_world)
