leash_test(bases LABEL threaded REAL_TIME "Descriptor.*:KeeperOnCan.*" leash_bases leash::robot)
