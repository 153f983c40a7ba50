leash_test(orders leash_orders)
