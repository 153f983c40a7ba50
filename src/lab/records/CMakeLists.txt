leash_library(records leash_disk protobuf::libprotobuf-lite isal)
