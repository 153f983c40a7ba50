leash_test(fleet LABEL fleet REAL_TIME "*" leash_run leash_report)
