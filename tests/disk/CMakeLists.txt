leash_test(disk leash_disk)
target_link_options(disk_test PRIVATE -Wl,--wrap=fsync,--wrap=fdatasync)
