// Customers' and the vendor's orders, among hubs in three zones.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <deque>
#include <ranges>

#include "host/relay/order_seals.h"
#include "orders/messenger.h"
#include "orders/vendors.h"
#include "relay/orders/estate_books.h"
#include "relay/relay.h"
#include "rig/shaped_link.h"
#include "rig/test_robot.h"
#include "rig/test_server.h"

namespace leash::relay {
namespace {

using HubNames = std::vector<std::string>;

wire::Order hold_by(const std::string& by, std::uint32_t series = 0, const std::string& site = "") {
  wire::Order order;
  if (series != 0) order.mutable_id()->set_series(series);
  order.mutable_robots()->set_site(site);
  order.mutable_given()->set_by(by);
  order.mutable_given()->set_why("a test");
  return order;
}

wire::History::Entry lift_by(const std::string& by, const wire::Order& order) {
  wire::History::Entry entry;
  *entry.mutable_order() = order;
  entry.mutable_lifted()->set_by(by);
  return entry;
}

class EstateOrders : public testing::Test {
 protected:
  struct Hub {
    rig::Port* port = nullptr;
    wire::Kept disk;
    wire::Kept zones_disk;
    std::optional<Relay> relay;
    bool runs = false;
    Duration sync = 5ms;
  };
  struct Desk {
    Desk(rig::Port& own, const HubNames& hubs) : port(own), messenger({{"", hubs}}, own) {
      port.plug(messenger);
    }
    rig::Port& port;
    orders::Messenger messenger;
  };

  EstateOrders() {
    for (const std::string& name : all_) hubs_[name].port = &board_.add(name, wire::Role::kRelay);
    for (const std::string& from : all_) {
      for (const std::string& to : all_)
        hubs_[from].port->send_over(lines_.try_emplace({from, to}, board_).first->second, to);
    }
    start(all_);
    board_.run_for(4s);
  }

  void start(const HubNames& names) {
    for (const std::string& name : names) {
      Hub& hub = hubs_[name];
      Options options{.name = name, .address = name, .hubs = voters_};
      options.estate_orders.kept = hub.disk;
      options.estate_orders.save = [this, &hub](const wire::Kept& kept, std::uint64_t version) {
        board_.after(hub.sync, [&hub, kept, version, boot = boots_[&hub], this] {
          if (boot != boots_[&hub]) return;
          hub.disk = kept;
          hub.relay->on_estate_orders_saved(version, {});
        });
      };
      options.orders.kept = hub.zones_disk;
      options.orders.save = [&hub](const wire::Kept& kept, auto) { hub.zones_disk = kept; };
      boots_[&hub] = ++last_boot_;
      hub.relay.emplace(board_.now(), options, *hub.port, last_boot_);
      wake(name);
    }
  }
  void wake(const std::string& name) {
    hubs_[name].port->plug(*hubs_[name].relay);
    hubs_[name].runs = true;
  }
  void stop(const HubNames& names) {
    for (const std::string& name : names) {
      hubs_[name].port->unplug();
      hubs_[name].runs = false;
    }
  }
  void wipe(const HubNames& names) {
    for (const std::string& name : names) hubs_[name].disk = hubs_[name].zones_disk = {};
    start(names);
  }
  // From all other hubs.
  void cut_off(const HubNames& some) {
    for (auto& [ends, line] : lines_) {
      line.shape.loss =
          std::ranges::count(some, ends.first) == std::ranges::count(some, ends.second) ? 0 : 1;
    }
  }

  static std::string operator_of(const std::string& site) {
    return site == wire::kEstate ? "vendor" : site + "/operator";
  }
  orders::Messenger& desk_of(const std::string& site, const HubNames& hubs = {}) {
    rig::Port& port = board_.add(operator_of(site), wire::Role::kOperator);
    port.set_site(site);
    return desks_.emplace_back(port, hubs.empty() ? voters_ : hubs).messenger;
  }
  orders::Findings run(const std::string& site, orders::Errand errand) {
    orders::Messenger& desk = desk_of(site);
    desk.begin(board_.now(), std::move(errand));
    EXPECT_TRUE(board_.run_until([&] { return desk.done(); }));
    desk.hang_up();
    last_ = desk.errand().give.value_or(last_);
    return desk.findings().at(0);
  }
  bool holds(const std::string& site) {
    return run(site, {.give = hold_by(operator_of(site))}).durable();
  }
  orders::Findings lift(const std::string& site, const wire::Order& order) {
    return run(site, {.lift = lift_by(operator_of(site), order)});
  }

  OrdersView view(const std::string& hub) { return hubs_[hub].relay->view(board_.now()).orders; }
  bool steers(const std::string& hub) { return !view(hub).catching_up; }
  // Whether a new robot of that site drives there. It would not stop by itself.
  bool drives(const std::string& site, const std::string& hub) {
    const std::string number = std::to_string(robots_.size());
    servers_.emplace_back(board_, server::Options{.name = "gpu" + number, .relays = {hub}})
        .warm_up();
    rig::TestRobot& robot = robots_.emplace_back(
        board_, site + "/robot" + number, guard::Limits{.expire_after = 1500ms}, HubNames{hub});
    robot.port.set_site(site);
    robot.frame_period = 66'667us;
    robot.pilot().set_instruction(board_.now(), "go");
    return board_.run_until([&] { return robot.pilot().tally().driven_um > 0; }, 5s);
  }

  const HubNames voters_{"a1", "a2", "b1", "b2", "c1", "c2"};
  const HubNames all_{"a1", "a2", "a3", "b1", "b2", "c1", "c2", "c3"};
  rig::Switchboard board_;
  std::map<std::pair<std::string, std::string>, rig::ShapedLink> lines_;
  std::map<std::string, Hub> hubs_;
  std::map<const Hub*, std::uint64_t> boots_;
  std::uint64_t last_boot_ = 0;
  std::deque<Desk> desks_;
  std::deque<rig::TestServer> servers_;
  std::deque<rig::TestRobot> robots_;
  wire::Order last_;
};

TEST_F(EstateOrders, AHoldBindsItsOwnSiteAtEveryHub) {
  const Instant began = board_.now();
  ASSERT_TRUE(holds("shop"));
  EXPECT_LT(board_.now() - began, 500ms);
  const wire::Order hold = last_;
  EXPECT_FALSE(drives("shop", "c3"));
  EXPECT_TRUE(drives("mall", "c3"));

  const orders::Findings seen = run("mall", {.roll_call = hold, .history = true});
  EXPECT_TRUE(seen.book.empty());
  EXPECT_THAT(seen.robots, testing::ElementsAre(testing::Key("mall/robot1")));
  lift("mall", hold);
  EXPECT_FALSE(drives("shop", "a1"));
  EXPECT_TRUE(lift("shop", hold).durable());
  EXPECT_TRUE(drives("shop", "a1"));
}

TEST_F(EstateOrders, OnlyTheVendorLiftsTheVendorsHold) {
  ASSERT_TRUE(holds(wire::kEstate));
  const wire::Order hold = last_;
  EXPECT_TRUE(lift("shop", hold).refused);
  EXPECT_TRUE(run("shop", {.give = hold_by("shop/operator", orders::kVendorsBit | 5)}).refused);
  EXPECT_FALSE(drives("shop", "a3"));
  EXPECT_TRUE(lift(wire::kEstate, hold).durable());
  EXPECT_TRUE(drives("shop", "a3"));
}

TEST_F(EstateOrders, NoCustomerReadsOfAnOrderForAnotherOrWritesInItsBook) {
  wire::Order named = hold_by("vendor");
  named.mutable_robots()->add_names("shop/robot0");
  ASSERT_TRUE(run(wire::kEstate, {.give = named}).durable());
  ASSERT_TRUE(run("kiosk", {.give = hold_by("kiosk/operator", 0, "mall")}).durable());
  EXPECT_TRUE(run("mall", {}).book.empty());
  EXPECT_FALSE(drives("shop", "b1"));
  EXPECT_TRUE(drives("mall", "b1"));
}

TEST_F(EstateOrders, ACustomersOrderNamesNoRobotOfAnothers) {
  for (const char* name : {"mall/*", "*", "shop*", "shop/*"}) {
    wire::Order order = hold_by("shop/operator");
    order.mutable_robots()->add_names(name);
    EXPECT_EQ(run("shop", {.give = order}).durable(), name == std::string("shop/*")) << name;
  }
}

TEST_F(EstateOrders, OneCustomersRequestsHaveARateThatNoOtherSpends) {
  ASSERT_TRUE(drives("shop", "a1") && drives("mall", "a1"));
  rig::Port& port = board_.add("shop/operator", wire::Role::kOperator);
  port.set_site("shop");
  orders::Messenger flooder({{"", {"a1"}}}, port);
  port.plug(flooder);
  flooder.begin(board_.now(), {});
  ASSERT_TRUE(board_.run_until([&] { return flooder.done(); }));
  std::uint64_t number = 1000;
  const auto answers_to_a_flood = [&](wire::OrderRequest request) {
    const std::uint64_t before = port.received();
    for (int i = 0; i < 3000; ++i) {
      flooder.for_each_link("", [&](const std::string& hub, wire::Channel& channel) {
        wire::Envelope message;
        (*message.mutable_order_request() = request).set_number(++number);
        if (hub == "a1") channel.send(message);
      });
      board_.run_for(100us);
    }
    return port.received() - before;
  };
  wire::OrderRequest costly;
  costly.mutable_roll_call()->mutable_robots()->add_names("shop/" + std::string(16'000, '*'));
  EXPECT_THAT(answers_to_a_flood({}), testing::AllOf(testing::Gt(150), testing::Lt(700)));
  EXPECT_THAT(answers_to_a_flood(costly), testing::AllOf(testing::Gt(10), testing::Lt(90)));
  // The robots of a hub that has not answered are missing, so the roll call must wait for it.
  for (const std::string site : {"mall", "shop"})
    EXPECT_THAT(run(site, {.roll_call = wire::Order()}).robots, testing::SizeIs(1)) << site;
}

TEST_F(EstateOrders, ASiteThatHasSpentItsRateStillGivesAHoldAtOnce) {
  orders::Messenger& flooder = desk_of("shop");
  flooder.begin(board_.now(), {});
  ASSERT_TRUE(board_.run_until([&] { return flooder.done(); }));
  for (int i = 0; i < 5000; ++i) {
    board_.after(i * 200us, [&flooder, i] {
      wire::Envelope message;
      message.mutable_order_request()->set_number(1000 + i);
      flooder.for_each_link("", [&](auto&, wire::Channel& channel) { channel.send(message); });
    });
  }
  board_.run_for(300ms);
  for (int i = 0; i < 5; ++i) {
    const Instant began = board_.now();
    EXPECT_TRUE(holds("shop"));
    EXPECT_LT(board_.now() - began, 100ms);
  }
}

// They have more links than a hub keeps.
TEST_F(EstateOrders, CommandsThatWaitShutOutAndDelayNoHold) {
  ASSERT_TRUE(drives("shop", "a1"));
  robots_.back().port.unplug();
  const auto time_a_hold = [&] {
    const Instant began = board_.now();
    EXPECT_TRUE(holds("shop"));
    return board_.now() - began;
  };
  const Duration alone = time_a_hold();
  for (int i = 0; i < 70; ++i) {
    desk_of("shop").begin(board_.now(),
                          {.give = last_, .roll_call = last_, .wait = true, .patience = 1min});
    board_.run_for(1ms);
  }
  board_.run_for(1500ms);
  for (int i = 0; i < 5; ++i) {
    EXPECT_LT(time_a_hold(), alone + 25ms) << "a request that goes unanswered costs 50 ms";
    board_.run_for(137ms);
  }
}

TEST_F(EstateOrders, AHubRemembersASilentRobotForAnHourThroughRestarts) {
  ASSERT_TRUE(drives("shop", "a1"));
  board_.run_for(2s);
  robots_.back().port.unplug();
  servers_.back().port.unplug();
  stop(all_);
  const auto restart_after = [&](Duration time) {
    board_.run_for(time);
    wake("a1");
    board_.run_for(2s);
    start({"a1"});
    board_.run_for(2s);
    stop({"a1"});
    return view("a1").unlinked;
  };
  for (const Duration silent : {0min, 20min, 40min}) {
    const auto known = restart_after(silent == 0min ? 10s : 20min);
    ASSERT_EQ(known.size(), 1);
    EXPECT_EQ(known[0].name(), "shop/robot0");
    EXPECT_NEAR(known[0].silent_ms(), silent / 1ms, 5000);
  }
  EXPECT_THAT(restart_after(21min), testing::IsEmpty());
}

// It may not know that the caller's key has been revoked.
TEST_F(EstateOrders, AHubThatHasNotCaughtUpShowsNoOrderAndNoRobot) {
  ASSERT_TRUE(drives("shop", "a1"));
  ASSERT_TRUE(holds("shop") && lift("shop", last_).durable() && holds("shop"));
  board_.run_for(2s);
  const orders::Errand reading{.roll_call = last_, .history = true};
  ASSERT_THAT(run("shop", reading).robots, testing::ElementsAre(testing::Key("shop/robot0")));
  stop(all_);
  start({"a1", "a2"});
  const orders::Findings seen = run("shop", reading);
  EXPECT_TRUE(seen.book.empty() && seen.history.message().entries().empty());
  EXPECT_THAT(seen.robots, testing::ElementsAre(testing::Key(testing::StartsWith("those at"))));
  EXPECT_FALSE(seen.caught_up);
}

TEST_F(EstateOrders, ALostZoneBlocksNothingAndStopsSteering) {
  cut_off({"a1", "a2", "a3"});
  ASSERT_TRUE(holds("shop"));
  for (const std::string& hub : all_) EXPECT_EQ(steers(hub), !hub.starts_with("a")) << hub;
  wipe({"b1"});
  EXPECT_TRUE(drives("mall", "b1"));
  EXPECT_FALSE(drives("shop", "b1"));
  EXPECT_TRUE(holds("kiosk"));
  cut_off({});
  EXPECT_TRUE(drives("mall", "a3"));
  EXPECT_FALSE(drives("shop", "a3"));
}

// Voters that restart cannot know to whom they gave echoes.
TEST_F(EstateOrders, NoOrderIsConfirmedWhileACutOffHubSteers) {
  for (const bool restart : {false, true}) {
    const std::string site = restart ? "shop" : "mall";
    cut_off({"a3"});
    if (restart) start(voters_);
    orders::Messenger& desk = desk_of(site);
    desk.begin(board_.now(), {.give = hold_by(operator_of(site))});
    const auto is_confirmed = [&] {
      if (desk.findings().at(0).durable()) return true;
      if (desk.done()) desk.begin(board_.now(), {.give = hold_by(operator_of(site))});
      return false;
    };
    ASSERT_TRUE(board_.run_until(is_confirmed));
    EXPECT_FALSE(steers("a3")) << site;
    cut_off({});
    ASSERT_TRUE(board_.run_until([&] { return steers("a3"); }));
    board_.run_for(1s);
  }
}

TEST_F(EstateOrders, AVoterThatFallsSilentAfterItsSaveConfirmsNothing) {
  stop({"a1", "a2"});
  board_.run_for(3s);
  hubs_["c2"].sync = 500ms;
  orders::Messenger& desk = desk_of("shop");
  desk.begin(board_.now(), {.give = hold_by("shop/operator")});
  board_.run_for(300ms);
  ASSERT_EQ(hubs_["b1"].disk.sites_size(), 1);
  stop({"b1"});
  EXPECT_FALSE(board_.run_until([&] { return desk.findings().at(0).durable(); }, 3s));
  wake("b1");
  EXPECT_TRUE(holds("shop"));
}

TEST_F(EstateOrders, ThreeVotersSteerAndConfirmNothing) {
  stop({"a1", "a2", "b1"});
  board_.run_for(3s);
  EXPECT_FALSE(holds("shop"));
  EXPECT_FALSE(drives("shop", "a3"));
  EXPECT_TRUE(drives("mall", "a3"));
}

TEST_F(EstateOrders, WipedHubsWaitForTheOneDiskThatIsLeft) {
  ASSERT_TRUE(holds("shop"));
  stop(all_);
  wipe({"a1", "a2", "a3", "b1", "b2", "c1", "c3"});
  EXPECT_FALSE(drives("mall", "a1"));
  EXPECT_THAT(view("a1").awaited, testing::ElementsAre("c2"));
  EXPECT_TRUE(run("mall", {.give = hold_by("mall/operator")}).refused);
  start({"c2"});
  EXPECT_TRUE(drives("mall", "a3"));
  EXPECT_FALSE(drives("shop", "a3"));
}

TEST_F(EstateOrders, ASiteThatFillsItsBookAndNeverRestsCostsTheOthersNothing) {
  wire::Order large = hold_by("shop/operator");
  large.mutable_given()->set_why(std::string(400, 'x'));
  int given = 0;
  while (given < 100 && run("shop", {.give = large}).durable()) ++given;
  EXPECT_THAT(given, testing::AllOf(testing::Gt(15), testing::Lt(30)));

  orders::Messenger& restless = desk_of("shop");
  std::uint32_t series = 0;
  bool all_steered = true;
  std::function<void()> churn = [&] {
    restless.begin(board_.now(), {.lift = lift_by("shop/operator", hold_by("", ++series))});
    all_steered &= steers("a3") && steers("b1");
    board_.after(20ms, churn);
  };
  churn();
  board_.run_for(5s);
  const Instant began = board_.now();
  EXPECT_TRUE(holds("mall"));
  EXPECT_LT(board_.now() - began, 500ms);
  EXPECT_TRUE(drives("kiosk", "a3"));
  EXPECT_TRUE(all_steered);
}

TEST_F(EstateOrders, AWipedHubTakesTheBooksOfTwoThousandSites) {
  stop(all_);
  for (int site = 0; site < 2000; ++site) {
    wire::Kept::Site& kept = *hubs_["a1"].disk.add_sites();
    kept.set_name(fmt::format("s{}", site));
    *kept.mutable_edition()->mutable_book()->add_orders() = hold_by("operator", 1, kept.name());
  }
  start(all_);
  for (int ms = 0; ms < 5000 && !steers("c3"); ++ms) board_.run_for(1ms);
  EXPECT_TRUE(steers("c3"));
  EXPECT_EQ(view("c3").in_force.size(), 2000);
  ASSERT_TRUE(board_.run_until([&] { return hubs_["c3"].disk.sites_size() == 2000; }));
  board_.run_for(3s);
  const Instant began = board_.now();
  EXPECT_TRUE(holds("shop"));
  EXPECT_LT(board_.now() - began, 500ms);
  EXPECT_FALSE(drives("s1999", "c3"));
  EXPECT_TRUE(drives("s2000", "c3"));
}

class EstateOrdersAtRandom : public EstateOrders, public testing::WithParamInterface<int> {};

// Three voters keep their disks, so one of any four does.
TEST_P(EstateOrdersAtRandom, NoHubSteersWithoutAConfirmedOrder) {
  Random random(GetParam());
  const HubNames frail{"a1", "a2", "a3", "b1", "c3"};
  std::set<std::string> confirmed;
  int steerings = 0;
  for (int step = 0; step < 40; ++step) {
    const std::string& hub = all_[random() % all_.size()];
    HubNames some;
    std::ranges::copy_if(all_, std::back_inserter(some), [&](auto&) { return random() % 4 == 0; });
    const std::array<std::function<void()>, 6> faults{
        [&] { cut_off(some); }, [&] { cut_off({}); },
        [&] { stop({hub}); },   [&] { std::ranges::for_each(all_, [&](auto& one) { wake(one); }); },
        [&] { start({hub}); },  [&] { wipe({frail[random() % frail.size()]}); }};
    faults.at(random() % faults.size())();
    const std::string site = fmt::format("s{}", step);
    orders::Messenger& desk = desk_of(site, {hub});
    // It reaches one hub alone, so the order must spread from there.
    rig::ShapedLink& void_line = lines_.try_emplace({site, ""}, board_).first->second;
    void_line.shape.loss = 1;
    for (const std::string& other : all_) {
      if (other != hub) desks_.back().port.send_over(void_line, other);
    }
    desk.begin(board_.now(), {.give = hold_by(operator_of(site)), .patience = 3s});
    for (std::uint64_t turns = 1 + random() % 60; turns > 0; --turns) {
      board_.run_for(50ms);
      if (desk.findings().at(0).durable()) confirmed.insert(site);
      for (const std::string& name : all_) {
        const OrdersView seen = view(name);
        if (!hubs_[name].runs || seen.catching_up) continue;
        std::set<std::string> known;
        for (const wire::Order& order : seen.in_force) known.insert(order.robots().site());
        ASSERT_TRUE(std::ranges::includes(known, confirmed)) << name << " at step " << step;
        ++steerings;
      }
    }
  }
  EXPECT_GT(confirmed.size(), 3);
  EXPECT_GT(steerings, 1000);
  cut_off({});
  for (const std::string& name : all_) wake(name);
  board_.run_for(5s);
  EXPECT_TRUE(drives("mall", "c3"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, EstateOrdersAtRandom, testing::Range(1, 7));

TEST(EstateBooks, TheRateOfChangesRefusesNoHold) {
  EstateBooks books(EstateOrderOptions{});
  const Instant now{1h};
  std::uint32_t series = 0;
  const auto admits_lift = [&](Instant at) {
    return books.admit(at, "shop", lift_by("", hold_by("", ++series, "shop"))).has_value();
  };
  while (admits_lift(now)) ASSERT_LT(series, 60);
  wire::Order limit = hold_by("shop/operator", ++series, "shop");
  limit.set_kind(wire::Order::LIMIT);
  EXPECT_FALSE(books.admit(now, "shop", limit));
  for (int i = 0; i < 4; ++i) EXPECT_TRUE(books.admit(now, "shop", hold_by("", ++series, "shop")));
  EXPECT_FALSE(admits_lift(now + 2s));
  EXPECT_TRUE(admits_lift(now + 3s));
}

TEST(EstateBooks, ARobotsCopyRestoresItsOwnSiteAlone) {
  const host::OrderSeals seals{io::new_keyring()};
  const EstateOrderOptions options{
      .seal = std::bind_front(&host::OrderSeals::seal, seals),
      .is_genuine = std::bind_front(&host::OrderSeals::is_genuine, seals)};
  EstateBooks books(options);
  books.give(hold_by("shop/operator", 1, "shop"));
  books.give(hold_by("vendor", orders::kVendorsBit));
  wire::OrderNews copy = books.gazette({}, "shop").sealed_edition().order_news();
  copy.mutable_mark()->set_digest(1);

  EstateBooks wiped(options);
  OrderParty thief;
  wiped.on_news("mall", thief, copy);
  EXPECT_EQ(wiped.version(), 0);
  OrderParty robot;
  wiped.on_news("shop", robot, copy);
  EXPECT_EQ(wiped.gazette({}, "shop").book().orders().size(), 2);
  EXPECT_EQ(wiped.gazette({}, "mall").book().orders().size(), 1);
}

}  // namespace
}  // namespace leash::relay
