leash_library(retention leash_log leash_net)
