leash_test(fleet LABEL fleet leash_run leash_report)
