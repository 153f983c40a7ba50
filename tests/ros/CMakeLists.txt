# Not `threaded`: ThreadSanitizer cannot see the atomics inside the two DDS libraries.
leash_test(ros DRIVES leash_test_site leash_ros leash_ros_peer)
