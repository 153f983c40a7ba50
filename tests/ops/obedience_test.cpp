// What status says of each order in force.
#include "log/record.pb.h"
#include "ops/scene.h"
#include "orders/order.h"

namespace leash::ops {
namespace {

using testing::HasSubstr;
using testing::Not;

class Ordered : public Scene {
 protected:
  // Each robot that it is for obeys. Returns its id.
  std::string give(wire::Order order) {
    order.mutable_id()->set_number(++orders_);
    if (!order.has_given()) order.mutable_given()->set_unix_ms(orders_ * 1000LL);
    for (const int each : {0, 1}) *relay(each).add_orders() = order;
    each_robot([&](RobotState& robot) {
      if (orders::selects(order, robot.name())) robot.add_obeys(orders::id_text(order));
    });
    return orders::id_text(order);
  }

  static wire::Order hold_on(const std::vector<std::string>& names, bool regional = false) {
    wire::Order order;
    order.mutable_robots()->mutable_names()->Add(names.begin(), names.end());
    order.set_regional(regional);
    return order;
  }

  std::string give_model(int rank, const std::vector<std::string>& names = {}) {
    wire::Order order = hold_on(names);
    order.set_kind(wire::Order::MODEL);
    order.set_rank(rank);
    return give(order);
  }

  Json region_of(Polls round) {
    region_.update(now_ += 1s, 0, std::move(round));
    return region_json(region_);
  }

  int orders_ = 0;
  Region region_;
};

TEST_F(Ordered, AModelThatALaterOneOverridesSaysSo) {
  give_model(1);
  const std::string canary = give_model(2, {"a1?"});
  Json orders = next()["orders"];
  EXPECT_EQ(orders[0]["words"],
            "30 of 30 robots obey. It is overridden by " + canary + " for 10 more robots.");
  EXPECT_EQ(orders[1]["obeying"], 10);
  const std::string back = give_model(3);
  orders = region_of({{"leeds", {states_}}, {"york", {states_}}})["orders"];
  EXPECT_EQ(orders[1]["obeying"], 0);
  EXPECT_EQ(orders[1]["standing"], "overridden");
  EXPECT_EQ(orders[1]["words"], "It is overridden by " + back + " for 20 robots.");
  EXPECT_EQ(orders[2]["standing"], "obeyed");
}

TEST_F(Ordered, ACustomerThatCopiesAnothersIdHidesNothing) {
  each_robot([](RobotState& robot) {
    robot.set_name((robot.name().starts_with("a1") ? "shop/" : "mall/") + robot.name());
  });
  for (const std::string site : {"shop", "mall"}) {
    wire::Order order = hold_on({site + "/*"});
    order.mutable_robots()->set_site(site);
    orders_ = 0;
    give(order);
  }
  const Json orders = next()["orders"];
  ASSERT_EQ(orders.size(), 2);
  for (const Json& order : orders) EXPECT_EQ(order["obeying"], order["site"] == "shop" ? 10 : 30);
}

TEST_F(Ordered, ASiteThatIsOutOfSightIsNotLeftOutOfTheCount) {
  region_of({{"leeds", {states_}}, {"york", {states_}}});
  give(hold_on({}, true));
  const Json order = region_of({{"leeds", {states_}}, {"york", {}}})["orders"][0];
  EXPECT_EQ(order["not_obeying"], 40);
  const Json unwatched = region_of({{"leeds", {states_}}, {"hull", {}}})["orders"][0];
  EXPECT_EQ(unwatched["standing"], "unknown");
  EXPECT_THAT(unwatched.dump(), HasSubstr("Robots at hull may not be counted"));
}

TEST_F(Ordered, NorIsARelay) {
  give({});
  kill_last_relay();
  const Json order = region_of({{"york", {states_}}})["orders"][0];
  EXPECT_EQ(order["standing"], "unknown");
  EXPECT_THAT(order.dump(), HasSubstr("Robots at york/b may not be counted"));
}

TEST_F(Ordered, ANameThatFitsNoRobotIsAWarning) {
  give(hold_on({"a10", "a1O"}));
  region_of({{"", {states_}}});
  const Json status = status_json(region_.alone()->fleet(), region_.alone()->findings());
  EXPECT_EQ(status["verdict"]["cause"], "order_fits_no_robot");
  EXPECT_EQ(status["orders"][0]["words"], "1 of 1 robots obey. No robot fits a1O.");
  EXPECT_EQ(status["orders"][0]["standing"], "unknown");
}

TEST_F(Ordered, ARegionsOrderNeedsARobotOfThatNameAtOneSiteOnly) {
  give(hold_on({"tug"}, true));
  const States leeds = states_;
  EXPECT_EQ(region_of({{"leeds", {leeds}}, {"york", {leeds}}})["verdict"]["cause"],
            "order_fits_no_robot");
  (*relay(0).add_robots() = robot(0)).set_name("tug");
  EXPECT_THAT(region_of({{"leeds", {leeds}}, {"york", {states_}}}).dump(),
              Not(HasSubstr("order_fits_no_robot")));
  EXPECT_EQ(region_.find("leeds")->findings().front().cause, "none");
}

TEST_F(Ordered, ARobotThatAnAreaBindsForWantOfAPositionIsCountedApart) {
  wire::Order order;
  order.mutable_robots()->mutable_area()->Resize(6, 0);
  give(order);
  robot(0).set_motion(wire::PARKED);
  robot(0).mutable_telemetry()->clear_x_m();
  EXPECT_THAT(next()["orders"].dump(), HasSubstr("For want of a position, it binds 1 robot"));
}

TEST_F(Ordered, AHoldIsNamedBesideALocalStop) {
  robot(0).set_held_by(give({}));
  robot(0).set_motion(wire::HALTED);
  robot(0).mutable_telemetry()->set_hindrance(log::Hindrance::LOCAL_STOP);
  robot(0).mutable_telemetry()->add_other_hindrances(log::Hindrance::HELD);
  EXPECT_THAT(next()["robots_in_trouble"].dump(),
              HasSubstr("also, it is held by order " + robot(0).held_by()));
}

TEST_F(Ordered, ACopyKeepsItsGiverAndAJoiningHoldHasNoDate) {
  give(orders::joining_hold("york", 7));
  wire::Order copy;
  copy.mutable_given()->set_by("watcher");
  copy.mutable_given()->set_unix_ms(1000);
  copy.set_first_by("ana");
  give(copy);
  const Json orders = region_of({{"york", {states_}}})["orders"];
  EXPECT_EQ(orders[0]["by"], "ana");
  EXPECT_EQ(orders[1]["unix_s"], nullptr);
}

}  // namespace
}  // namespace leash::ops
