find_package(nlohmann_json REQUIRED)
leash_library(models leash_base leash_config leash_wire leash_net leash_jpeg leash_server spdlog::spdlog)
target_link_libraries(leash_models PRIVATE Boost::boost OpenSSL::SSL nlohmann_json::nlohmann_json
                                           exif jpeg uriparser yuv)
