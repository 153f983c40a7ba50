leash_test(scenario leash_scenario)
