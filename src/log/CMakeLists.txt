leash_library(log leash_disk Boost::headers protobuf::libprotobuf-lite isal)
