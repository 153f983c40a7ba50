leash_test(sites leash_sim leash_audit leash_log_rig leash_rig)
