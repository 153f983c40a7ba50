leash_library(server leash_wire leash_orders)
