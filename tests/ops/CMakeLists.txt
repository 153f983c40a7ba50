leash_test(ops LABEL threaded leash_ops leash_test_site leash_rig)
