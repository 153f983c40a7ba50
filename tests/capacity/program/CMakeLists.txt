leash_test(capacity_program LABEL fleet ALONE leash_test_site)
