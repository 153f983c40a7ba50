leash_library(retention leash_jpeg leash_log leash_net)
