// Relays and an operator, in virtual time. tests/search has whole fleets under orders.
#include "relay/ordered_site.h"
#include "rig/test_robot.h"
#include "rig/test_server.h"

namespace leash::relay {
namespace {

TEST_F(Orders, DelayNoRelayWhereNoneWasEverGiven) {
  start("a", {"b"});
  EXPECT_FALSE(view("a").catching_up);
  EXPECT_FALSE(run({.give = hold()}).durable());
  EXPECT_TRUE(view("a").catching_up) << "it has the hold aside";
  lift_the_last();
  EXPECT_FALSE(view("a").catching_up);
}

TEST_F(Orders, AreNotConfirmedAloneByARelayThatRemembersAnother) {
  start("a", {});
  start("b", {"a"});
  board_.run_for(1s);
  EXPECT_THAT(run({.give = hold()}).relays_that_are(Holder::SAVED), ElementsAre("a", "b"));
  hosts_["b"].port->unplug();
  start("a", {});
  const orders::Findings found = run({.give = hold()});
  EXPECT_FALSE(found.durable());
  EXPECT_THAT(view("a").awaited, ElementsAre("b"));
  EXPECT_FALSE(lift_the_last().durable());

  start("a", {"b"}, CatchUp::kAlone);
  EXPECT_TRUE(run({.give = hold()}).durable());
  EXPECT_FALSE(view("a").catching_up);
}

TEST_F(Orders, AreNotConfirmedAloneByARelayThatAnotherHasYetToDial) {
  start("a", {});
  board_.after(2s, [this] { start("c", {"a"}); });
  EXPECT_THAT(run({.give = hold()}).relays_that_are(Holder::SAVED), ElementsAre("a", "c"));
}

TEST_F(Orders, AreNotListedByAWipedRelayBeforeTheOthersCanHaveFoundIt) {
  start("a", {});
  start("c", {"a"});
  ASSERT_TRUE(run({.give = hold()}).durable());
  for (Duration down = 0s; down < 30s; down += 1100ms) {
    hosts_["a"].port->unplug();
    board_.run_for(down);
    hosts_["a"].disk.Clear();
    start("a", {});
    EXPECT_EQ(run({}).book.orders().size(), 1);
  }
}

// A desk keeps its links from one order to the next. These two relays do not hear each other.
TEST_F(Orders, GetNoIdThatWasUsedUnheardByTheRelayThatDealtIt) {
  for (const char* name : {"a", "b"}) start(name, {}, CatchUp::kAlone);
  const auto at_desk = [this](orders::Errand errand) {
    messenger_.begin(board_.now(), std::move(errand));
    EXPECT_TRUE(board_.run_until([&] { return messenger_.done(); }));
    board_.run_for(100ms);
  };
  std::set<orders::Id> ids;
  const auto give = [&] {
    at_desk({.give = hold()});
    EXPECT_TRUE(ids.insert(orders::id_of(*messenger_.errand().give)).second);
  };
  board_.run_for(5s);
  for (const bool looks_between : {false, true}) {
    at_desk({.reserves_at = ""});
    hosts_["a"].port->unplug();
    give();
    hosts_["a"].port->plug(*hosts_["a"].relay);
    if (looks_between) at_desk({.reserves_at = ""});
    give();
    messenger_.hang_up();
    board_.run_for(100ms);
    give();  // As the next caller.
  }
  EXPECT_EQ(view("b").in_force.size(), 6);
}

TEST_F(Orders, AreNotSaidToBeObeyedWhileARelayIsNotHeard) {
  for (const char* name : {"a", "b", "c"}) start(name, {"a", "b", "c"});
  const orders::Errand errand{.give = hold(), .roll_call = hold(), .wait = true};
  EXPECT_TRUE(run(errand).all_obey());
  hosts_["c"].port->unplug();
  const orders::Findings found = run(errand);
  EXPECT_TRUE(found.durable() && !found.all_obey());
  EXPECT_THAT(found.relays_not_counted(), ElementsAre("c"));
}

TEST_F(Orders, ReachARelayThatJoinsLaterWithTheirHistory) {
  start("a", {});
  EXPECT_TRUE(run({.give = hold()}).durable());
  EXPECT_TRUE(lift_the_last().durable());
  run({.give = hold()});
  start("b", {"a"}, CatchUp::kRelays);
  EXPECT_TRUE(view("b").catching_up);
  board_.run_for(2s);
  EXPECT_FALSE(view("b").catching_up);
  EXPECT_EQ(view("b").in_force.size(), 1);
  EXPECT_EQ(hosts_["b"].disk.history().entries_size(), 1);
}

TEST_F(Orders, LeaveNoGapsInTheIdsWhicheverRelayAnswersFirst) {
  start("a", {"b"});
  start("b", {"a"});
  for (int i = 0; i < 100; ++i) {
    hosts_[i % 2 == 0 ? "a" : "b"].port->hold_until(board_.now() + 30ms);
    ASSERT_TRUE(run({.give = hold()}).durable());
    ASSERT_TRUE(lift_the_last().durable());
  }
  const wire::Book& book = hosts_["a"].disk.sites(0).edition().book();
  EXPECT_EQ(book.lifted_size(), 2);
  EXPECT_LT(book.ByteSizeLong(), 30);
}

TEST_F(Orders, CannotBeSignedWithAnothersName) {
  start("a", {});
  const orders::Findings found = run({.give = hold("day-shift")});
  EXPECT_TRUE(found.refused && !found.durable());
  EXPECT_THAT(found.troubles, ElementsAre(HasSubstr("signs only as desk")));
}

TEST_F(Orders, ThatFillTheBookLeaveRoomForAHold) {
  start("a", {});
  wire::Order limit = hold();
  limit.set_kind(wire::Order::LIMIT);
  limit.set_limit_um_s(1);
  limit.mutable_robots()->add_names(std::string(12'240, 'x'));
  for (int i = 0; i < 4; ++i) EXPECT_TRUE(run({.give = limit}).durable());
  limit.mutable_robots()->set_names(0, std::string(200, 'x'));
  EXPECT_THAT(run({.give = limit}).troubles, ElementsAre(HasSubstr("leaves no room")));
  limit.set_kind(wire::Order::HOLD);
  EXPECT_TRUE(run({.give = limit}).durable());
}

// The rig's robot takes no part in orders.
TEST_F(Orders, HoldARobotThatKnowsNoneByGivingItNoPlans) {
  using Answering = orders::Findings::Robot;
  start("a", {});
  rig::TestServer server(board_, {.name = "gpu", .relays = {"a"}});
  server.warm_up();
  rig::TestRobot robot(board_, "old", {.expire_after = 1500ms}, {"a"});
  robot.frame_period = 66'667us;
  robot.pilot().set_instruction(board_.now(), "go");
  const auto drives = [&] {
    const std::uint64_t before = robot.pilot().tally().driven_um;
    board_.run_for(5s);
    return robot.pilot().tally().driven_um > before;
  };
  const auto answer_to = [&](const wire::Order& order) {
    return run({.give = order, .roll_call = order, .wait = true}).robots.at("old").state();
  };
  EXPECT_TRUE(drives());
  wire::Order order = hold();
  order.set_kind(wire::Order::LIMIT);
  order.set_limit_um_s(1);
  EXPECT_EQ(answer_to(order), Answering::UNHEARD);
  EXPECT_FALSE(drives());
  lift_the_last();
  EXPECT_TRUE(drives());

  order = hold();
  for (const float at : {-999.F, -999.F, 999.F, -999.F, 0.F, 999.F})
    order.mutable_robots()->add_area(at);
  for (const wire::Order& each : {hold(), order}) {
    EXPECT_EQ(answer_to(each), Answering::UNHEARD);
    EXPECT_FALSE(drives());
    lift_the_last();
    EXPECT_TRUE(drives());
  }
}

TEST_F(Orders, AreLiftedThroughARobotOnlyUnderARelaysSeal) {
  start("a", {});
  orders::Book book = run({.give = hold()}).book;
  const wire::Order order = *messenger_.errand().give;
  book.lift(order.id());
  wire::Edition edition;
  *edition.mutable_book() = book.message();

  rig::Port& port = board_.add("robot", wire::Role::kRobot);
  orders::Messenger deaf({}, port);
  port.plug(deaf);
  wire::Channel robot(port, port.dial("a"));
  board_.run_for(100ms);
  const auto carry = [&](const host::OrderSeals& seals) {
    wire::Envelope message;
    message.mutable_order_news()->mutable_mark()->set_digest(++boots_);
    wire::SealedEdition& sealed = *message.mutable_order_news()->add_editions();
    sealed.set_edition(edition.SerializeAsString());
    sealed.set_seal(seals.seal(sealed.edition()));
    robot.send(message);
    board_.run_for(100ms);
    return view("a").in_force.size();
  };
  wire::Envelope request;
  request.mutable_order_request()->set_number(1);
  *request.mutable_order_request()->mutable_lift()->mutable_order() = order;
  request.mutable_order_request()->mutable_lift()->mutable_lifted()->set_by("robot");
  robot.send(request);
  EXPECT_EQ(carry(host::OrderSeals(io::new_keyring())), 1);
  EXPECT_EQ(carry(seals_), 0);
}

}  // namespace
}  // namespace leash::relay
