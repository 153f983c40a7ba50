leash_library(audit leash_records leash_scenario leash_log Threads::Threads)
