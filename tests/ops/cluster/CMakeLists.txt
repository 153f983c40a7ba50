# Not `threaded`: these run on one thread, and would take minutes under ThreadSanitizer.
leash_test(ops_cluster leash_ops leash_rig)
