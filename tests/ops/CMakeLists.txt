leash_test(ops LABEL threaded DRIVES REAL_TIME "Endpoints.*:HeardKeys.*:Http*:*Poller.*:Status.*" leash_ops leash_test_site leash_rig)
