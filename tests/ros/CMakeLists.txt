# Not `threaded`: ThreadSanitizer cannot see the atomics inside the two DDS libraries.
leash_test(ros DRIVES REAL_TIME "*Bridge*:*Base.*:Arrivals.*:CommandPublisher.*:Introducer.*:Packet.*:SensorSource.*:StampClock*" leash_test_site leash_ros leash_ros_peer)
