find_library(DDSC_LIBRARY ddsc REQUIRED)
find_path(DDSC_HEADERS dds/dds.h REQUIRED)
find_program(IDLC_PROGRAM idlc REQUIRED)

# Without type information (-t), types match by name, as they do between ROS's own middlewares.
set(generated "${PROJECT_BINARY_DIR}/generated/ros/dds")
file(MAKE_DIRECTORY "${generated}")
add_custom_command(OUTPUT "${generated}/messages.c" "${generated}/messages.h" DEPENDS messages.idl
  COMMAND "${IDLC_PROGRAM}" -t -x final -n false -o "${generated}"
          "${CMAKE_CURRENT_SOURCE_DIR}/messages.idl")

leash_library(ros_dds leash_host "${DDSC_LIBRARY}" ${CMAKE_DL_LIBS})
target_include_directories(leash_ros_dds SYSTEM PUBLIC "${DDSC_HEADERS}")
leash_generated_sources(ros_dds "${generated}/messages.c" "${generated}/messages.h")
