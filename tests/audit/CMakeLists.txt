leash_test(audit LABEL threaded leash_log_inspect leash_report leash_sim leash_log_rig)
