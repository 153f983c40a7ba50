leash_test(log_program LABEL fleet REAL_TIME "Outlet.*:UnreadConsole.*:Program.*" leash_test_site leash::robot leash_log_rig leash_log_inspect
           leash_retention jpeg)
