leash_library(server leash_wire)
