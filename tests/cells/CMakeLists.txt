leash_test(cells leash_sim leash_audit leash_log_rig leash_rig leash_relay)
