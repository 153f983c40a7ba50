leash_library(jpeg leash_base)
target_include_directories(leash_jpeg PUBLIC "$<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>")
target_link_libraries(leash_jpeg PRIVATE jpeg yuv)
