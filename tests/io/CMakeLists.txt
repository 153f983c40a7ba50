leash_test(io LABEL threaded REAL_TIME "*" leash_net)
