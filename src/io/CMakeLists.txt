leash_library(io leash_disk leash_wire leash_config Boost::headers OpenSSL::SSL Threads::Threads)
