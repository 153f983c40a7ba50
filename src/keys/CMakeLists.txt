leash_library(keys leash_io leash_wire OpenSSL::SSL)
