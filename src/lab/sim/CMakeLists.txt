leash_library(sim leash_desk leash_media leash_robot_host leash_relay leash_server Threads::Threads)
