#include "archive/service.h"
#include "host/common_config.h"

namespace leash::archive {

ServiceConfig read_service_config(config::Table root) {
  ServiceConfig config;
  root.require("folder", R"("/var/lib/leash-archive")");
  config.folder = root.path("folder");
  config.listen = host::read_address(root, "listen", config.listen);
  config.keyring_file = root.path("keyring");
  config.keyring = host::read_keyring(root);
  const double gb = static_cast<double>(config.bytes_per_robot_day) / 1e9;
  config.bytes_per_robot_day =
      static_cast<std::uint64_t>(1e9 * root.number("max_gb_per_robot_day", gb, {1, 1e6}));
  return config;
}

}  // namespace leash::archive
