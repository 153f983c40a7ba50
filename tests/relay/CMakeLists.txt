leash_test(relay leash_rig leash_relay_host)
