leash_library(io leash_disk leash_base leash_config Boost::headers Threads::Threads)
