find_package(CURL 7.88 REQUIRED)
leash_library(archive leash_retention leash_host)
target_link_libraries(leash_archive PRIVATE CURL::libcurl)
