leash_test(archive LABEL threaded leash_archive leash_log_rig)
