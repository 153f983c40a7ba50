leash_test(media leash_sim leash_audit leash_log_rig)
