leash_library(search leash_sim leash_report)
