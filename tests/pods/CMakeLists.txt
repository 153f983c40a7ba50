leash_test(pods leash_sim leash_audit leash_log_rig)
