leash_test(sim leash_sim leash_audit leash_log_rig)
