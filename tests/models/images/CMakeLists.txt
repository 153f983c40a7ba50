leash_test(images leash_models jpeg)
