find_library(FASTRTPS_LIBRARY fastrtps REQUIRED)
find_library(FASTCDR_LIBRARY fastcdr REQUIRED)
# Not `threaded`: ThreadSanitizer cannot see the atomics inside the two DDS libraries.
leash_test(ros leash_test_site leash_ros "${FASTRTPS_LIBRARY}" "${FASTCDR_LIBRARY}")
