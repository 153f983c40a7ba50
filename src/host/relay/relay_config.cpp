#include "host/relay/relay_config.h"

#include <algorithm>

#include "host/common_config.h"
#include "host/order_file.h"
#include "io/net/address.h"
#include "io/net/secure_network.h"
#include "keys/high_water_mark.h"

namespace leash::host {
namespace {

// Relays may share a folder, and a name may have a slash.
std::string orders_file_name(std::string_view relay) {
  std::string name;
  for (const char c : relay)
    name += c == '/' || c == '%' ? fmt::format("%{:X}", c) : std::string{c};
  return name + ".orders";
}

// A rename keeps the secrets, and a rotation their ids. A site may begin anew with a fresh keyring.
bool would_bring_another_clusters(const wire::Kept& kept, const io::Keyring& keyring) {
  const wire::Kept::Cluster own = cluster_of(keyring);
  const auto is_own = [&](std::uint32_t id) {
    return std::ranges::count(own.secret_ids(), id) > 0;
  };
  return kept.has_cluster() && kept.cluster().site() != own.site() &&
         std::ranges::none_of(kept.cluster().secret_ids(), is_own);
}

void read_order_keys(config::Table root, RelayConfig& config) {
  using enum relay::CatchUp;
  relay::OrderOptions& orders = config.options.orders;
  orders.catch_up = root.choice(
      "catch_up", orders.catch_up,
      {{"members", kMembers}, {"relays", kRelays}, {"anyone", kAnyone}, {"alone", kAlone}});
  orders.lists_operator = io::lists_operator(config.keyring);
  orders.retired = root.texts("retired");
  if (std::ranges::count(orders.retired, config.options.name) > 0) {
    root.refuse("retired", "names this relay; take that name out, or do not start this relay");
  }
  if (orders.catch_up == kRelays && config.options.relays.empty()) {
    root.refuse("catch_up", "needs `relays` to list the other relays");
  }
  const std::filesystem::path folder = root.has("orders_folder")
                                           ? root.path("orders_folder")
                                           : io::notes_on(config.keyring_file, "").parent_path();
  config.orders_file = folder / orders_file_name(config.options.name);
  const Result<wire::Kept> kept = read_orders(config.orders_file);
  if (std::error_code error; root.has("orders_folder") && !is_directory(folder, error)) {
    root.refuse("orders_folder", "must be a folder that exists; make it, or mount its disk");
  } else if (!kept) {
    root.refuse("orders_folder", kept.error().message +
                                     ". Move it away, and this relay will get the orders from the "
                                     "other relays, the servers and the robots");
  } else if (!config.keyring.secrets.empty() &&
             would_bring_another_clusters(*kept, config.keyring)) {
    root.refuse(
        "keyring",
        fmt::format("is not of the cluster whose orders and relays are in {}. If this relay has "
                    "moved, move that file away. Then give again each order that should stand",
                    config.orders_file.string()));
  }
  orders.kept = kept.value_or(wire::Kept());
  if (!config.estate.is_estate()) return;
  const Result<wire::Kept> estates = read_orders(estate_orders_beside(config.orders_file));
  if (!estates) {
    root.refuse("orders_folder",
                estates.error().message +
                    ". Move it away, and this hub will get the orders from the others");
  }
  config.options.estate_orders.kept = estates.value_or(wire::Kept());
}

void read_estate(config::Table root, RelayConfig& config) {
  if (config.keyring.is_estate()) {
    root.refuse("keyring",
                "is an estate's, so name it as `estate`. A hub also has a keyring of its own, for "
                "its servers: make that with `leash keys init`");
  }
  if (!root.has("estate")) return;
  config.estate_file = root.path("estate");
  config.estate = read_keyring(root, "estate");
  config.options.hubs = config.estate.hubs;
  if (!config.estate.secrets.empty() && !config.estate.is_estate())
    root.refuse("estate", "is no estate's keyring; make one with `leash keys estate`");
  if (std::ranges::count(config.estate.retired_hubs, config.options.address) > 0) {
    root.refuse("address",
                "the estate has retired this address for good. Take the hub out of service, and "
                "delete its backups, since it could steer through holds once restored");
  }
  if (config.options.name.find('/') != std::string::npos)
    root.refuse("name", "a hub's name may have no slash");
}

}  // namespace

wire::Kept::Cluster cluster_of(const io::Keyring& keyring) {
  wire::Kept::Cluster cluster;
  cluster.set_site(keyring.site.name);
  for (const std::uint32_t id : io::secret_ids_ever(keyring)) cluster.add_secret_ids(id);
  return cluster;
}

std::filesystem::path estate_orders_beside(std::filesystem::path orders_file) {
  return orders_file.empty() ? orders_file : orders_file.replace_extension("estate-orders");
}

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
  if (options.address.size() > wire::kMaxNameBytes) {
    root.refuse("address", fmt::format("may have at most {} bytes; give this host a shorter name",
                                       wire::kMaxNameBytes));
  }
  options.relays = read_addresses(root, "relays");
  options.max_wait = root.duration("max_wait_s", options.max_wait, {1, 3600});
  options.uplink = root.choice("uplink", options.uplink,
                               {{"paced", relay::Uplink::kPaced}, {"all", relay::Uplink::kAll}});
  options.ride = root.choice(
      "ride", options.ride,
      {{"auto", Ride::kAuto}, {"smooth", Ride::kSmooth}, {"furthest", Ride::kFurthest}});

  config.listen = read_address(root, "listen", fmt::format("[::]:{}", reached.port));
  config.options.http = read_address(root, "http", fmt::format("127.0.0.1:{}", reached.port));

  config.keyring_file = root.path("keyring");
  config.keyring = read_keyring(root);
  if (!root.has("relays")) options.relays = config.keyring.site.relays;
  options.orders.keyring_lists_relays = !root.has("relays");
  read_estate(root, config);
  read_order_keys(root, config);
  return config;
}

}  // namespace leash::host
