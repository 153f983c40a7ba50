#include "ros/rules.h"

#include <gtest/gtest.h>

namespace leash::ros {
namespace {

using enum ChoiceTopic::Verdict;
using Release = Rules::Release;

constexpr PublisherId kNode{1, 1};
constexpr PublisherId kPerson{1, 2};
constexpr PublisherId kOther{1, 3};
constexpr std::int32_t kNone = guard::kNoSpeedLimit;

class RulesTest : public testing::Test {
 protected:
  RulesTest() { start({{false}}, ""); }

  void start(const Rules::Restraints& saved, const std::string& note) {
    rules = Rules(now, {"/stop"});
    EXPECT_TRUE(rules.inherit(saved, note));
    rules.listen(now);
  }
  void restart() {
    const Rules::Restraints saved = after(0s).restraints;
    start(saved, rules.note());
  }
  Rules::Verdict after(Duration span) {
    for (const Instant end = now + span; now < end; now += 100ms) {
      rules.review(now);
      rules.take_note(now);
    }
    return rules.review(now);
  }
  // A message that has just been sent.
  Origin live(PublisherId id) {
    after(100ms);
    return {.publisher = id, .delivery = QosLevel::kReliable, .written_ns = ++stamp_, .age = 0s};
  }
  static Origin replayed(const Origin& message, bool first = true) {
    return {message.publisher, QosLevel::kLatched, message.written_ns, first};
  }
  std::int32_t limit() { return after(0s).restraints.limit_um_s; }
  bool held() { return after(0s).restraints.held; }
  bool releases(PublisherId id, std::string_view what) {
    const Origin origin = live(id);
    return rules.on_release(now, origin, what).value_or(Release::kNothing) != Release::kNothing;
  }

  Instant now{1h};
  Rules rules{now, {}};

 private:
  std::int64_t stamp_ = 0;
};

TEST_F(RulesTest, TheRobotWaitsForOrdersAfterAStartAPauseOrNewReaders) {
  EXPECT_TRUE(after(4900ms).catching_up);
  EXPECT_FALSE(after(100ms).catching_up);
  EXPECT_EQ(after(0s).until, now + 1s);
  now += 1100ms;
  EXPECT_TRUE(after(4900ms).catching_up);
  EXPECT_FALSE(after(100ms).catching_up);
  rules.go_deaf(now);
  EXPECT_TRUE(after(1min).catching_up);
  rules.listen(now);
  EXPECT_FALSE(after(5s).catching_up);
}

TEST_F(RulesTest, AReplayedHistoryEndsInItsLastWordAndLiftsNothingOnTheWay) {
  after(5s);
  const std::array history{live(kNode), live(kNode)};
  rules.on_hold(now, history[0], false);
  rules.on_hold(now, history[1], true);
  for (const bool restarted : {false, true}) {
    if (restarted) restart();
    rules.on_hold(now, replayed(history[0]), false);
    EXPECT_TRUE(held());
    rules.on_hold(now, replayed(history[1], false), true);
    EXPECT_TRUE(held());
  }
  restart();
  rules.on_hold(now, replayed(live(kNode)), false);
  EXPECT_FALSE(held()) << "its own publisher lifted it while the bridge was down";
}

TEST_F(RulesTest, NoRepeatOrOldMessageLiftsAnothersLimit) {
  after(5s);
  const Origin old = live(kNode);
  rules.on_limit(now, old, kNone);
  rules.on_limit(now, live(kPerson), 100);
  restart();
  rules.on_limit(now, replayed(old), kNone);
  after(5s);
  EXPECT_FALSE(rules.on_limit(now, live(kNode), kNone));
  EXPECT_FALSE(rules.on_limit(now, replayed(live(kOther)), kNone));
  EXPECT_EQ(limit(), 100);
  EXPECT_TRUE(rules.on_limit(now, live(kNode), 300));
  EXPECT_EQ(limit(), 300);
}

TEST_F(RulesTest, OfOrdersThatAreFoundTogetherTheStrictestStands) {
  for (const bool first : {false, true}) {
    start({{false}}, "");
    rules.on_hold(now, live(kNode), first);
    rules.on_hold(now, live(kOther), !first);
    EXPECT_TRUE(after(5s).restraints.held);
    rules.on_hold(now, live(kPerson), false);
    EXPECT_FALSE(held());
  }
}

TEST_F(RulesTest, ANodeThatStartsWithTheBridgeLiftsItsOldSelfsHold) {
  after(5s);
  rules.on_hold(now, live(kNode), true);
  restart();
  ASSERT_TRUE(held());
  rules.on_hold(now, live(kOther), false);
  EXPECT_FALSE(held());
}

TEST_F(RulesTest, WhatWasSavedWithoutANoteStandsUntilAFreshOrder) {
  start({.stopped_by_hand = {true}, .limit_um_s = 100}, "");
  for (int i = 0; i < 100; ++i) {
    rules.on_limit(now, live(kNode), kNone);
    EXPECT_FALSE(releases(kNode, "stop"));
  }
  EXPECT_EQ(limit(), 100);
  EXPECT_EQ(after(0s).stops[0], StopTopic::State::kLatched);
  rules.on_limit(now, live(kPerson), kNone);
  EXPECT_TRUE(releases(kPerson, "stop"));
  EXPECT_EQ(limit(), kNone);
  EXPECT_EQ(after(0s).stops[0], StopTopic::State::kUnheard);
}

TEST_F(RulesTest, ADamagedNoteCountsAsAStopByHand) {
  const std::string whole = rules.note();
  for (const std::string& note : {whole.substr(0, 30), std::string("[]"), std::string(9, '\0')}) {
    rules = Rules(now, {"/stop"});
    EXPECT_FALSE(rules.inherit({.stopped_by_hand = {false}, .held = true}, note));
    EXPECT_EQ(after(0s).stops[0], StopTopic::State::kLatched);
    EXPECT_TRUE(held());
  }
}

TEST_F(RulesTest, APublisherGivesEachReleaseOnceUntilItSendsAnEmptyOne) {
  for (const char* what : {"stop", "fault", "without /stop"}) {
    after(5s);
    EXPECT_TRUE(releases(kNode, what));
    after(1min);
    EXPECT_FALSE(releases(kNode, what));
    restart();
    after(1min);
    EXPECT_FALSE(releases(kNode, what));
  }
  EXPECT_EQ(after(0s).stops[0], StopTopic::State::kUnheard);
  EXPECT_FALSE(releases(kNode, ""));
  EXPECT_TRUE(releases(kNode, "stop"));
}

TEST_F(RulesTest, AnInstructionIsARepeatOnlyOfItsOwnPublishersLast) {
  after(5s);
  EXPECT_EQ(rules.on_instruction(now, live(kPerson), ""), kObey);
  EXPECT_EQ(rules.on_instruction(now, live(kOther), ""), kObey);
  EXPECT_EQ(rules.on_instruction(now, live(kNode), "go"), kObey);
  EXPECT_EQ(rules.on_instruction(now, live(kNode), "go"), kRepeat);
  rules.on_replacement(now, false);
  EXPECT_EQ(rules.on_instruction(now, live(kNode), "go"), kRepeat);
  after(1min);
  EXPECT_EQ(rules.on_instruction(now, live(kNode), "go"), kPassedOver);
}

TEST_F(RulesTest, AParkThatIsSaidAgainParksAgain) {
  after(5s);
  EXPECT_EQ(rules.on_instruction(now, live(kPerson), ""), kObey);
  EXPECT_EQ(rules.on_instruction(now, live(kPerson), ""), kRepeat);
  rules.on_replacement(now, false);
  EXPECT_EQ(rules.on_instruction(now, live(kPerson), ""), kObey);
  restart();
  after(6s);
  EXPECT_EQ(rules.on_instruction(now, live(kPerson), ""), kObey);
}

TEST_F(RulesTest, ANodeThatNeverRepeatsMayGiveItsInstructionAnewButEndsNoParkSo) {
  after(5s);
  EXPECT_EQ(rules.on_instruction(now, live(kNode), "go"), kObey);
  for (const bool parks : {false, false, true}) {
    rules.on_replacement(now, parks);
    after(5s);
    EXPECT_EQ(rules.on_instruction(now, live(kNode), "go"), parks ? kPassedOver : kObey);
  }
}

TEST_F(RulesTest, AWordThatChangedWhileItsRepeatsWereLostLiftsNoLaterOrder) {
  after(5s);
  for (int i = 0; i < 20; ++i) {
    rules.on_limit(now, live(kNode), 300);
    rules.on_instruction(now, live(kNode), "go");
  }
  after(2s);
  rules.on_limit(now, live(kPerson), 100);
  rules.on_instruction(now, live(kPerson), "");
  for (int i = 0; i < 20; ++i) {
    rules.on_limit(now, live(kNode), kNone);
    EXPECT_NE(rules.on_instruction(now, live(kNode), "go on"), kObey);
  }
  EXPECT_EQ(limit(), 100);
  rules.on_limit(now, live(kNode), 400);
  EXPECT_EQ(limit(), 400);
  EXPECT_EQ(rules.on_instruction(now, live(kNode), "go back"), kObey);
}

TEST_F(RulesTest, AReleaseLiftsNothingThatBeganAfterItWasSent) {
  after(5s);
  const auto arrives = [&](PublisherId id, const char* what, std::optional<Duration> age) {
    Origin origin = live(id);
    origin.age = age;
    return rules.on_release(now, origin, what).has_value();
  };
  rules.on_stop(now, 0, live(kPerson), true);
  rules.on_fault(now);
  after(1s);
  for (const char* what : {"stop", "fault"}) {
    EXPECT_FALSE(arrives(kNode, what, 2s));
    EXPECT_FALSE(arrives(kOther, what, std::nullopt));
  }
  EXPECT_EQ(after(0s).stops[0], StopTopic::State::kLatched);
  // Its clock is wrong, but the best-effort copy shows that it is fresh.
  Origin origin = live({2, 1});
  origin.age.reset();
  EXPECT_FALSE(rules.on_release(now, origin, "stop"));
  origin.delivery = QosLevel::kBestEffort;
  origin.age = 0s;
  EXPECT_EQ(rules.on_release(now, origin, "stop"), Release::kDone);
}

TEST_F(RulesTest, ALimitsOwnPublisherLiftsItAfterACrashThatLostItsLastWords) {
  after(5s);
  std::string note;
  for (int i = 0; i < 20; ++i) {
    const Origin origin{kNode, QosLevel::kReliable, i, false, 0s};
    rules.on_limit(now, origin, i == 19 ? 100 : i % 2 == 0 ? 300 : kNone);
    note = rules.take_note(now).value_or(note);
  }
  start(rules.review(now).restraints, note);
  ASSERT_EQ(after(6s).restraints.limit_um_s, 100);
  rules.on_limit(now, {kNode, QosLevel::kReliable, 20, true, 0s}, kNone);
  EXPECT_EQ(limit(), kNone);
}

TEST_F(RulesTest, AParkInAnOldHistoryClearsNoWayForTheRest) {
  const std::array history{live(kNode), live(kNode)};
  EXPECT_EQ(rules.on_instruction(now, live(kPerson), ""), kObey);
  rules.on_instruction(now, replayed(history[0]), "");
  EXPECT_EQ(rules.on_instruction(now, replayed(history[1], false), "go"), kPassedOver);
}

TEST_F(RulesTest, AParkThatMayBeOldHistoryHoldsTheRobotUntilThatIsKnown) {
  rules.on_instruction(now, {kNode, QosLevel::kLatched, 100}, "go");
  restart();
  rules.on_instruction(now, {kNode, QosLevel::kLatched, 70, true}, "");
  EXPECT_TRUE(after(6s).may_be_parked);
  EXPECT_TRUE(after(0s).in_doubt);
  rules.on_instruction(now, {kNode, QosLevel::kLatched, 100}, "go");
  EXPECT_FALSE(after(0s).may_be_parked || after(0s).in_doubt);
}

TEST_F(RulesTest, ALateTrueWhoseFalseWasLostOnTheSameWayDoesNotHoldForGood) {
  after(5s);
  rules.on_hold(now, {kNode, QosLevel::kLatched, 2}, false);
  rules.on_hold(now, {kNode, QosLevel::kBestEffort, 1}, true);
  EXPECT_TRUE(held());
  EXPECT_FALSE(after(5s).restraints.held);
}

TEST_F(RulesTest, ALatchedInstructionResumesAfterARestartUnlessAnotherFollowedIt) {
  const Origin latched = live(kNode);
  EXPECT_EQ(rules.on_instruction(now, replayed(latched), "go"), kObey);
  EXPECT_EQ(rules.on_instruction(now, replayed(latched), "go"), kRepeat);
  restart();
  EXPECT_EQ(rules.on_instruction(now, replayed(latched), "go"), kObey);
  EXPECT_EQ(rules.on_instruction(now, live(kPerson), ""), kObey);
  EXPECT_EQ(rules.on_instruction(now, replayed(live(kOther)), "go on"), kPassedOver);
  restart();
  EXPECT_EQ(rules.on_instruction(now, replayed(latched), "go"), kRepeat);
}

TEST_F(RulesTest, ALatchedInstructionStaysOldAfterItsPublisherIsForgotten) {
  after(5s);
  const Origin latched = live(kNode);
  rules.on_instruction(now, latched, "go");
  for (std::uint64_t i = 0; i < 300; ++i) {
    ASSERT_EQ(rules.on_instruction(now, live({2, i}), "go on"), kObey);
  }
  restart();
  EXPECT_EQ(rules.on_instruction(now, replayed(latched), "go"), kPassedOver);
  EXPECT_EQ(rules.on_instruction(now, replayed(live(kOther)), "go back"), kObey);
}

TEST_F(RulesTest, APinThatWasRolledBackStaysSo) {
  after(5s);
  const Origin latched = live(kNode);
  EXPECT_EQ(rules.on_pin(now, latched, "v2"), "v2");
  EXPECT_EQ(rules.on_pin(now, live(kPerson), "v1"), "v1");
  EXPECT_EQ(rules.on_pin(now, replayed(latched), "v2"), std::nullopt);
  restart();
  EXPECT_EQ(rules.on_pin(now, replayed(latched), "v2"), "v1");
}

TEST_F(RulesTest, APublisherWhoseClockStepsBackIsStillHeard) {
  after(5s);
  const auto say = [&](std::int64_t stamp, bool hold, bool first = false) {
    after(2s);
    for (const QosLevel by : {QosLevel::kLatched, QosLevel::kBestEffort}) {
      rules.on_hold(now, {kNode, by, stamp, first}, hold);
    }
    return held();
  };
  EXPECT_FALSE(say(100, false));
  EXPECT_TRUE(say(70, true));
  EXPECT_FALSE(say(71, false));
  restart();
  EXPECT_TRUE(say(50, true, true));
  EXPECT_FALSE(say(51, false));
}

TEST_F(RulesTest, ALimitThatKeepsChangingIsSeldomNoted) {
  after(5s);
  int notes = 0;
  for (int i = 0; i < 600; ++i) {
    now += 100ms;
    rules.on_limit(now, {kNode, QosLevel::kBestEffort, i}, 100 + i);
    notes += rules.take_note(now) ? 1 : 0;
  }
  EXPECT_GT(notes, 10);
  EXPECT_LT(notes, 25);
}

}  // namespace
}  // namespace leash::ros
