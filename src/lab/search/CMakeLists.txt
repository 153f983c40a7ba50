leash_library(search leash_sim leash_audit leash_run)
