leash_test(capacity_program LABEL fleet leash_test_site)
