leash_library(robot leash_guard leash_wire leash_log leash_orders)
