leash_test(world leash_world)
