leash_library(archive leash_log leash_host)
