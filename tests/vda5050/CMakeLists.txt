leash_test(vda5050 leash_robot_host)
