#include "ros/rules_fixture.h"

namespace leash::ros {
namespace {

TEST_F(RulesTest, TheRobotWaitsForOrdersAfterAStartAPauseOrNewReaders) {
  EXPECT_TRUE(after(9900ms).catching_up);
  EXPECT_FALSE(after(100ms).catching_up);
  EXPECT_EQ(after(0s).until, now + 1s);
  now += 1100ms;
  EXPECT_TRUE(after(9900ms).catching_up);
  EXPECT_FALSE(after(100ms).catching_up);
  rules.go_deaf(now);
  EXPECT_TRUE(after(1min).catching_up);
  rules.listen(now);
  EXPECT_FALSE(after(10s).catching_up);
}

TEST_F(RulesTest, AReplayedHistoryEndsInItsLastWordAndLiftsNothingOnTheWay) {
  after(10s);
  const std::array history{live(kNode), live(kNode)};
  rules.on_hold(now, history[0], false);
  rules.on_hold(now, history[1], true);
  for (const bool restarted : {false, true}) {
    if (restarted) restart();
    rules.on_hold(now, replayed(history[0]), false);
    EXPECT_TRUE(held());
    rules.on_hold(now, replayed(history[1]), true);
    EXPECT_TRUE(held());
  }
  restart();
  rules.on_hold(now, replayed(live(kNode)), false);
  EXPECT_FALSE(held()) << "its own publisher lifted it while the bridge was down";
}

TEST_F(RulesTest, NoRepeatOrOldMessageLiftsAnothersLimit) {
  after(10s);
  const Origin old = live(kNode);
  rules.on_limit(now, old, kNone);
  rules.on_limit(now, live(kPerson), 100);
  restart();
  rules.on_limit(now, replayed(old), kNone);
  after(10s);
  EXPECT_FALSE(rules.on_limit(now, live(kNode), kNone));
  EXPECT_FALSE(rules.on_limit(now, undated(live(kOther)), kNone));
  EXPECT_EQ(limit(), 100);
  EXPECT_TRUE(rules.on_limit(now, live(kNode), 300));
  EXPECT_EQ(limit(), 300);
}

TEST_F(RulesTest, OfOrdersThatAreFoundTogetherTheStrictestStands) {
  for (const bool first : {false, true}) {
    start({{false}}, "");
    rules.on_hold(now, live(kNode), first);
    rules.on_hold(now, live(kOther), !first);
    EXPECT_TRUE(after(10s).restraints.held);
    rules.on_hold(now, live({2, first ? 1U : 2U}), false);
    EXPECT_FALSE(held());
  }
}

TEST_F(RulesTest, ANodeThatStartsWithTheBridgeLiftsItsOldSelfsHold) {
  after(10s);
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
  EXPECT_TRUE(after(0s).awaits_release);
  rules.on_limit(now, live(kPerson), kNone);
  EXPECT_TRUE(releases(kPerson, "stop"));
  EXPECT_EQ(limit(), kNone);
  EXPECT_EQ(after(0s).stops[0], StopTopic::State::kUnheard);
}

TEST_F(RulesTest, ADamagedNoteCountsAsAStopByHand) {
  const std::string whole = rules.note();
  nlohmann::json huge = nlohmann::json::parse(whole);
  huge["wall_lead_us"] = 1e30;
  for (const std::string& note :
       {whole.substr(0, 30), std::string("[]"), std::string(9, '\0'), huge.dump()}) {
    boot({.held = true});
    EXPECT_FALSE(rules.inherit({false}, note));
    EXPECT_TRUE(after(0s).awaits_release);
    EXPECT_TRUE(held());
  }
}

TEST_F(RulesTest, APublisherGivesEachReleaseOnceUntilItSendsAnEmptyOne) {
  for (const char* what : {"stop", "fault", "without /stop"}) {
    after(10s);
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

TEST_F(RulesTest, ATrueFromAnUnknownPublisherIsAStopByHandUntilItsTopicIsKnown) {
  after(10s);
  ASSERT_TRUE(releases(kPerson, "without /stop"));
  rules.on_restraint(now, kNode, 1, false);
  EXPECT_TRUE(after(0s).awaits_release);
  rules.on_known(now, kNode, 1);
  EXPECT_FALSE(after(0s).restraints.stopped_by_hand[0]);
  EXPECT_FALSE(after(400ms).free);
  rules.on_restraint(now, kNode, 1, false);
  EXPECT_TRUE(after(100ms).free);

  const Origin delayed = live(kOther);
  after(1s);
  rules.on_restraint(now, kDispatcher, 1, false);
  EXPECT_FALSE(rules.on_release(now, delayed, "stop"));
  EXPECT_TRUE(releases(kPerson, "stop"));
  EXPECT_TRUE(after(0s).free);
  rules.on_restraint(now, kDispatcher, 1, false);
  restart();
  EXPECT_TRUE(after(1min).awaits_release);
}

TEST_F(RulesTest, ARestraintThatDdsDropsIsAStopByHandThoughItsPublisherIsKnown) {
  after(10s);
  ASSERT_TRUE(releases(kPerson, "without /stop"));
  rules.on_restraint(now, kNode, 1, true);
  EXPECT_TRUE(after(500ms).awaits_release) << "as it is found";
  rules.on_known(now, kNode, 1);
  EXPECT_TRUE(after(500ms).free);

  rules.on_hold(now, live(kNode), false);
  rules.on_restraint(now, kNode, 2, false);
  rules.on_known(now, kNode, 1);
  EXPECT_TRUE(after(500ms).awaits_release) << "as it leaves";
  after(1s);
  EXPECT_TRUE(releases(kPerson, "stop"));
  EXPECT_TRUE(after(1s).free);
}

TEST_F(RulesTest, RestraintsThatAreHeardALittleLateStopNothingAndRefuseNoRelease) {
  after(10s);
  ASSERT_TRUE(releases(kPerson, "without /stop"));
  const Origin release = live(kOther);
  for (std::uint64_t number = 1; number < 10; ++number) {
    rules.on_restraint(now, kNode, number, true);
    rules.on_known(now, kNode, number - 1);
    ASSERT_TRUE(after(200ms).free);
  }
  EXPECT_TRUE(rules.on_release(now, release, "stop"));
  rules.on_known(now, kNode, 10);
  rules.on_restraint(now, kNode, 9, false);
  EXPECT_TRUE(after(0s).free);
  EXPECT_TRUE(after(1s).free);
}

TEST_F(RulesTest, APublisherThatWasHeardIsNoStrangerAfterARestart) {
  rules.on_hold(now, live(kNode), true);
  rules.on_limit(now, live(kPerson), 100);
  rules.on_instruction(now, live(kOther), "");
  releases(kDispatcher, "");
  restart();
  for (const PublisherId id : {kNode, kPerson, kOther, kDispatcher})
    rules.on_restraint(now, id, 1, false);
  EXPECT_FALSE(after(1min).restraints.stopped_by_hand[0]);
}

TEST_F(RulesTest, ANewRestraintOfAPublisherFromBeforeARestartMustBeHeardOnceNodesAreFound) {
  rules.on_hold(now, live(kNode), false);
  rules.on_limit(now, live(kOther), 100);
  restart();
  rules.on_restraint(now, kOther, 2, false);
  EXPECT_FALSE(after(9500ms).restraints.stopped_by_hand[0]);
  EXPECT_TRUE(after(500ms).restraints.stopped_by_hand[0]) << "before the robot is let go";
  rules.on_known(now, kOther, 3);
  EXPECT_FALSE(after(1min).restraints.stopped_by_hand[0]);
  rules.on_restraint(now, kNode, 2, false);
  EXPECT_TRUE(after(500ms).restraints.stopped_by_hand[0]);
}

TEST_F(RulesTest, NoButtonLiftsADroppedRestraintAfterARestart) {
  after(11s);
  rules.on_stop(now, 0, live(kNode), true);
  after(1s);
  rules.on_restraint(now, kOther, 1, false);
  restart();
  rules.on_stop(now, 0, live(kNode), false);
  EXPECT_TRUE(after(11s).restraints.stopped_by_hand[0]);
  EXPECT_TRUE(releases(kPerson, "stop"));
  EXPECT_FALSE(after(0s).restraints.stopped_by_hand[0]);
}

TEST_F(RulesTest, AnInstructionIsARepeatOnlyOfItsOwnPublishersLast) {
  after(10s);
  EXPECT_EQ(rules.on_instruction(now, live(kPerson), ""), kObey);
  EXPECT_EQ(rules.on_instruction(now, live(kOther), ""), kObey);
  EXPECT_EQ(rules.on_instruction(now, live(kNode), "go"), kObey);
  EXPECT_EQ(rules.on_instruction(now, live(kNode), "go"), kRepeat);
  ASSERT_TRUE(replaces(live(kDispatcher)));
  EXPECT_EQ(rules.on_instruction(now, live(kNode), "go"), kRepeat);
  after(1min);
  EXPECT_EQ(rules.on_instruction(now, live(kNode), "go"), kPassedOver);
}

TEST_F(RulesTest, AParkThatIsSaidAgainParksAgain) {
  after(10s);
  EXPECT_EQ(rules.on_instruction(now, live(kPerson), ""), kObey);
  EXPECT_EQ(rules.on_instruction(now, live(kPerson), ""), kRepeat);
  ASSERT_TRUE(replaces(live(kDispatcher)));
  EXPECT_EQ(rules.on_instruction(now, live(kPerson), ""), kObey);
  restart();
  after(11s);
  EXPECT_EQ(rules.on_instruction(now, live(kPerson), ""), kObey);
}

TEST_F(RulesTest, ANodeThatNeverRepeatsMayGiveItsInstructionAnewButEndsNoParkSo) {
  after(10s);
  EXPECT_EQ(rules.on_instruction(now, live(kNode), "go"), kObey);
  for (const bool parks : {false, false, true}) {
    ASSERT_TRUE(replaces(live(kDispatcher), parks));
    after(5s);
    EXPECT_EQ(rules.on_instruction(now, live(kNode), "go"), parks ? kPassedOver : kObey);
  }
}

TEST_F(RulesTest, AWordThatChangedWhileItsRepeatsWereLostLiftsNoLaterOrder) {
  after(10s);
  for (int i = 0; i < 20; ++i) {
    rules.on_limit(now, live(kNode), 300);
    rules.on_instruction(now, live(kOther), "go");
  }
  for (int lost = 0; lost < 20; ++lost) live(lost % 2 == 0 ? kNode : kOther);
  rules.on_limit(now, live(kPerson), 100);
  rules.on_instruction(now, live(kPerson), "");
  for (int i = 0; i < 20; ++i) {
    rules.on_limit(now, live(kNode), kNone);
    EXPECT_NE(rules.on_instruction(now, live(kOther), "go on"), kObey);
  }
  EXPECT_EQ(limit(), 100);
  rules.on_limit(now, live(kNode), 400);
  EXPECT_EQ(limit(), 400);
  EXPECT_EQ(rules.on_instruction(now, live(kOther), "go back"), kObey);
}

TEST_F(RulesTest, AReleaseLiftsNothingThatBeganAfterItWasSent) {
  after(10s);
  const auto arrives = [&](PublisherId id, const char* what, std::optional<Duration> age) {
    Origin origin = live(id);
    origin.sent = age ? now - *age : kLongAgo;
    return rules.on_release(now, origin, what).has_value();
  };
  rules.on_stop(now, 0, live(kPerson), true);
  fault();
  after(1s);
  for (const char* what : {"stop", "fault"}) {
    EXPECT_FALSE(arrives(kNode, what, 2s));
    EXPECT_FALSE(arrives(kOther, what, std::nullopt));
  }
  EXPECT_TRUE(after(0s).awaits_release);
  // Its clock is wrong, but the best-effort copy shows that it is fresh.
  Origin origin = live({2, 1});
  origin.sent = kLongAgo;
  EXPECT_FALSE(rules.on_release(now, origin, "stop"));
  origin = by(QosLevel::kBestEffort, origin);
  origin.sent = now;
  EXPECT_EQ(rules.on_release(now, origin, "stop"), Release::kDone);
}

TEST_F(RulesTest, ALimitsOwnPublisherLiftsItAfterACrashThatLostItsLastWords) {
  after(10s);
  std::string note;
  for (int i = 0; i < 20; ++i) {
    const Origin origin{kNode, QosLevel::kReliable, i + 1U, now};
    rules.on_limit(now, origin, i == 19 ? 100 : i % 2 == 0 ? 300 : kNone);
    note = rules.take_note(now).value_or(note);
  }
  start(after(0s).restraints, note);
  ASSERT_EQ(after(11s).restraints.limit_um_s, 100);
  rules.on_limit(now, {kNode, QosLevel::kReliable, 21, now}, kNone);
  EXPECT_EQ(limit(), kNone);
}

TEST_F(RulesTest, AParkInAnOldHistoryClearsNoWayForTheRest) {
  const std::array history{live(kNode), live(kNode)};
  EXPECT_EQ(rules.on_instruction(now, live(kPerson), ""), kObey);
  rules.on_instruction(now, replayed(history[0]), "");
  EXPECT_EQ(rules.on_instruction(now, replayed(history[1]), "go"), kPassedOver);
}

TEST_F(RulesTest, AnOrderThatWasLatchedAfterAStepBackIsObeyedAfterARestart) {
  const Origin before{.publisher = kNode, .number = 1, .written_ns = 100};
  const Origin since{.publisher = kNode, .number = 2, .written_ns = 70};
  rules.on_instruction(now, replayed(before), "go");
  rules.on_hold(now, replayed(before), true);
  restart();
  EXPECT_EQ(rules.on_instruction(now, replayed(since), ""), kObey);
  EXPECT_EQ(rules.on_instruction(now, replayed(before), "go"), kRepeat);
  rules.on_hold(now, replayed(since), false);
  EXPECT_FALSE(held());
}

TEST_F(RulesTest, ALateTrueWhoseFalseWasLostOnTheSameWayDoesNotHoldForGood) {
  after(10s);
  rules.on_hold(now, {kNode, QosLevel::kLatched, 2}, false);
  rules.on_hold(now, {kNode, QosLevel::kBestEffort, 1}, true);
  EXPECT_FALSE(after(10s).restraints.held);
}

TEST_F(RulesTest, AnOrderCountsOnceTheMessageBeforeItHasCome) {
  after(10s);
  rules.on_hold(now, live(kNode), false);
  rules.on_hold(now, live(kPerson), true);
  ASSERT_TRUE(releases(kOther, "stop"));
  rules.on_stop(now, 0, live(kPerson), true);
  const std::array holds{live(kNode), live(kNode)};
  const std::array button{live(kOther), live(kOther)};
  rules.on_hold(now, by(QosLevel::kBestEffort, holds[1]), false);
  EXPECT_TRUE(held());
  rules.on_hold(now, holds[0], true);
  rules.on_hold(now, holds[1], false);
  EXPECT_FALSE(held());
  EXPECT_EQ(rules.on_release(now, by(QosLevel::kBestEffort, button[1]), "stop"), Release::kNothing);
  EXPECT_EQ(rules.on_release(now, button[0], ""), Release::kNothing);
  EXPECT_EQ(rules.on_release(now, button[1], "stop"), Release::kDone);
}

TEST_F(RulesTest, ARepeatWhoseStartWasLostLiftsOnlyWhatIsOlderThanItsPublisher) {
  for (const bool restarts : {false, true}) {
    const PublisherId early{3, restarts ? 1U : 2U};
    const PublisherId late{4, early[1]};
    after(10s);
    live(early);
    rules.on_stop(now, 0, live({5, early[1]}), true);
    rules.on_hold(now, live({5, early[1]}), true);
    if (restarts) restart();
    after(12s);
    for (int i = 0; i < 3; ++i) {
      EXPECT_FALSE(releases(early, "stop"));
      rules.on_hold(now, live(early), false);
    }
    EXPECT_TRUE(held());
    live(late);
    EXPECT_TRUE(releases(late, "stop"));
    rules.on_hold(now, live(late), false);
    EXPECT_FALSE(held());
  }
}

TEST_F(RulesTest, WhatWasSaidInAnOutageUndoesNothingLaterThatARestartHasKept) {
  after(10s);
  for (int i = 0; i < 20; ++i) rules.on_hold(now, live(kNode), true);
  live(kNode);
  const Origin instruction = live(kOther);
  const Origin task = live(kDispatcher);
  rules.on_hold(now, live(kPerson), true);
  rules.on_instruction(now, live(kPerson), "");
  restart();
  after(12s);
  rules.on_hold(now, live(kNode), false);
  EXPECT_TRUE(held());
  EXPECT_EQ(rules.on_instruction(now, replayed(instruction), "go"), kPassedOver);
  EXPECT_FALSE(replaces(task));
  const Origin later = live(kOther);
  after(1min);
  restart();
  EXPECT_EQ(rules.on_instruction(now, replayed(later), "go on"), kObey);
}

TEST_F(RulesTest, ATaskReplacesNothingThatCameAfterItWasSent) {
  after(10s);
  for (const char* text : {"", "go"}) {
    const std::array delayed{live(kDispatcher), live(kDispatcher), live(kDispatcher)};
    ASSERT_EQ(rules.on_instruction(now, live(kPerson), text), kObey);
    EXPECT_FALSE(replaces(delayed[0]));
    EXPECT_TRUE(replaces(delayed[1], true));
    EXPECT_FALSE(replaces(delayed[2]));
    EXPECT_TRUE(replaces(live(kDispatcher)));
  }
}

TEST_F(RulesTest, TheTasksThatFollowALossMayAllBeRepeats) {
  after(10s);
  ASSERT_TRUE(replaces(live(kDispatcher)));
  live(kDispatcher);
  rules.on_instruction(now, live(kPerson), "");
  for (int i = 0; i < 10; ++i) EXPECT_FALSE(replaces(live(kDispatcher)));
  after(3s);
  EXPECT_TRUE(replaces(live(kDispatcher)));
}

TEST_F(RulesTest, ARouteThatIsRepeatedEndsNoParkAfterARestart) {
  after(10s);
  const auto repeats = [&] {
    const bool fresh = rules.on_task(now, live(kDispatcher), 17, {});
    rules.on_task(now, live(kDispatcher), std::nullopt, {});
    return fresh;
  };
  ASSERT_TRUE(repeats());
  rules.on_instruction(now, live(kPerson), "");
  rules.on_task(now, live(kDispatcher), std::nullopt, {});
  restart();
  for (int i = 0; i < 50; ++i) EXPECT_FALSE(repeats());
  EXPECT_TRUE(replaces(live(kDispatcher)));
  EXPECT_FALSE(repeats());
}

TEST_F(RulesTest, AnUrgentTaskIsAnOrderButReplacesNoInstruction) {
  after(10s);
  const auto interrupts = [&] {
    const Origin task = live(kOther);
    ASSERT_TRUE(rules.on_task(now, task, task.number, {}));
    rules.on_effect(now, task, ChoiceTopic::Effect::kAdds);
  };
  const Origin latched = live(kNode);
  rules.on_instruction(now, latched, "go");
  const Origin delayed = live(kDispatcher);
  interrupts();
  EXPECT_FALSE(replaces(delayed));
  restart();
  EXPECT_EQ(rules.on_instruction(now, replayed(latched), "go"), kObey);
  rules.on_instruction(now, live(kPerson), "");
  interrupts();
  EXPECT_EQ(rules.on_instruction(now, live(kPerson), ""), kObey);
}

TEST_F(RulesTest, ADelayedTaskReplacesNoneThatOnlySeemsOlder) {
  after(10s);
  const Origin delayed = live(kDispatcher);
  Origin from_a_slow_clock = live(kOther);
  from_a_slow_clock.sent -= 1min;
  ASSERT_TRUE(replaces(from_a_slow_clock));
  EXPECT_FALSE(replaces(delayed));
}

TEST_F(RulesTest, ATaskMayFollowItsOwnNodesParkAtOnce) {
  after(10s);
  const PublisherId beside{kNode[0], kNode[1] | std::uint64_t{1} << 32};
  ASSERT_EQ(node_of(beside), node_of(kNode));
  const Origin park = live(kNode);
  const Origin task = live(beside);
  after(100ms);
  rules.on_instruction(now, park, "");
  EXPECT_TRUE(replaces(task));

  const Origin delayed = live(beside);
  Origin after_a_step_back = live(kNode);
  after_a_step_back.written_ns = 0;
  rules.on_instruction(now, after_a_step_back, "");
  EXPECT_FALSE(replaces(delayed));
}

TEST_F(RulesTest, AnInstructionThatIsGivenAnewReplacesNothingLater) {
  after(10s);
  rules.on_instruction(now, live(kNode), "go");
  after(10s);
  const Origin delayed = live(kNode);
  ASSERT_TRUE(replaces(live(kDispatcher)));
  EXPECT_EQ(rules.on_instruction(now, delayed, "go"), kPassedOver);
}

TEST_F(RulesTest, OfInstructionsThatAreFoundTogetherTheLaterStands) {
  live(kNode);
  const Origin earlier = live(kOther);
  const Origin later = live(kNode);
  after(1min);
  start({{false}}, "");
  EXPECT_EQ(rules.on_instruction(now, replayed(earlier), "go"), kObey);
  EXPECT_EQ(rules.on_instruction(now, replayed(later), "go on"), kObey);
  start({{false}}, "");
  EXPECT_EQ(rules.on_instruction(now, replayed(later), "go on"), kObey);
  EXPECT_EQ(rules.on_instruction(now, replayed(earlier), "go"), kPassedOver);
  start({{false}}, "");
  EXPECT_EQ(rules.on_instruction(now, undated(earlier), "go"), kObey);
  EXPECT_EQ(rules.on_instruction(now, undated(later), "go on"), kObey);
}

TEST_F(RulesTest, NoSettingOfTheWallClockMakesWhatWasSavedSeemOlder) {
  after(10s);
  rules.on_hold(now, live(kPerson), true);
  const Instant held_at = now;
  rules.set_wall_lead(1000h);
  const std::string note = rules.take_note(now).value();
  const auto stands_until = [&](Instant start, const char* kernel, Duration lead,
                                Instant expected) {
    now = start;
    boot({.held = true}, "[]", kernel);
    rules.set_wall_lead(lead);
    ASSERT_TRUE(rules.inherit({false}, note));
    rules.on_hold(now, {kNode, QosLevel::kReliable, 1, expected - 1s}, false);
    EXPECT_TRUE(held());
    rules.on_hold(now, {kOther, QosLevel::kReliable, 1, expected + 1s}, false);
    EXPECT_FALSE(held());
  };
  stands_until(held_at + 1min, "", 1000h, held_at);
  stands_until(held_at + 1min, "", 1001h, held_at);
  stands_until(held_at + 1min, "", 1000h - 10s, held_at + 10s);
  stands_until(Instant(10s), "another", 2000h, Instant(0s));
}

TEST_F(RulesTest, NeitherOfTwoAlternatingReleasesOutdatesWhatFollowedALostOne) {
  after(10s);
  live(kNode);
  live(kNode);
  rules.on_stop(now, 0, live(kPerson), true);
  releases(kNode, "fault");
  EXPECT_FALSE(releases(kNode, "stop"));
  EXPECT_FALSE(releases(kNode, ""));
  EXPECT_TRUE(releases(kNode, "stop"));
}

TEST_F(RulesTest, AReleaseFromBeforeNewReadersLiftsNoStopWhoseCommandStillRan) {
  after(10s);
  rules.on_presence(now, 0, kPerson, true);
  rules.on_stop(now, 0, live(kPerson), true);
  const Origin delayed = live(kNode);
  after(2s);
  rules.go_deaf(now);
  rules.forget_publishers();
  rules.listen(now);
  after(11s);
  EXPECT_FALSE(rules.on_release(now, delayed, "stop"));
  EXPECT_TRUE(releases(kOther, "stop"));
}

TEST_F(RulesTest, NoStepBackMakesAReleaseThatRepeatsYounger) {
  after(10s);
  for (const PublisherId id : {kNode, kOther}) {
    const bool start_was_lost = id == kOther;
    if (start_was_lost) live(id);
    Origin first = live(id);
    first.born = kLongAgo;
    rules.on_stop(now, 0, live({2, id[1]}), true);
    after(0s);
    EXPECT_FALSE(rules.on_release(now, first, "stop"));
    after(2s);
    rules.on_stop(now, 0, live({3, id[1]}), true);
    Origin repeat = by(QosLevel::kBestEffort, live(id));
    repeat.born = start_was_lost ? now : first.sent;
    if (!start_was_lost) repeat.written_ns = first.written_ns + 1;
    EXPECT_NE(rules.on_release(now, repeat, "stop"), Release::kDone);
  }
}

TEST_F(RulesTest, NoStepBackInAnOutageMakesAWordThatWasSentAgainYounger) {
  for (const PublisherId id : {kNode, kOther}) {
    after(10s);
    const bool spoke_before = id == kNode;
    if (spoke_before) rules.on_hold(now, live(id), true);
    Origin resent = undated(live(id));
    rules.on_hold(now, live({2, id[1]}), true);
    after(10s);
    rules.on_hold(now, resent, false);
    Origin repeat = by(QosLevel::kBestEffort, live(id));
    repeat.written_ns -= 5s / 1ns;
    if (!spoke_before) repeat.born = kLongAgo;
    rules.on_hold(now, repeat, false);
    EXPECT_TRUE(held());
    rules.on_hold(now, live({3, id[1]}), false);
  }
}

TEST_F(RulesTest, AnInstructionThatWasPassedOverReplacesNoneThatFollowsIt) {
  after(10s);
  Origin old = undated(live(kNode));
  old.written_ns += 1min / 1ns;
  rules.on_instruction(now, live(kPerson), "second");
  after(1s);
  ASSERT_EQ(rules.on_instruction(now, old, "old"), kPassedOver);
  rules.on_instruction(now, live(kPerson), "third");
  EXPECT_NE(rules.on_instruction(now, old, "old"), kObey);
}

TEST_F(RulesTest, AnOrderCountsOnceItsOwnStartHasCome) {
  after(10s);
  rules.on_hold(now, live(kNode), true);
  rules.on_hold(now, live(kPerson), true);
  const std::array lifts{live(kNode), live(kNode)};
  rules.on_hold(now, by(QosLevel::kBestEffort, lifts[1]), false);
  EXPECT_TRUE(held());
  for (const Origin& lift : lifts) rules.on_hold(now, lift, false);
  EXPECT_FALSE(held());
}

TEST_F(RulesTest, AnOldHistoryLiftsNobodyElsesHold) {
  after(10s);
  rules.on_hold(now, live(kPerson), true);
  const Origin old = live(kNode);
  after(6s);
  rules.on_hold(now, replayed(old), false);
  EXPECT_TRUE(held());
}

TEST_F(RulesTest, AHoldThatWasSavedBeforeAllWereHeardStandsAgainstAllUntilTheRestart) {
  rules.on_hold(now, live(kPerson), true);
  const Origin unheard = live(kNode);
  restart();
  rules.on_hold(now, replayed(unheard), false);
  EXPECT_TRUE(held());
}

TEST_F(RulesTest, ANoteIsDueWhenARepeatBindsAgainOrTheWallClockSteps) {
  after(10s);
  rules.on_limit(now, live(kNode), 100);
  for (int i = 0; i < 20; ++i) rules.on_limit(now, live(kOther), 200 + i);
  const Origin repeat = live(kNode);
  ASSERT_FALSE(rules.take_note(now));
  rules.on_limit(now, repeat, 100);
  EXPECT_TRUE(rules.take_note(now));
  rules.set_wall_lead(1min);
  EXPECT_TRUE(rules.take_note(now));
}

TEST_F(RulesTest, AnInstructionIsNotGivenAnewAfterALoss) {
  after(10s);
  rules.on_instruction(now, live(kNode), "go");
  live(kNode);
  ASSERT_TRUE(replaces(live(kDispatcher)));
  after(10s);
  EXPECT_EQ(rules.on_instruction(now, live(kNode), "go"), kPassedOver);
}

TEST_F(RulesTest, AParkStandsThoughItsPublishersNextWordIsPassedOver) {
  after(10s);
  const std::array delayed{live(kNode), live(kNode)};
  const Origin latched = live(kOther);
  ASSERT_EQ(rules.on_instruction(now, latched, "go on"), kObey);
  ASSERT_EQ(rules.on_instruction(now, delayed[0], ""), kObey);
  ASSERT_EQ(rules.on_instruction(now, delayed[1], "go"), kPassedOver);
  restart();
  EXPECT_EQ(rules.on_instruction(now, replayed(latched), "go on"), kPassedOver);
}

TEST_F(RulesTest, ASecondLossDoesNotEndTheDoubtOfTheFirst) {
  after(10s);
  ASSERT_TRUE(replaces(live(kDispatcher)));
  live(kDispatcher);
  rules.on_instruction(now, live(kPerson), "");
  const Origin question = live(kDispatcher);
  rules.on_task(now, question, std::nullopt, {});
  live(kDispatcher);
  EXPECT_FALSE(replaces(live(kDispatcher)));
}

TEST_F(RulesTest, NeitherADelayedReleaseNorALateEmptyMessageRenewsAnother) {
  after(10s);
  const Origin empty = live(kNode);
  ASSERT_TRUE(releases(kNode, "stop"));
  EXPECT_EQ(rules.on_release(now, empty, ""), Release::kNothing);
  EXPECT_FALSE(releases(kNode, "stop"));

  ASSERT_TRUE(releases(kOther, "stop"));
  const Origin delayed = live(kOther);
  rules.on_stop(now, 0, live(kPerson), true);
  after(1s);
  fault();
  EXPECT_FALSE(rules.on_release(now, delayed, "fault"));
  EXPECT_FALSE(releases(kOther, "stop"));
}

TEST_F(RulesTest, ALateCopyOfAStopThatWasReleasedStopsNothing) {
  after(10s);
  const Origin stop = live(kPerson);
  rules.on_presence(now, 0, kPerson, true);
  rules.on_stop(now, 0, stop, true);
  rules.on_presence(now, 0, kPerson, false);
  ASSERT_TRUE(releases(kOther, "stop"));
  rules.on_stop(now, 0, replayed(stop), true);
  EXPECT_FALSE(after(0s).restraints.stopped_by_hand[0]);
}

TEST_F(RulesTest, AMessageThatIsRefusedIsNotTakenForLost) {
  after(10s);
  const std::array typos{live(kNode), live(kOther)};
  rules.on_pin(now, live(kPerson), "v1");
  rules.on_stop(now, 0, live(kPerson), true);
  rules.on_refused_pin(now, typos[0], "typo");
  EXPECT_FALSE(rules.on_release(now, typos[1], "typo"));
  EXPECT_EQ(rules.on_pin(now, live(kNode), "v0").pin, "v0");
  EXPECT_TRUE(releases(kOther, "stop"));
  EXPECT_TRUE(rules.on_pin(now, undated(live(kDispatcher)), "v2").passed_over);
}

TEST_F(RulesTest, ATaskThatMayBeSentAgainEndsNoParkOfItsOwnPublisher) {
  after(10s);
  live(kDispatcher);
  ASSERT_TRUE(replaces(live(kDispatcher), true));
  EXPECT_FALSE(replaces(live(kDispatcher)));
  after(3s);
  EXPECT_TRUE(replaces(live(kDispatcher)));
}

TEST_F(RulesTest, ATaskThatWasDroppedDoesNotStartAgainAfterARestart) {
  after(10s);
  ASSERT_TRUE(starts(live(kDispatcher), 17));
  const Origin latched = live(kNode);
  ASSERT_EQ(rules.on_instruction(now, latched, "go"), kObey);
  restart();
  EXPECT_FALSE(starts(live(kDispatcher), 17));
  EXPECT_EQ(rules.on_instruction(now, replayed(latched), "go"), kObey);

  after(10s);
  ASSERT_TRUE(starts(live(kDispatcher), 18, true));
  ASSERT_TRUE(starts(live(kDispatcher), 19));
  ASSERT_TRUE(starts(live(kDispatcher), 20));
  restart();
  EXPECT_TRUE(starts(live(kDispatcher), 18, true));
  EXPECT_FALSE(starts(live(kDispatcher), 19));
  EXPECT_TRUE(starts(live(kDispatcher), 20));
}

TEST_F(RulesTest, ATaskThatIsQueuedIsAnOrder) {
  after(10s);
  const Origin delayed = live(kDispatcher);
  const Origin queued = live(kOther);
  rules.on_task(now, queued, std::nullopt, {});
  rules.on_effect(now, queued, ChoiceTopic::Effect::kAdds);
  EXPECT_FALSE(replaces(delayed));
}

TEST_F(RulesTest, ALatchedInstructionResumesAfterARestartUnlessAnotherFollowedIt) {
  const Origin latched = live(kNode);
  EXPECT_EQ(rules.on_instruction(now, replayed(latched), "go"), kObey);
  EXPECT_EQ(rules.on_instruction(now, replayed(latched), "go"), kRepeat);
  restart();
  EXPECT_EQ(rules.on_instruction(now, replayed(latched), "go"), kObey);
  EXPECT_EQ(rules.on_instruction(now, live(kPerson), ""), kObey);
  EXPECT_EQ(rules.on_instruction(now, undated(live(kOther)), "go on"), kPassedOver);
  restart();
  EXPECT_EQ(rules.on_instruction(now, replayed(latched), "go"), kRepeat);
}

TEST_F(RulesTest, ALatchedInstructionStaysOldAfterItsPublisherIsForgotten) {
  after(10s);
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
  after(10s);
  const Origin latched = live(kNode);
  EXPECT_EQ(rules.on_pin(now, latched, "v2").pin, "v2");
  EXPECT_EQ(rules.on_pin(now, live(kPerson), "v1").pin, "v1");
  EXPECT_EQ(rules.on_pin(now, replayed(latched), "v2").pin, std::nullopt);
  restart();
  EXPECT_EQ(rules.on_pin(now, replayed(latched), "v2").pin, "v1");
}

TEST_F(RulesTest, APublisherWhoseClockStepsBackIsStillHeard) {
  after(10s);
  const auto say = [&](std::int64_t stamp, bool hold) {
    after(2s);
    Origin origin = live(kNode);
    origin.written_ns = stamp;
    for (const QosLevel reader : {QosLevel::kLatched, QosLevel::kBestEffort}) {
      rules.on_hold(now, by(reader, origin), hold);
    }
    return held();
  };
  EXPECT_FALSE(say(100, false));
  EXPECT_TRUE(say(70, true));
  EXPECT_FALSE(say(71, false));
  restart();
  EXPECT_TRUE(say(50, true));
  EXPECT_FALSE(say(51, false));
}

TEST_F(RulesTest, ALimitThatKeepsChangingIsSeldomNoted) {
  after(10s);
  int notes = 0;
  for (int i = 0; i < 600; ++i) {
    now += 100ms;
    rules.on_limit(now, {kNode, QosLevel::kBestEffort, i + 1U}, 100 + i);
    notes += rules.take_note(now) ? 1 : 0;
  }
  EXPECT_GT(notes, 10);
  EXPECT_LT(notes, 25);
}

}  // namespace
}  // namespace leash::ros
