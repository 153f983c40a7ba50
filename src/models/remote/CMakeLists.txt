# Connections to real models. They are apart from the formats since Beast is slow to compile.
leash_library(remote_models leash_models)
target_link_libraries(leash_remote_models PRIVATE Boost::boost OpenSSL::SSL)
leash_skimp_when_debugging(leash_remote_models)
