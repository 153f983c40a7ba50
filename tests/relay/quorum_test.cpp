// A relay steers only while it knows of every confirmed order.
#include <deque>

#include "relay/ordered_site.h"
#include "rig/shaped_link.h"
#include "rig/test_robot.h"
#include "rig/test_server.h"

namespace leash::relay {
namespace {

using Names = std::vector<std::string>;

class Quorum : public Orders {
 protected:
  void open_site(const Names& names) {
    listed_ = names;
    for (const std::string& name : names) restart(name);
    board_.run_for(3s);
  }
  void restart(const std::string& name) { start_with(name, listed_, options_); }
  void kill(const Names& names) {
    board_.run_for(10ms);
    for (const std::string& name : names) hosts_[name].port->unplug();
  }
  void part(const Names& some, const Names& others) {
    cut_.shape.loss = 1;
    for (const std::string& one : some) {
      for (const std::string& other : others) {
        hosts_[one].port->send_over(cut_, other);
        hosts_[other].port->send_over(cut_, one);
      }
      desk_.send_over(cut_, one);
    }
  }
  bool confirms() { return run({.give = hold()}).durable(); }
  bool steers(const std::string& name) { return !view(name).catching_up; }

  // Whether a new robot drives there, by a new server. Neither has a copy of the orders.
  bool drives_at(const std::string& relay) {
    const std::string number = std::to_string(robots_.size());
    const Names relays = servers_list_.empty() ? Names{relay} : servers_list_;
    servers_.emplace_back(board_, server::Options{.name = "gpu" + number, .relays = relays})
        .warm_up();
    rig::TestRobot& robot = robots_.emplace_back(
        board_, "robot" + number, guard::Limits{.expire_after = 1500ms}, Names{relay});
    robot.frame_period = 66'667us;
    robot.pilot().set_instruction(board_.now(), "go");
    return board_.run_until([&] { return robot.pilot().tally().driven_um > 0; });
  }

  Names listed_;
  Names servers_list_;
  OrderOptions options_{.lists_operator = true};
  rig::ShapedLink cut_{board_};
  std::deque<rig::TestServer> servers_;
  std::deque<rig::TestRobot> robots_;
};

TEST_F(Quorum, IsNotNeededAtASiteThatGivesNoOrders) {
  options_.lists_operator = false;
  listed_ = {"a", "b", "c"};
  restart("a");
  EXPECT_TRUE(steers("a"));
  hosts_["a"].relay->set_lists_operator(true);
  EXPECT_TRUE(drives_at("a"));
}

TEST_F(Quorum, IsAwaitedByARelayThatWasOffForTheFirstOrder) {
  open_site({"a", "b", "c"});
  kill({"c"});
  ASSERT_TRUE(confirms());
  kill({"a", "b"});
  restart("c");
  EXPECT_FALSE(drives_at("c"));
  EXPECT_THAT(view("c").awaited, ElementsAre("a", "b"));
  restart("a");
  restart("b");
  EXPECT_TRUE(lift_the_last().durable());
  EXPECT_TRUE(drives_at("c"));
}

TEST_F(Quorum, IsNotMadeByRelaysThatHaveRestarted) {
  open_site({"a", "b", "c"});
  ASSERT_TRUE(confirms());
  kill({"a", "b", "c"});
  for (const char* name : {"a", "b"}) {
    hosts_[name].disk.Clear();
    restart(name);
  }
  EXPECT_FALSE(drives_at("a"));
  EXPECT_FALSE(run({}).caught_up);
  restart("c");
  const orders::Findings found = run({});
  EXPECT_TRUE(found.caught_up);
  EXPECT_EQ(found.book.orders().size(), 1);
}

TEST_F(Quorum, IsNotMadeByAHandshake) {
  options_.catch_up = CatchUp::kRelays;
  open_site({"a", "b"});
  ASSERT_TRUE(confirms());
  part({"a"}, {"b"});  // The rig's handshakes are never lost.
  hosts_["a"].disk.Clear();
  restart("a");
  EXPECT_FALSE(drives_at("a"));
  EXPECT_THAT(view("a").awaited, ElementsAre("b"));
}

TEST_F(Quorum, IsLostInASleepWhateverGreetingsWaitInTheSocket) {
  open_site({"a", "b", "c"});
  Host& sleeper = hosts_["c"];
  const Instant wakes = board_.now() + 8s;
  sleeper.port->hold_until(wakes + 1ms);
  board_.run_for(600ms);
  kill({"c"});
  part({"c"}, {"a", "b"});
  ASSERT_TRUE(confirms());
  board_.run_for(wakes - board_.now());
  sleeper.port->plug(*sleeper.relay);
  board_.run_for(2ms);
  EXPECT_FALSE(board_.run_until([&] { return steers("c"); }));
}

TEST_F(Quorum, IsLostByAPartThatIsCutOffBeforeTheRestConfirms) {
  open_site({"a", "b", "c", "d", "e"});
  ASSERT_TRUE(steers("d") && steers("e"));
  part({"d", "e"}, {"a", "b", "c"});
  ASSERT_TRUE(confirms());
  EXPECT_FALSE(steers("d") || steers("e"));
  EXPECT_TRUE(steers("a"));
  cut_.shape.loss = 0;
  EXPECT_TRUE(board_.run_until([&] { return steers("d"); }));
  EXPECT_EQ(view("d").in_force.size(), 1);
}

TEST_F(Quorum, IsRegainedByMostOfTheRelaysIfTheyHaveNotRestarted) {
  open_site({"a", "b", "c"});
  kill({"c"});
  part({"a"}, {"b"});
  ASSERT_TRUE(board_.run_until([&] { return !steers("a") && !steers("b"); }));
  cut_.shape.loss = 0;
  EXPECT_TRUE(drives_at("a"));
}

TEST_F(Quorum, ConfirmsNothingFromTwoDisksOfFour) {
  open_site({"a", "b", "c", "d"});
  part({"c", "d"}, {"a", "b"});
  const orders::Findings found = run({.give = hold()});
  EXPECT_FALSE(found.durable());
  EXPECT_THAT(found.troubles, testing::Contains(HasSubstr("[c, d]")));
  EXPECT_TRUE(steers("a") && steers("c"));
}

// Relays are wiped, and links come and go, while one hold is under way.
class ShiftingQuorum : public Quorum {
 protected:
  ShiftingQuorum() { cut_.shape.loss = 1; }

  // All other links between relays are cut.
  void link_only(const std::vector<Names>& groups, const Names& desks_reach) {
    for (const std::string& one : listed_) {
      for (const std::string& other : listed_) {
        const bool meet = std::ranges::any_of(groups, [&](const Names& group) {
          return std::ranges::count(group, one) + std::ranges::count(group, other) == 2;
        });
        hosts_[one].port->send_over(meet ? whole_ : cut_, other);
      }
      desk_.send_over(std::ranges::count(desks_reach, one) > 0 ? whole_ : cut_, one);
    }
  }
  void wipe(const std::string& name) {
    hosts_[name].disk.Clear();
    restart(name);
  }
  bool is_confirmed() {
    EXPECT_TRUE(board_.run_until([&] { return messenger_.done(); }));
    return messenger_.findings().at(0).durable();
  }
  void expect_a_hold_and_its_lift_once_all_meet(const std::string& relay) {
    link_only({listed_}, listed_);
    ASSERT_TRUE(board_.run_until([&] { return steers(relay) && !view(relay).in_force.empty(); }));
    EXPECT_TRUE(run({.give = messenger_.errand().give}).durable());
    EXPECT_TRUE(lift_the_last().durable());
    EXPECT_TRUE(drives_at(relay));
  }

  rig::ShapedLink whole_{board_};
};

TEST_F(ShiftingQuorum, CountsNoSaveOfARelayThatIsWipedBeforeAnotherSaves) {
  open_site({"a", "b", "c"});
  link_only({{"a", "b"}, {"b", "c"}}, {});
  board_.run_for(4s);
  link_only({{"a", "b"}}, {"a", "b"});
  messenger_.begin(board_.now(), {.give = hold()});
  board_.run_for(200ms);
  ASSERT_THAT(messenger_.findings().at(0).relays_that_are(Holder::SAVED), ElementsAre("a"));
  link_only({{"a", "c"}}, {"b"});
  wipe("a");
  EXPECT_FALSE(is_confirmed());
  EXPECT_TRUE(steers("c") && view("c").in_force.empty());
  expect_a_hold_and_its_lift_once_all_meet("c");
}

TEST_F(ShiftingQuorum, DoesNotAddUpTheWordsOfTwoRelaysThatAreApart) {
  open_site({"a", "b"});
  link_only({}, {"a"});
  messenger_.begin(board_.now(), {.give = hold()});
  board_.run_for(200ms);
  link_only({{"a", "b"}}, {});
  wipe("a");
  ASSERT_TRUE(board_.run_until([&] { return steers("a"); }));
  link_only({}, {"b"});
  EXPECT_FALSE(is_confirmed());
  EXPECT_THAT(messenger_.findings().at(0).relays_that_are(Holder::SAVED), ElementsAre("a", "b"));
  EXPECT_TRUE(steers("a") && view("a").in_force.empty());
  expect_a_hold_and_its_lift_once_all_meet("a");
}

// The parameter is when e restarts, which decides how soon it dials c again.
class QuorumOfFive : public ShiftingQuorum, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Ms, QuorumOfFive, testing::Range(0, 1400, 200));

// The last echo of d dates from before the hold. With c, e then hears three of five.
TEST_P(QuorumOfFive, TakesNoLoneVoucher) {
  open_site({"a", "b", "c", "d", "e"});
  link_only({{"a", "b", "c"}, {"d", "e"}}, {"a", "b"});
  kill({"e"});
  board_.after(GetParam() * 1ms, [&] { restart("e"); });
  messenger_.begin(board_.now(), {.give = hold()});
  board_.run_for(1500ms);
  ASSERT_TRUE(steers("d"));
  link_only({{"a", "b", "c"}}, {"a", "b"});
  ASSERT_TRUE(is_confirmed());
  link_only({{"a", "b"}, {"c", "e"}}, {});
  wipe("c");
  EXPECT_FALSE(board_.run_until([&] { return steers("e"); }));
  expect_a_hold_and_its_lift_once_all_meet("e");
}

TEST_F(Quorum, CostsNothingAsTwoOfFiveDieAndTheRestRestartInTurn) {
  open_site({"a", "b", "c", "d", "e"});
  kill({"d", "e"});
  for (const char* name : {"a", "b", "c"}) {
    restart(name);
    EXPECT_TRUE(drives_at(name));
  }
  EXPECT_TRUE(confirms());
}

TEST_F(Quorum, CostsNothingAsOneOfTwoDiesAndAnotherJoins) {
  open_site({"a", "b"});
  kill({"b"});
  listed_.emplace_back("c");
  board_.after(5s, [&] { restart("c"); });
  EXPECT_FALSE(board_.run_until([&] { return !steers("a"); }));
  EXPECT_TRUE(steers("c"));
  EXPECT_TRUE(drives_at("a"));
  // For all that they know, b is only cut off, and steers as one of two.
  EXPECT_FALSE(confirms());
}

TEST_F(Quorum, CountsARelayThatWasOnlyHeardBeforeAnyOrder) {
  open_site({"a", "b"});
  start_with("annex", listed_, options_);
  board_.run_for(3s);
  kill({"annex", "a", "b"});
  restart("a");
  hosts_["b"].disk.Clear();
  restart("b");
  EXPECT_FALSE(board_.run_until([&] { return steers("a") || steers("b"); }));
  EXPECT_THAT(view("b").awaited, ElementsAre("annex"));
}

class RestoredQuorum : public Quorum {
 protected:
  // Relay c joins, and a limit is confirmed.
  RestoredQuorum() {
    open_site({"a", "b"});
    for (const char* name : {"a", "b"}) backups_[name] = hosts_[name].disk;
    open_site({"a", "b", "c"});
    wire::Order limit = hold();
    limit.set_kind(wire::Order::LIMIT);
    limit.set_limit_um_s(300'000);
    EXPECT_TRUE(run({.give = limit}).durable());
  }
  void hold_and_restore() {
    ASSERT_TRUE(confirms());
    kill({"a", "b", "c"});
    for (const auto& [name, backup] : backups_) {
      hosts_[name].disk = backup;
      start_with(name, {"a", "b"}, options_);
    }
    board_.run_for(5s);
  }
  void expect_a_wait_for_c() {
    EXPECT_FALSE(drives_at("a"));
    EXPECT_FALSE(run({}).caught_up);
    EXPECT_THAT(view("b").awaited, ElementsAre("c"));
    restart("c");
    ASSERT_TRUE(board_.run_until([&] { return steers("a"); }));
    EXPECT_EQ(view("a").in_force.size(), 2);
  }

  std::map<std::string, wire::Kept> backups_;
};

TEST_F(RestoredQuorum, AwaitsARelayThatOnlyItsServersList) {
  options_.retired = {"long-gone"};
  hold_and_restore();
  servers_list_ = listed_;
  expect_a_wait_for_c();
}

TEST_F(RestoredQuorum, AwaitsARelayThatItsServersListUnderOneNameWithTheRest) {
  hold_and_restore();
  board_.dns["all"] = listed_;
  servers_list_ = {"all"};
  expect_a_wait_for_c();
}

TEST_F(RestoredQuorum, VouchesForNoRelayWhoseConfigIsBroughtUpToDateBeforeAnyServerStarts) {
  hold_and_restore();
  restart("a");
  board_.run_for(3s);
  servers_list_ = listed_;
  expect_a_wait_for_c();
}

TEST_F(RestoredQuorum, AwaitsARelayThatItLearnsOfBeforeAnyServerStarts) {
  hold_and_restore();
  for (const char* name : {"a", "b"}) {
    restart(name);
    board_.run_for(3s);
  }
  servers_list_ = listed_;
  expect_a_wait_for_c();
}

TEST_F(RestoredQuorum, AwaitsARelayThatOnlyALaterCopyOfTheOrdersNames) {
  wire::Kept its_disk;
  server::Options options{.name = "spare", .relays = {"a"}};
  options.orders.save = [&](const wire::Kept& kept) { its_disk = kept; };
  rig::TestServer before(board_, options);
  board_.run_for(1s);
  before.port.unplug();
  hold_and_restore();
  options.name = "returned";
  options.orders.kept = its_disk;
  const rig::TestServer after(board_, options);
  board_.run_for(1s);
  expect_a_wait_for_c();
}

TEST_F(Quorum, DoubtsNoServersListOnceAnotherHasAgreedOrTheStrangerIsRetired) {
  open_site({"a", "b"});
  ASSERT_TRUE(drives_at("a"));
  servers_list_ = {"a", "b", "yet-to-come"};
  EXPECT_TRUE(drives_at("a"));
  servers_.front().port.unplug();
  open_site({"a", "b"});
  EXPECT_FALSE(drives_at("a"));
  options_.retired = {"yet-to-come"};
  open_site({"a", "b"});
  EXPECT_TRUE(drives_at("a"));
}

TEST_F(Quorum, TakesAServersOtherAddressForADeadRelays) {
  open_site({"a", "b"});
  kill({"b"});
  servers_list_ = {"a", "outer-b"};
  EXPECT_TRUE(drives_at("a"));
}

TEST_F(Quorum, CountsNoDeadRelayAndNoSecondFamilyUnderAServersOneName) {
  open_site({"a", "b", "c"});
  kill({"c"});
  board_.dns["all"] = {"a", "b", "c", "[a]", "[b]", "[c]"};
  servers_list_ = {"all"};
  EXPECT_TRUE(drives_at("a"));
}

TEST_F(Quorum, CountsNoSecondAddressUnderAServersNameForALoneRelay) {
  open_site({"a"});
  board_.dns["a.test"] = {"a", "a-by-radio"};
  servers_list_ = {"a.test"};
  EXPECT_TRUE(drives_at("a"));
}

TEST_F(Quorum, CostsNothingAsOneDiesAndAnotherRestartsBeforeAnyServerStarts) {
  open_site({"a", "b", "c"});
  kill({"c"});
  restart("a");
  board_.run_for(3s);
  kill({"b"});
  restart("b");
  board_.run_for(3s);
  servers_list_ = listed_;
  EXPECT_TRUE(drives_at("a"));
}

TEST_F(Quorum, CostsNothingAsConfigsAtADrivingSiteListARelayThatIsYetToCome) {
  open_site({"a", "b"});
  ASSERT_TRUE(drives_at("a"));
  servers_list_ = listed_ = {"a", "b", "yet-to-come"};
  for (const char* name : {"b", "a"}) {
    restart(name);
    EXPECT_TRUE(drives_at(name));
  }
}

TEST_F(Quorum, ShrinksOnlyByTheOperatorsWord) {
  open_site({"a", "b"});
  kill({"b"});
  restart("a");
  EXPECT_FALSE(drives_at("a"));
  options_.retired = {"b"};
  restart("a");
  EXPECT_TRUE(drives_at("a"));
  EXPECT_TRUE(confirms());
}

TEST_F(Quorum, IsNotMadeWithARetiredRelayThatReturns) {
  open_site({"a", "b", "c"});
  const OrderOptions as_before = options_;
  kill({"b"});
  const wire::Kept its_disk = hosts_["b"].disk;
  options_.retired = {"b"};
  restart("a");
  restart("c");
  start_with("b", listed_, as_before);
  ASSERT_TRUE(drives_at("c"));
  board_.run_for(3s);
  part({"c"}, {"a", "b"});
  EXPECT_FALSE(confirms());
  // Nor with what it remembers of c's promise from before it was retired.
  hosts_["b"].disk = its_disk;
  start_with("b", listed_, as_before);
  EXPECT_FALSE(confirms());
  EXPECT_TRUE(steers("c"));
}

TEST_F(Quorum, ConfirmsNothingWhileAMemberWouldNotWaitAfterAWipe) {
  open_site({"a", "b"});
  const auto is_blamed = testing::Contains(HasSubstr("[b] would steer through an order"));
  start_with("b", {}, options_);
  EXPECT_THAT(run({.give = hold()}).troubles, is_blamed);
  start_with("b", listed_, {});
  const orders::Findings found = run({.give = hold()});
  EXPECT_FALSE(found.durable());
  EXPECT_THAT(found.troubles, is_blamed);
  EXPECT_EQ(view("b").in_force.size(), 2);
  hosts_["b"].relay->set_lists_operator(true);
  EXPECT_TRUE(confirms());
}

TEST_F(Quorum, ConfirmsNothingWhereOnlyANameServerCountsTheRelays) {
  board_.dns["all"] = {"a"};
  listed_ = {"all"};
  restart("a");
  EXPECT_TRUE(drives_at("a"));
  EXPECT_FALSE(confirms());
  board_.dns["all"] = {"a", "b"};
  restart("b");
  EXPECT_THAT(run({.give = hold()}).troubles, testing::Contains(HasSubstr("[a, b] would steer")));

  listed_ = {"all", "a", "b"};
  restart("a");
  restart("b");
  ASSERT_TRUE(confirms());
  kill({"a", "b"});
  board_.dns["all"] = {"a"};
  hosts_["a"].disk.Clear();
  restart("a");
  EXPECT_FALSE(drives_at("a"));
}

TEST_F(Quorum, CountsNoSecondAddressOfAName) {
  board_.dns = {{"a.test", {"a", "a6"}}, {"b.test", {"b", "b6"}}};
  listed_ = {"a.test", "b.test"};
  restart("a");
  EXPECT_FALSE(drives_at("a"));
  EXPECT_THAT(view("a").awaited, ElementsAre("b.test"));
  restart("b");
  EXPECT_TRUE(drives_at("a"));
  EXPECT_TRUE(confirms());
}

TEST_F(Quorum, TakesOnlyTheirNumberFromAKeyringsOuterAddresses) {
  options_.keyring_lists_relays = true;
  listed_ = {"outer-a", "outer-b"};
  restart("a");
  EXPECT_FALSE(drives_at("a"));
  start_with("b", {"a"}, {.lists_operator = true});
  EXPECT_TRUE(drives_at("a"));
  EXPECT_TRUE(confirms());
}

// That address may be its own outer one, or that of a first relay which is down.
TEST_F(Quorum, WaitsForAKeyringsOnlyAddress) {
  options_.keyring_lists_relays = true;
  listed_ = {"outer"};
  restart("a");
  EXPECT_FALSE(drives_at("a"));
  EXPECT_THAT(view("a").awaited, ElementsAre("outer"));
  start_with("a", {}, {.lists_operator = true});
  EXPECT_TRUE(drives_at("a"));
  EXPECT_TRUE(confirms());

  // A second relay that finds the first by that address would not wait after a wipe.
  start_with("a", {"b"}, {.lists_operator = true});
  start_with("b", {"a"}, options_);
  EXPECT_FALSE(drives_at("b"));
  EXPECT_THAT(run({.give = hold()}).troubles, testing::Contains(HasSubstr("[b] would steer")));
}

// It echoes greetings as a relay of b9fe3438 does once it has caught up.
class EarlierRelay final : public wire::Node {
 public:
  explicit EarlierRelay(rig::Port& port) : port_(port) { port.plug(*this); }

  void on_link_up(Instant /*now*/, LinkId link, const wire::Identity& /*peer*/) override {
    channels_.try_emplace(link, port_, link);
  }
  void on_link_down(Instant /*now*/, LinkId /*link*/) override {}
  void on_datagram(Instant now, LinkId link, std::string_view datagram) override {
    wire::Envelope message;
    if (channels_.at(link).receive(now, datagram, message) != wire::Channel::Received::kMessage ||
        !message.has_hello()) {
      return;
    }
    wire::Hello& echo = *message.mutable_hello();
    echo.set_is_echo(true);
    echo.set_address("b");
    echo.mutable_orders()->Clear();
    echo.mutable_orders()->set_sure(true);
    channels_.at(link).send(message);
  }
  void on_timer(Instant /*now*/) override {}
  [[nodiscard]] Instant next_timer() const override { return kNever; }

 private:
  rig::Port& port_;
  std::map<LinkId, wire::Channel> channels_;
};

TEST_F(Quorum, TakesNoWordOfARelayThatIsTooOldAndNamesIt) {
  const EarlierRelay b(board_.add("b", wire::Role::kRelay));
  listed_ = {"a", "b", "address-of-c"};
  wire::Edition& kept = *hosts_["a"].disk.add_sites()->mutable_edition();
  for (const char* name : {"a", "b", "c"}) kept.add_relays(name);
  restart("a");
  EXPECT_THAT(view("a").awaited, ElementsAre("b", "c"));
  EXPECT_FALSE(board_.run_until([&] { return steers("a"); }));
  EXPECT_THAT(run({.give = hold()}).relays_that_are(Holder::TOO_OLD), ElementsAre("b"));
}

TEST_F(Quorum, KeepsTheLiftOfAHoldAsideWithThatHold) {
  open_site({"a", "b"});
  kill({"b"});
  restart("a");
  EXPECT_FALSE(confirms());
  const orders::Findings lifted = lift_the_last();
  EXPECT_FALSE(lifted.refused || lifted.durable());
  restart("b");
  EXPECT_TRUE(drives_at("a"));
  EXPECT_EQ(run({.history = true}).history.message().entries_size(), 1);
}

TEST_F(Quorum, KeepsAHoldAsideThroughARestart) {
  open_site({"a", "b"});
  kill({"b"});
  restart("a");
  const orders::Findings found = run({.give = hold()});
  EXPECT_FALSE(found.durable() || found.refused);
  EXPECT_THAT(view("a").in_force, testing::IsEmpty());
  options_.retired = {"b"};
  restart("a");
  EXPECT_FALSE(drives_at("a"));
  EXPECT_TRUE(lift_the_last().durable());
  EXPECT_TRUE(drives_at("a"));
}

TEST_F(Quorum, IsNotVouchedForByARelayThatOnlyTrusts) {
  open_site({"a", "b", "c"});
  kill({"a", "b", "c"});
  start("a", listed_, CatchUp::kAnyone);
  ASSERT_TRUE(drives_at("a"));
  restart("b");
  EXPECT_FALSE(board_.run_until([&] { return steers("b"); }));
}

TEST_F(Quorum, IsAwaitedWithAPleaForAServer) {
  listed_ = {"a", "b"};
  restart("a");
  rig::TestRobot robot(board_, "robot", {}, {"a"});
  robot.pilot().set_instruction(board_.now(), "go");
  board_.run_for(5s);
  EXPECT_FALSE(steers("a"));
  EXPECT_EQ(hosts_["a"].relay->view(board_.now()).slots_wanted[""], 1);
}

}  // namespace
}  // namespace leash::relay
