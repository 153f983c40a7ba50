leash_test(models LABEL threaded leash_serving OpenSSL::SSL)
