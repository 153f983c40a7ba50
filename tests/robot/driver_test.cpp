// Whose plans a robot takes, whatever its relay sends.
#include <gmock/gmock.h>

#include "log/batches.h"
#include "rig/piloted.h"
#include "robot/obedience.h"

namespace leash::robot {
namespace {

using guard::Refusal;
using testing::ElementsAre;

constexpr Velocity kBack{-300'000, 0};

class TakenOver : public testing::Test, protected rig::Piloted {
 protected:
  void TearDown() override { EXPECT_THAT(robot.broken_promises(), testing::IsEmpty()); }

  static wire::Order takeover(std::uint32_t number, const std::string& by) {
    wire::Order order;
    order.mutable_id()->set_number(number);
    order.mutable_robots()->add_names("picker");
    order.mutable_given()->set_by(by);
    order.set_takeover_um_s(500'000);
    return order;
  }

  void tell() {
    wire::Edition edition;
    *edition.mutable_book() = book_.message();
    wire::OrderNews news;
    news.add_editions()->set_edition(edition.SerializeAsString());
    obedience_.on_news(board.now(), news);
  }
  void give(const wire::Order& order) {
    book_.give(order);
    tell();
  }
  void lift(std::uint32_t number) {
    book_.lift(takeover(number, "").id());
    tell();
  }

  wire::Plan command(const std::string& person, std::uint64_t id) {
    board.run_for(20ms);
    wire::Plan one = plan(0s, kBack);
    one.clear_server();
    one.clear_model_version();
    one.set_person(person);
    one.set_takeover(id);
    return one;
  }

  bool drives(const wire::Plan& one) {
    offer(one);
    board.run_for(100ms);
    return !robot.motors.frames().empty() && robot.motors.frames().back() == one.frame().number();
  }

  orders::Book book_;
  orders::Set set_{1};
  Obedience obedience_{
      {.restrain = [this](const auto& change) { change(set_); }}, pilot, [](Instant) {}};
};

TEST_F(TakenOver, ItTakesOnlyThePlansOfThatPersonUnderThatOrder) {
  EXPECT_FALSE(drives(command("ana", 7)));
  pilot.set_pin(board.now(), {"some version"});
  give(takeover(7, "ana"));
  EXPECT_EQ(set_.strictest(), orders::Strictest{.limit_um_s = 500'000});
  EXPECT_FALSE(drives(command("bob", 7)) || drives(command("ana", 8)) || drives(plan()));
  EXPECT_EQ(robot.refused(Refusal::kOtherDriver), 4);
  wire::Plan disguised = command("ana", 7);
  disguised.set_server("pool:0");
  EXPECT_FALSE(drives(disguised));
  EXPECT_TRUE(drives(command("ana", 7)));

  const wire::Plan late = command("ana", 7);
  lift(7);
  pilot.set_pin(board.now(), {});
  EXPECT_FALSE(drives(late) || drives(command("ana", 7)));
  EXPECT_TRUE(drives(plan()));
  EXPECT_EQ(pilot.instruction_text(), "go");
}

TEST_F(TakenOver, TheModelsLeaseHasEndedOnceThePersonHasIt) {
  drive_for(1s);
  offer(plan());
  board.run_for(50ms);
  const wire::Plan under_way = plan();
  give(takeover(7, "ana"));
  EXPECT_FALSE(pilot.person_has_it());
  ASSERT_TRUE(board.run_until([&] { return pilot.person_has_it(); }, 50ms));
  EXPECT_EQ(robot.motors.commands().back().source, guard::Source::kBrake);
  lift(7);
  EXPECT_FALSE(drives(under_way));
}

TEST_F(TakenOver, TwiceItIsHeldAndSoItIsByAnOrderThatNamesMoreThanIt) {
  give(takeover(7, "ana"));
  give(takeover(8, "bob"));
  EXPECT_TRUE(set_.strictest().held && !pilot.driver().is_person());
  lift(7);
  EXPECT_TRUE(drives(command("bob", 8)));
  lift(8);
  wire::Order wide = takeover(9, "eve");
  wide.mutable_robots()->set_names(0, "*");
  give(wide);
  EXPECT_TRUE(set_.strictest().held && !pilot.driver().is_person());
}

TEST_F(TakenOver, NoModelIsCreditedWithTheDistance) {
  drive_for(1s);
  board.run_for(1s);
  const auto versions = [&] {
    wire::Telemetry telemetry;
    pilot.tally().versions.fill(telemetry, 10'000);
    return telemetry.SerializeAsString();
  };
  const std::string before = versions();
  give(takeover(7, "ana"));
  for (int i = 0; i < 5; ++i) EXPECT_TRUE(drives(command("ana", 7)));
  EXPECT_EQ(versions(), before);
}

TEST_F(TakenOver, OnlyASegmentThatNamesAPersonHasTheNewFormat) {
  drive_for(1s);
  pilot.note_look(board.now(), "ana");
  board.run_for(1s);
  give(takeover(7, "ana"));
  EXPECT_TRUE(drives(command("ana", 7)));
  lift(7);
  drive_for(1s);
  board.run_for(13min);
  drive_for(1s);
  std::vector<std::uint32_t> formats;
  for (const log::Segment& segment : or_throw(log::list_segments(robot.disk))) {
    log::BatchScanner scanner(robot.disk, segment.name, 0);
    scanner.next();
    formats.push_back(scanner.batch().recap().format());
  }
  EXPECT_THAT(formats, ElementsAre(3, 4, 3));
}

}  // namespace
}  // namespace leash::robot
