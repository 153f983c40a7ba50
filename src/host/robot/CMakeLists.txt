leash_library(robot_host leash_host leash_robot leash_retention leash_jpeg leash_orders leash_vda5050)
target_include_directories(leash_robot_host PUBLIC "$<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>")
find_path(LIBNL_HEADERS netlink/genl/genl.h PATH_SUFFIXES libnl3 REQUIRED)
target_include_directories(leash_robot_host SYSTEM PRIVATE "${LIBNL_HEADERS}")
target_link_libraries(leash_robot_host PRIVATE nl-genl-3 nl-3)
# The kernel's headers clash with the C library's.
set_source_files_properties(wifi.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
