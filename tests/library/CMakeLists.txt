leash_test(library LABEL threaded DRIVES REAL_TIME "*" leash_test_site leash::robot jpeg)
