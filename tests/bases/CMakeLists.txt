leash_test(bases LABEL threaded leash_bases leash::robot)
