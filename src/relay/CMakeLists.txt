leash_library(relay leash_wire leash_orders)
