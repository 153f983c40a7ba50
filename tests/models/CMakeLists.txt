leash_test(models LABEL threaded REAL_TIME "*" leash_serving OpenSSL::SSL)
