leash_library(io leash_wire leash_config Boost::headers OpenSSL::SSL Threads::Threads)
