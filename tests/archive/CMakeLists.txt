leash_test(archive LABEL threaded REAL_TIME "*Archive.*:Vouching.*" leash_archive leash_log_inspect leash_log_rig)
