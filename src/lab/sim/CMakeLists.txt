leash_library(sim leash_world leash_robot leash_relay leash_server Threads::Threads)
