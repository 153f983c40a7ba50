leash_test(host LABEL threaded leash_test_site leash_robot_host)
