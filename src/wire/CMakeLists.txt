leash_library(wire leash_base protobuf::libprotobuf-lite isal)
