leash_library(io leash_wire Boost::headers OpenSSL::SSL Threads::Threads)
