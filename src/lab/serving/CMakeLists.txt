leash_library(serving leash_models leash_world Boost::boost)
