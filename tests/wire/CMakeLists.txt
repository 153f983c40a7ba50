leash_test(wire leash_wire)
