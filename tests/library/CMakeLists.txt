leash_test(library LABEL threaded DRIVES leash_test_site leash::robot jpeg)
