# `leash` has every command. Deployed nodes get the smaller programs in the folders below.
add_library(leash_robot_command INTERFACE)
target_link_libraries(leash_robot_command INTERFACE $<IF:$<BOOL:${LEASH_ROS}>,leash_ros,leash_bases>)
target_sources(leash_robot_command INTERFACE
  "${CMAKE_CURRENT_SOURCE_DIR}/$<IF:$<BOOL:${LEASH_ROS}>,robot,robot_without_ros>.cpp")
if(NOT LEASH_CLUSTER)
  return()
endif()

set(node_commands desk.cpp keys.cpp log.cpp log_fetch.cpp log_folders.cpp nodes.cpp order.cpp
  replay.cpp shared_output.cpp watch.cpp)
file(GLOB key_commands CONFIGURE_DEPENDS keys/*.cpp)
add_library(leash_node_commands STATIC ${node_commands} ${key_commands})
target_link_libraries(leash_node_commands PUBLIC
  leash_archive
  leash_control_room
  leash_desk_page
  leash_log_inspect
  leash_ops
  leash_relay_host
  leash_remote_models
  leash_replay
  leash_server_host
)
if(NOT LEASH_LAB)
  return()
endif()

file(GLOB sources CONFIGURE_DEPENDS RELATIVE "${CMAKE_CURRENT_SOURCE_DIR}" *.cpp)
list(REMOVE_ITEM sources robot.cpp robot_without_ros.cpp ${node_commands})
add_executable(leash ${sources})
set_target_properties(leash PROPERTIES RUNTIME_OUTPUT_DIRECTORY "${PROJECT_BINARY_DIR}")
target_link_libraries(leash PRIVATE
  leash_capacity
  leash_node_commands
  leash_report
  leash_robot_command
  leash_run
  leash_search
  leash_serving
)
