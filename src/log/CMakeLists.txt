leash_library(log leash_disk protobuf::libprotobuf-lite isal)
