leash_test(guard leash_guard rapidcheck)
