add_executable(archive_load main.cpp)
target_link_libraries(archive_load PRIVATE leash_archive)
