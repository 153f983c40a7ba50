#include "host/relay/relay_host.h"

#include <utility>

#include "host/entropy.h"
#include "host/relay/relay_config.h"
#include "orders/order.h"

namespace leash::host {
namespace {

bool lists_pool(const io::Keyring& keyring) {
  return std::ranges::any_of(
      keyring.nodes, [](const auto& entry) { return entry.second.role == wire::Role::kPool; });
}

io::RelayKeys keys_of(const relay::Options& options, const io::Keyring& keyring,
                      const io::Keyring& estate) {
  return {options.name, keyring, estate,
          options.hubs == std::vector{options.address} ||
              options.orders.catch_up == relay::CatchUp::kAlone};
}

}  // namespace

RelayHost::RelayHost(io::Loop& loop, io::Socket& socket, const io::Keyring& keyring,
                     const relay::Options& options, io::Warn warn,
                     const std::filesystem::path& orders_file, const io::Keyring& estate)
    : OrderSeals(keyring),
      EstateSeals{OrderSeals(estate)},
      NodeHost(
          loop, socket, keys_of(options, keyring, estate), std::move(warn),
          [&](wire::Network& network) {
            relay::Options own = options;
            own.orders.seal = std::bind_front(&OrderSeals::seal, static_cast<OrderSeals*>(this));
            own.orders.is_genuine =
                std::bind_front(&OrderSeals::is_genuine, static_cast<OrderSeals*>(this));
            own.orders.warrantor =
                std::bind_front(&OrderSeals::warrantor, static_cast<OrderSeals*>(this));
            own.estate_orders.seal = std::bind_front(&OrderSeals::seal, &estate_seals);
            own.estate_orders.is_genuine = std::bind_front(&OrderSeals::is_genuine, &estate_seals);
            if (!orders_file.empty()) {
              own.orders.save = std::bind_front(&RelayHost::save_orders, this);
              own.estate_orders.save = std::bind_front(&RelayHost::save_estate_orders, this);
            }
            return relay::Relay(loop.clock().now(), std::move(own), network, entropy());
          }),
      keys_(keys_of(options, keyring, estate)),
      max_wait_(options.max_wait),
      keyring_digest_(io::digest(keyring)),
      site_(keyring.site),
      lists_pool_(lists_pool(keyring)),
      secret_ids_(io::secret_ids(keyring)),
      orders_(orders_file) {
  if (estate.is_estate()) estate_orders_.emplace(estate_orders_beside(orders_file));
  join_region(keyring);
  load_timer_.set(now() + kLoadPeriod);
}

void RelayHost::set_keyring(io::Keyring keyring) {
  OrderSeals::operator=(OrderSeals(keyring));
  node_.reseal_orders();
  keyring_digest_ = io::digest(keyring);
  site_ = keyring.site;
  lists_pool_ = lists_pool(keyring);
  join_region(keyring);
  secret_ids_ = io::secret_ids(keyring);
  keys_.keyring = std::move(keyring);
  network_.set_credentials(keys_);
}

void RelayHost::set_estate(io::Keyring estate) {
  estate_seals = OrderSeals(estate);
  node_.reseal_orders();
  keys_.estate = std::move(estate);
  network_.set_credentials(keys_);
}

void RelayHost::join_region(const io::Keyring& keyring) {
  std::set<std::string> revoked;
  for (const auto& [name, node] : keyring.nodes) {
    if (node.role == wire::Role::kOperator && node.revoked >= node.issued) revoked.insert(name);
  }
  node_.set_region(keyring.region, std::move(revoked));
  cluster_ = cluster_of(keyring);
  if (keyring.joined > 0)
    node_.give(now(), orders::joining_hold(keyring.site.name, keyring.joined));
}

std::future<RelayHost::Snapshot> RelayHost::snapshot() {
  return ask([this] {
    const Instant now = loop_.clock().now();
    return Snapshot{now,
                    node_.view(now),
                    network_.stats(),
                    busy_share_,
                    now - started_,
                    max_wait_,
                    keyring_digest_,
                    site_,
                    lists_pool_};
  });
}

std::future<std::vector<relay::TimelineEvent>> RelayHost::timeline(std::string robot) {
  return ask([this, robot = std::move(robot)] { return node_.timeline(robot); });
}

std::future<io::KeysReport> RelayHost::heard_keys() {
  return ask([this] {
    io::KeysReport report = network_.heard_keys();
    report.mutable_secret_ids()->Add(secret_ids_.begin(), secret_ids_.end());
    return report;
  });
}

void RelayHost::save_orders(wire::Kept kept, std::uint64_t digest) {
  *kept.mutable_cluster() = cluster_;
  orders_.save(kept, [this, digest](const Result<>& saved) {
    loop_.post([this, digest, saved] { node_.on_orders_saved(digest, saved); });
  });
}

void RelayHost::save_estate_orders(const wire::Kept& kept, std::uint64_t version) {
  if (!estate_orders_) return;
  estate_orders_->save(kept, [this, version](const Result<>& saved) {
    loop_.post([this, version, saved] { node_.on_estate_orders_saved(version, saved); });
  });
}

void RelayHost::report_load() {
  const Instant now = loop_.clock().now();
  busy_share_ = loop_.take_busy_share();
  node_.on_load(now, busy_share_);
  network_.reschedule();
  load_timer_.set(now + kLoadPeriod);
}

}  // namespace leash::host
