// Relays with disks, and an operator, in virtual time.
#pragma once

#include <gmock/gmock.h>

#include <map>

#include "host/relay/order_seals.h"
#include "orders/messenger.h"
#include "relay/relay.h"
#include "rig/switchboard.h"

namespace leash::relay {

using Holder = orders::Findings::Holder;
using testing::ElementsAre;
using testing::HasSubstr;

class Orders : public testing::Test {
 protected:
  struct Host {
    rig::Port* port = nullptr;
    wire::Kept disk;
    std::optional<Relay> relay;
  };

  Orders() { desk_.plug(messenger_); }

  void start(const std::string& name, std::vector<std::string> seeds,
             CatchUp catch_up = CatchUp::kAnyone) {
    start_with(name, std::move(seeds), {.catch_up = catch_up});
  }

  void start_with(const std::string& name, std::vector<std::string> seeds, OrderOptions orders) {
    Host& host = hosts_[name];
    if (host.port == nullptr) host.port = &board_.add(name, wire::Role::kRelay);
    Options options{.name = name, .address = name, .relays = std::move(seeds)};
    options.orders = std::move(orders);
    options.orders.kept = host.disk;
    options.orders.save = [this, &host](const wire::Kept& kept, std::uint64_t digest) {
      host.disk = kept;
      board_.after(1ms, [&host, digest] { host.relay->on_orders_saved(digest, {}); });
    };
    options.orders.seal = std::bind_front(&host::OrderSeals::seal, seals_);
    options.orders.is_genuine = std::bind_front(&host::OrderSeals::is_genuine, seals_);
    host.port->plug(host.relay.emplace(board_.now(), options, *host.port, ++boots_));
  }

  orders::Findings run(orders::Errand errand) {
    messenger_.begin(board_.now(), std::move(errand));
    EXPECT_TRUE(board_.run_until([&] { return messenger_.done(); }));
    messenger_.hang_up();
    return messenger_.findings().at(0);
  }

  static wire::Order hold(const std::string& by = "desk") {
    wire::Order order;
    order.mutable_given()->set_by(by);
    order.mutable_given()->set_why("a test");
    return order;
  }

  orders::Findings lift_the_last() {
    wire::History::Entry entry;
    *entry.mutable_order() = *messenger_.errand().give;
    *entry.mutable_lifted() = entry.order().given();
    return run({.lift = entry});
  }

  OrdersView view(const std::string& name) { return hosts_[name].relay->view(board_.now()).orders; }

  rig::Switchboard board_;
  const host::OrderSeals seals_{io::new_keyring()};
  std::map<std::string, Host> hosts_;
  std::uint64_t boots_ = 0;
  rig::Port& desk_ = board_.add("desk", wire::Role::kOperator);
  orders::Messenger messenger_{{{"", {"a", "b"}}}, desk_};
};

}  // namespace leash::relay
