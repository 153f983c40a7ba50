leash_test(ops LABEL threaded DRIVES leash_ops leash_test_site leash_rig)
