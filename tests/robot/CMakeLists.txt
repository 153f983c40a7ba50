leash_test(robot leash_rig rapidcheck)
