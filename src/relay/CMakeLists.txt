leash_library(relay leash_wire)
