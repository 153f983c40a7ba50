leash_test(library LABEL threaded leash_test_site leash::robot jpeg)
