leash_test(pacing leash_sim leash_audit leash_log_rig)
