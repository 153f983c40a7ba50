find_library(FASTRTPS_LIBRARY fastrtps REQUIRED)
find_library(FASTCDR_LIBRARY fastcdr REQUIRED)
leash_library(ros_peer leash_base "${FASTRTPS_LIBRARY}" "${FASTCDR_LIBRARY}")
target_include_directories(leash_ros_peer PUBLIC "${PROJECT_SOURCE_DIR}/tests")
