leash_test(run REAL_TIME "Bay.*:Child.*" leash_run)
