#include "host/relay/relay_config.h"

#include "host/common_config.h"
#include "io/net/address.h"
#include "io/net/secure_network.h"

namespace leash::host {

RelayConfig read_relay_config(config::Table root) {
  root.require("name", R"("relay-a")");
  root.require("address", R"("10.0.0.7:7300")");

  RelayConfig config;
  relay::Options& options = config.options;
  options.name = root.text("name");
  if (const Result<> named = io::check_name(options.name); root.has("name") && !named) {
    root.refuse("name", named.error().message);
  }
  if (io::is_archive({options.name, wire::Role::kRelay})) {
    root.refuse("name", fmt::format("may not begin with {}, as archives' do", io::kArchivePrefix));
  }
  options.address = read_address(root, "address", "");
  const io::HostAndPort reached = io::split_address(options.address).value_or(io::HostAndPort{});
  const Result<io::Address> numeric = io::parse_address(options.address);
  const auto is = [&](std::string_view any) { return numeric->ip == io::parse_address(any)->ip; };
  const bool unspecified = numeric && (is("0.0.0.0:0") || is("[::]:0"));
  if (root.has("address") && (unspecified || reached.port == 0)) {
    root.refuse("address",
                R"(must be where other nodes reach this relay, such as "10.0.0.7:7300")");
  }
  options.relays = read_addresses(root, "relays");
  options.max_wait = root.duration("max_wait_s", options.max_wait, {1, 3600});
  options.uplink = root.choice("uplink", options.uplink,
                               {{"paced", relay::Uplink::kPaced}, {"all", relay::Uplink::kAll}});

  config.listen = read_address(root, "listen", fmt::format("[::]:{}", reached.port));
  config.http = read_address(root, "http", fmt::format("127.0.0.1:{}", reached.port));

  config.keyring_file = root.path("keyring");
  config.keyring = read_keyring(root);
  return config;
}

}  // namespace leash::host
