leash_test(io LABEL threaded leash_net)
