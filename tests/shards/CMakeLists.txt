leash_test(shards LABEL threaded leash_sim leash_audit leash_log_rig)
