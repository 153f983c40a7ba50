leash_test(log_program LABEL fleet leash_test_site leash::robot)
