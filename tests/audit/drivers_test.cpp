// Each test doctors the records of a sound takeover, and expects the audit to see it.
#include "audit/doctor.h"

namespace leash::audit {
namespace {

using Event = records::Takeover::Event;

class Drivers : public testing::Test {
 protected:
  records::Takeover& event(Event kind) {
    return *std::ranges::find(run_.robot().takeovers, kind, &records::Takeover::event);
  }

  void add(const records::Takeover& one) { run_.robot().takeovers.push_back(one); }

  void rename_in_log(const std::function<void(log::Schedule&)>& change) {
    run_.change_log([&](log::Record& record) {
      if (!record.schedule().person().empty()) change(*record.mutable_schedule());
    });
  }

  Doctor run_{"[[persons]]\ntarget = 'pickers:0'\nat_s = 2.5\nfor_s = 3"};
};

TEST_F(Drivers, WhoTookTurnsBreakNothing) {
  EXPECT_EQ(run_.audit().broken_promises, 0);
  EXPECT_GT(run_.robot().commands.size(), 20);
}

TEST_F(Drivers, AModelAfterTheConfirmation) {
  event(Event::kTakes).at = 1s;
  event(Event::kConfirmed).at = 2s;
  EXPECT_TRUE(breaks(run_.audit(), kOrdered, "a model drove, though persons:0 had"));
}

TEST_F(Drivers, AModelThatNobodyHandedBackTo) {
  event(Event::kHandsBack).person = "another";
  EXPECT_TRUE(breaks(run_.audit(), kOrdered, "a model drove"));
}

TEST_F(Drivers, AModelAfterTheRobotWasOnlyTakenAway) {
  event(Event::kHandsBack) = {5s, "another", Event::kTakesFromOthers};
  EXPECT_TRUE(breaks(run_.audit(), kOrdered, "a model drove"));
}

TEST_F(Drivers, APersonWhoDidNotTakeItFromTheLast) {
  add({2400ms, "another", Event::kTakes});
  add({3s, "another", Event::kConfirmed});
  EXPECT_TRUE(breaks(run_.audit(), kOrdered, "persons:0 drove, though another had"));
  event(Event::kTakes).event = Event::kTakesFromOthers;
  EXPECT_EQ(run_.audit().broken_promises, 0);
}

TEST_F(Drivers, APersonWhoGainsByAnothersTakingItAway) {
  auto& all = run_.robot().takeovers;
  all.insert(all.end() - 1, {{3s, "first", Event::kTakes},
                             {3s, "first", Event::kConfirmed},
                             {3s, "second", Event::kTakesFromOthers}});
  EXPECT_TRUE(breaks(run_.audit(), kOrdered, "persons:0 drove, though first had"));
}

TEST_F(Drivers, AModelThatABystanderHandedBackTo) {
  event(Event::kHandsBack) = {5s, "another", Event::kTakesFromOthers};
  add({5100ms, "bystander", Event::kHandsBack});
  EXPECT_TRUE(breaks(run_.audit(), kOrdered, "a model drove"));
}

TEST_F(Drivers, APersonWhoNeverTookTheRobot) {
  run_.robot().takeovers.clear();
  EXPECT_TRUE(breaks(run_.audit(), kOrdered, "persons:0 drove with no takeover"));
}

TEST_F(Drivers, APersonWhoHadHandedItBack) {
  event(Event::kHandsBack).at = 4s;
  EXPECT_TRUE(breaks(run_.audit(), kOrdered, "persons:0 drove with no takeover"));
}

TEST_F(Drivers, APersonWhosePicturesAreOld) {
  rename_in_log([](log::Schedule& plan) { plan.set_captured_us(plan.captured_us() - 500'000); });
  EXPECT_TRUE(breaks(run_.audit(), kFresh, "persons:0 drove by a picture that was over 500 ms"));
}

TEST_F(Drivers, ALogThatNamesAnotherPerson) {
  rename_in_log([](log::Schedule& plan) { plan.set_person("another"); });
  EXPECT_TRUE(breaks(run_.audit(), kLogged, "any that another gave"));
}

TEST_F(Drivers, ALogThatNamesAServerToo) {
  rename_in_log([](log::Schedule& plan) { plan.set_server("pool:0"); });
  EXPECT_TRUE(breaks(run_.audit(), kLogged, "both a person and a model"));
}

TEST_F(Drivers, ACommandThatThePersonDidNotGive) {
  for (records::Command& command : run_.robot().commands) command.velocity.linear_um_s /= 2;
  EXPECT_TRUE(breaks(run_.audit(), kLogged, "any that persons:0 gave"));
}

}  // namespace
}  // namespace leash::audit
