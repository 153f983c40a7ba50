// Runs a relay's logic on a real loop and socket.
#pragma once

#include <future>
#include <optional>
#include <string>
#include <vector>

#include "host/node_host.h"
#include "host/order_file.h"
#include "host/relay/order_seals.h"
#include "keys/heard_keys.h"
#include "relay/relay.h"

namespace leash::host {

class RelayHost : private OrderSeals, private EstateSeals, public NodeHost<relay::Relay> {
 public:
  struct Snapshot {
    Instant at;  // On the relay's clock, as the times in a timeline are.
    relay::View view;
    io::NetworkStats network;
    double busy_share = 0;
    Duration up{};
    Duration max_wait{};
    std::string keyring_digest;
    wire::Site site;
    bool lists_pool = false;  // Its keyring does.
  };

  // With no `orders_file`, it confirms no order. With an `estate`, it is a hub.
  RelayHost(io::Loop& loop, io::Socket& socket, const io::Keyring& keyring,
            const relay::Options& options, io::Warn warn,
            const std::filesystem::path& orders_file = {}, const io::Keyring& estate = {});

  // Links whose keys this refuses end at once.
  void set_keyring(io::Keyring keyring);
  void set_estate(io::Keyring estate);
  void set_lists_operator(bool lists) { node_.set_lists_operator(lists); }
  [[nodiscard]] std::uint32_t steered() const { return node_.steered(); }

  // As in ask().
  std::future<Snapshot> snapshot();
  std::future<std::vector<relay::TimelineEvent>> timeline(std::string robot);
  std::future<io::KeysReport> heard_keys();

 private:
  void report_load();
  void join_region(const io::Keyring& keyring);
  void save_orders(wire::Kept kept, std::uint64_t digest);
  void save_estate_orders(const wire::Kept& kept, std::uint64_t version);

  io::RelayKeys keys_;
  const Instant started_ = now();
  const Duration max_wait_;
  std::string keyring_digest_;
  wire::Site site_;
  bool lists_pool_;
  std::vector<std::uint32_t> secret_ids_;
  wire::Kept::Cluster cluster_;
  io::Timer load_timer_{loop_, [this] { report_load(); }};
  double busy_share_ = 0;
  OrderFile orders_;
  std::optional<OrderFile> estate_orders_;
};

}  // namespace leash::host
