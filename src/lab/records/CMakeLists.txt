leash_library(records leash_base protobuf::libprotobuf-lite isal)
