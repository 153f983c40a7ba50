#include "log/record.pb.h"
#include "ops/metrics.h"
#include "ops/node/sampler.h"
#include "ops/scene.h"

namespace leash::ops {
namespace {

using Verdict = Scene;
using testing::HasSubstr;

void wait_for_turn(RobotState& robot) {
  robot.set_motion(wire::WAITING);
  robot.set_cause(wire::NO_TURN);
  robot.set_waited_ms(14'000);
}

TEST_F(Verdict, AShortPoolIsNoFaultUntilARobotStarves) {
  EXPECT_EQ(next_verdict(), "well none");
  relay(0).set_short_of_slots(true);
  std::ranges::for_each(*relay(0).mutable_robots(), wait_for_turn);
  EXPECT_EQ(next_verdict(), "short pool_short");
  robot(3).set_waited_ms(61'000);
  EXPECT_EQ(next_verdict(), "warning long_waits");
  EXPECT_THAT(words_, HasSubstr("a13"));
}

TEST_F(Verdict, DeadServersAreAFaultLongAfterRelaysDropThem) {
  relay(0).set_short_of_slots(true);
  now_ += 3s;
  first_servers(15, [](ServerState& server) { server.set_silent_ms(3000); });
  EXPECT_EQ(next_verdict(), "fault servers_unheard");
  for (const int place : {0, 1}) relay(place).mutable_servers()->DeleteSubrange(0, 15);
  now_ += 8h;
  EXPECT_EQ(next_verdict(), "fault servers_unheard");
  EXPECT_EQ(words_,
            "15 of 20 servers are silent (stopped, dead or cut off): s10, s11, s12 and 12 more.");
  const std::string metrics = fleet_metrics(monitor_.fleet(), monitor_.findings());
  EXPECT_THAT(metrics, HasSubstr(R"(leash_fleet_verdict{level="fault"} 1)"));
  EXPECT_THAT(metrics, HasSubstr(R"(leash_fleet_verdict{level="well"} 0)"));
  EXPECT_THAT(metrics, HasSubstr(R"({cause="servers_unheard",level="fault"} 1)"));
  relay(0).set_short_of_slots(false);
  EXPECT_EQ(next_verdict(), "well none") << "nobody has needed them for hours";
}

TEST_F(Verdict, AServerThatDrainedOrThatOneRelayHearsIsNotMissed) {
  now_ += 3s;
  first_servers(10, [](ServerState& server) {
    server.set_silent_ms(3000);
    server.set_leaving(true);
  });
  relay(1).mutable_servers(19)->set_silent_ms(3000);
  EXPECT_EQ(next_verdict(), "well none");
  EXPECT_EQ(next()["models"][0]["well"], 10);
}

TEST_F(Verdict, ADrainThatOneRelayMissedHoldsForThatBoot) {
  now_ += 5s;
  first_servers(1, [](ServerState& server) {
    server.set_boot(7);
    server.set_silent_ms(3000);
  });
  ServerState& told = *relay(1).mutable_servers(0);
  told.set_leaving(true);
  told.set_silent_ms(4500);
  EXPECT_EQ(next_verdict(), "well none");
  relay(0).mutable_servers(0)->set_boot(8);
  EXPECT_EQ(next_verdict(), "warning servers_unheard");
}

TEST_F(Verdict, AFewSlowServersAreUsualAndManyAreNot) {
  for (const auto& [slow, verdict] :
       {std::pair{1, "well none"}, {2, "warning servers_slow"}, {10, "fault servers_slow"}}) {
    first_servers(slow, [](ServerState& server) { server.set_health(2); });
    EXPECT_NE(next_verdict(), "fault servers_slow") << "it may be bad luck";
    next();
    EXPECT_EQ(next_verdict(), verdict);
  }
}

TEST_F(Verdict, ASwampedRadioComesFirstAndItsLateCallsAreNotBlamedOnServers) {
  first_servers(4, [](ServerState& server) { server.set_health(2); });
  for (const int each : {0, 1}) {
    for (RobotState& robot : *relay(each).mutable_robots()) {
      robot.set_full_cell("dock");
      robot.set_air_lacking(0.8F);
    }
  }
  next();
  next();
  EXPECT_EQ(next_verdict(), "warning radio_full");
  const Json model = next()["models"][0];
  EXPECT_EQ(model["slow"], 0);
  EXPECT_EQ(model["late"], 4);
}

TEST_F(Verdict, ARobotThatDrivesOnOneOfItsTwoRadiosIsNamed) {
  robot(0).mutable_telemetry()->set_silent_interfaces(0b10);
  EXPECT_EQ(next_verdict(), "warning radio_down");
  EXPECT_THAT(words_, HasSubstr(robot(0).name()));
}

TEST_F(Verdict, ServersThatAreColdForAMomentAreNoFaultWhileOthersServe) {
  first_servers(10, [](ServerState& server) { server.set_health(kCold); });
  EXPECT_EQ(next_verdict(), "well none");
  next();
  EXPECT_EQ(next_verdict(), "fault servers_cold");
}

TEST_F(Verdict, AFleetThatStandsIsAFaultWhateverTheRelaysThink) {
  relay(0).set_short_of_slots(true);
  each_robot(wait_for_turn);
  EXPECT_EQ(next_verdict(), "fault stalled");
  each_robot([](RobotState& robot) { robot.set_boot(2); });
  EXPECT_EQ(next_verdict(), "fault stalled") << "no rates are known";
  each_robot([](RobotState& robot) { robot.set_cause(wire::TOO_LATE); });
  EXPECT_EQ(next_verdict(), "fault robots_without_plans");
  EXPECT_THAT(words_, HasSubstr("too late"));
}

TEST_F(Verdict, RobotsWhoseTelemetryHasYetToComeAreNoFault) {
  each_robot(wait_for_turn);
  each_robot([](RobotState& robot) {
    robot.set_boot(2);
    robot.clear_telemetry();
  });
  monitor_.update(now_ += 1s, 0, {states_});
  EXPECT_EQ(monitor_.findings().front().cause, "none");
  each_robot([](RobotState& robot) { robot.set_motion(wire::HALTED); });
  EXPECT_EQ(next_verdict(), "warning robots_halted");
  next();
  EXPECT_EQ(next_verdict(), "fault robots_halted");
}

TEST_F(Verdict, OneHaltedRobotIsAWarningThatSaysWhy) {
  robot(0).set_motion(wire::HALTED);
  robot(0).mutable_telemetry()->set_hindrance(log::Hindrance::CAMERA_SILENT);
  EXPECT_EQ(next_verdict(), "warning robots_halted");
  EXPECT_THAT(words_, HasSubstr("camera"));
}

TEST_F(Verdict, ARelayThatHearsNoRobotIsCutOff) {
  for (RobotState& moved : *relay(1).mutable_robots()) moved.set_epoch(2);
  relay(0).mutable_robots()->MergeFrom(relay(1).robots());
  relay(1).clear_robots();
  EXPECT_EQ(next_verdict(), "well none") << "it is their standby";
  relay(1).set_standbys(0);
  EXPECT_EQ(next_verdict(), "warning relay_isolated");
  EXPECT_EQ(next()["relays"][1]["state"], "isolated");
}

TEST_F(Verdict, ARelayIsDownOnlyIfNoOtherHearsIt) {
  relay(1).clear_robots();
  kill_last_relay();
  EXPECT_EQ(next_verdict(), "warning relays_unseen") << "a robot there may be halted";
  EXPECT_THAT(words_, HasSubstr("1 of 2 relays is not answering, though other relays heard it "
                                "in the last 3 s: b."));
  relay(0).mutable_directory()->RemoveLast();
  EXPECT_EQ(next_verdict(), "warning relay_down");
  kill_last_relay();
  EXPECT_EQ(next_verdict(), "fault no_relay");
}

TEST_F(Verdict, AReserveIsIdleByDesignUnlessItDrains) {
  for (const int place : {0, 1}) relay(place).add_directory()->set_name("c");
  RelayState& reserve = *states_.add_relays() = relay(0);
  reserve.set_name("c");
  reserve.clear_robots();
  reserve.clear_standbys();
  reserve.set_duty(static_cast<int>(relay::Duty::kStandby));
  reserve.set_duty_is_new(true);
  EXPECT_EQ(next_verdict(), "well none");
  reserve.set_duty_is_new(false);
  EXPECT_EQ(next_verdict(), "warning relay_isolated") << "robots should keep a standby warm";
  reserve.set_duty(static_cast<int>(relay::Duty::kReserve));
  EXPECT_EQ(next_verdict(), "well none");
  reserve.clear_servers();
  reserve.set_open(false);
  EXPECT_EQ(next_verdict(), "well none");
  EXPECT_EQ(next()["relays"][2]["state"], "reserve");

  Monitor alone;
  Poll round;
  *round.states.add_relays() = reserve;
  alone.update(now_, 0, round);
  EXPECT_EQ(alone.findings().front().cause, "relays_unseen") << "the servers are elsewhere";

  reserve.set_draining(true);
  EXPECT_EQ(next_verdict(), "warning relay_draining");
  EXPECT_EQ(next()["relays"][2]["state"], "draining");
}

TEST_F(Verdict, AHoldIsNoFaultAndHidesNone) {
  each_robot([](RobotState& robot) {
    robot.set_motion(wire::PARKED);
    robot.set_held_ms(5000);
    robot.mutable_telemetry()->set_hindrance(log::Hindrance::HELD);
  });
  robot(7).set_held_ms(600'000);
  EXPECT_EQ(next_verdict(), "well none");
  EXPECT_EQ(next()["robots"]["held"], 40);
  EXPECT_EQ(next()["robots_paused"]["first"][0].dump(),
            R"({"name":"a17","pause":"held in traffic for 10 min"})");
  robot(7).set_motion(wire::HALTED);
  robot(7).mutable_telemetry()->set_hindrance(log::Hindrance::LOG_FAILED);
  EXPECT_EQ(next_verdict(), "warning robots_halted");
  each_robot([](RobotState& robot) { robot.set_silent_ms(3000); });
  EXPECT_EQ(next_verdict(), "fault robots_unheard");
}

TEST_F(Verdict, LocalStopsAreAFaultOnlyOnceTheyLast) {
  for (RobotState& robot : *relay(0).mutable_robots()) {
    robot.set_motion(wire::HALTED);
    robot.mutable_telemetry()->set_hindrance(log::Hindrance::LOCAL_STOP);
  }
  EXPECT_EQ(next_verdict(), "warning robots_halted");
  now_ += 1min;
  EXPECT_EQ(next_verdict(), "fault robots_halted");
}

TEST_F(Verdict, ASignOffIsNoFaultAndHidesNone) {
  relay(0).mutable_signed_off()->Swap(relay(0).mutable_robots());
  const auto pass = [&](Duration time) {
    now_ += time - 1s;
    for (RobotState& robot : *relay(0).mutable_signed_off()) {
      robot.mutable_sign_off();
      robot.set_silent_ms(robot.silent_ms() + time / 1ms);
    }
    return next_verdict();
  };
  RobotState& first = *relay(0).mutable_signed_off(0);
  first.mutable_sign_off()->set_unfinished(3);
  first.mutable_sign_off()->add_tasks("aisle 4");
  EXPECT_EQ(pass(5min), "well none");
  EXPECT_THAT(words_, HasSubstr("20 robots"));
  EXPECT_EQ(paused_json(monitor_.fleet()).dump(),
            R"({"count":1,"first":[{"name":"a10","pause":)"
            R"("signed off 5 min ago, with 3 unfinished tasks: \"aisle 4\", ..."}]})");

  first.mutable_telemetry()->set_hindrance(log::Hindrance::BASE_OVERRAN);
  EXPECT_EQ(pass(1s), "warning robots_halted");
  RobotState& back = *relay(1).add_robots() = relay(1).robots(0);
  back.set_name("a10");
  back.set_boot(2);
  EXPECT_EQ(pass(5s), "well none");
  EXPECT_EQ(paused_json(monitor_.fleet())["count"], 0);
  relay(1).mutable_robots()->RemoveLast();
  EXPECT_EQ(pass(5s), "warning robots_unheard") << "its last boot did not sign off";
  for (int i = 0; i < 5; ++i) relay(1).mutable_robots()->RemoveLast();
  EXPECT_EQ(pass(5s), "fault robots_unheard") << "that is a quarter of those at work";
}

TEST_F(Verdict, KeyringsThatDifferAreNamed) {
  relay(1).set_keyring_digest("ffff0000");
  EXPECT_EQ(next_verdict(), "warning keyrings_differ");
  EXPECT_THAT(words_, HasSubstr("0123abcd on a; ffff0000 on b"));
}

TEST_F(Verdict, ARestartIsNoSecondRobot) {
  RobotState& restarted = *relay(1).add_robots() = robot(0);
  restarted.set_boot(2);
  for (const std::uint32_t silent_ms : {100, 1100, 2100, 3100}) {
    robot(0).set_silent_ms(silent_ms);
    EXPECT_EQ(next_verdict(), "well none");
  }
}

TEST_F(Verdict, TwoRobotsWithOneKeyOnTwoRelays) {
  (*relay(1).add_robots() = robot(0)).set_boot(2);
  next();
  next();
  EXPECT_EQ(next_verdict(), "fault key_doubled");
  EXPECT_THAT(words_, HasSubstr("a10"));
  relay(1).mutable_robots()->RemoveLast();
  next();
  now_ += 1min;
  EXPECT_EQ(next_verdict(), "well none");
}

TEST_F(Verdict, AKeyIsNotDoubledOnceItsRobotsHaveSignedOff) {
  robot(0).set_doubled(true);
  EXPECT_EQ(next_verdict(), "fault key_doubled");
  relay(0).mutable_signed_off()->Swap(relay(0).mutable_robots());
  for (RobotState& one : *relay(0).mutable_signed_off()) one.mutable_sign_off();
  now_ += 5s;
  EXPECT_EQ(next_verdict(), "well none");
}

TEST_F(Verdict, AKeyIsNotDoubledOnceItsRobotsAreUnheard) {
  robot(0).set_doubled(true);
  EXPECT_EQ(next_verdict(), "fault key_doubled");
  now_ += 60s;
  robot(0).set_silent_ms(60'000);
  EXPECT_THAT(next_verdict(), testing::EndsWith("robots_unheard"));
}

TEST_F(Verdict, TwoRobotsWithOneKeyThatTakeTurnsOnOneRelay) {
  for (const std::uint64_t boot : {2, 1, 2}) {
    robot(0).set_boot(boot);
    next();
  }
  EXPECT_EQ(next_verdict(), "fault key_doubled");
}

TEST_F(Verdict, AThawedRelaysOldHeartbeatsAreNoSecondRobot) {
  const RelayState frozen = relay(1);
  kill_last_relay();
  for (RobotState restarted : frozen.robots()) {
    restarted.set_boot(2);
    *relay(0).add_robots() = restarted;
  }
  for (int round = 0; round < 4; ++round) next();
  states_.clear_silent();
  states_.add_relays();
  for (std::uint32_t silent_ms = 0; silent_ms < 5000; silent_ms += 1000) {
    relay(1) = frozen;
    for (RobotState& dead : *relay(1).mutable_robots()) dead.set_silent_ms(silent_ms);
    EXPECT_THAT(next()["findings"].dump(), testing::Not(HasSubstr("key_doubled")));
  }
}

TEST_F(Verdict, ARobotThatKeepsRestartingIsHaltedUntilItDrives) {
  robot(0).set_motion(wire::WAITING);
  for (std::uint64_t boot = 2; boot < 50; ++boot) {
    robot(0).set_boot(boot);
    robot(0).clear_telemetry();
    EXPECT_EQ(next_verdict(), boot < 4 ? "well none" : "warning robots_halted") << boot;
  }
  EXPECT_THAT(words_, HasSubstr("a10: its program restarts"));
  robot(0).set_motion(wire::DRIVING);
  EXPECT_EQ(next_verdict(), "well none");
}

TEST_F(Verdict, ParkedRobotsDoNotThinAFault) {
  each_robot([](RobotState& robot) { robot.set_motion(wire::PARKED); });
  robot(0).set_motion(wire::HALTED);
  robot(0).mutable_telemetry()->set_hindrance(log::Hindrance::CAMERA_SILENT);
  EXPECT_EQ(next_verdict(), "fault robots_halted");
  robot(0).mutable_telemetry()->clear_hindrance();
  robot(0).set_motion(wire::DRIVING);
  robot(0).set_waited_ms(61'000);
  EXPECT_EQ(next_verdict(), "fault long_waits");
}

TEST_F(Verdict, OnlyAnOverrunOutlastsASignOff) {
  robot(0).mutable_sign_off();
  robot(0).mutable_telemetry()->set_hindrance(log::Hindrance::BASE_ASTRAY);
  EXPECT_EQ(next_verdict(), "well none");
  robot(0).mutable_telemetry()->set_hindrance(log::Hindrance::BASE_OVERRAN);
  EXPECT_EQ(next_verdict(), "warning robots_halted");
  EXPECT_THAT(words_, HasSubstr("1 of 40 robots"));
}

TEST_F(Verdict, RobotsThatWaitForAPersonQueueByTheirWaits) {
  const auto plead = [&](int number, wire::Plea::Why why, std::uint32_t waited_s) {
    wire::Plea& plea = *robot(number).mutable_telemetry()->mutable_plea();
    plea.set_why(why);
    plea.set_waited_s(waited_s);
    plea.set_note("door\nshut");
  };
  plead(0, wire::Plea::STUCK, 5);
  plead(1, wire::Plea::BLOCKED, 50);
  robot(1).set_motion(wire::HALTED);
  robot(1).mutable_telemetry()->set_hindrance(log::Hindrance::BLOCKED);
  plead(2, wire::Plea::ASKED, 20);
  EXPECT_EQ(next_verdict(), "warning robots_stuck");
  EXPECT_EQ(monitor_.findings().size(), 1);
  std::vector<std::string> queue;
  for (const Trouble& one : monitor_.fleet().troubles) queue.push_back(one.words);
  EXPECT_THAT(queue, testing::ElementsAre(HasSubstr("blocked"), HasSubstr("asks for help: door"),
                                          HasSubstr("stuck")));
  EXPECT_THAT(queue[1], testing::Not(HasSubstr("\n")));
  EXPECT_EQ(is_stuck(robot(0)), true);
  EXPECT_EQ(is_stuck(robot(3)), std::nullopt);
}

TEST_F(Verdict, OneTroubleOfARobotHidesNoOther) {
  robot(0).set_model_version("v1");
  robot(0).set_on_fallback(true);
  robot(0).mutable_telemetry()->set_log_hours_left(1);
  const Json status = next();
  EXPECT_THAT(status["findings"].dump(), testing::ContainsRegex("robots_on_fallback.*disk_low"));
  EXPECT_EQ(status["robots_in_trouble"]["count"], 1);
}

TEST_F(Verdict, NamesARobotWhoseRecordsOrClipsTheArchiveLacks) {
  robot(0).mutable_telemetry()->set_archive_behind_s(70);
  robot(1).mutable_telemetry()->set_clips_unarchived(2);
  EXPECT_EQ(next_verdict(), "well none");
  EXPECT_THAT(next()["robots_with_notes"].dump(), HasSubstr("deleted 2 clip files"));
  robot(0).mutable_telemetry()->set_archive_behind_s(600);
  EXPECT_EQ(next_verdict(), "warning log_behind");
  EXPECT_THAT(words_, HasSubstr("a10: the archive has lacked some of its records for 10 min"));
}

TEST_F(Verdict, WarnsOfAnArchiveWhoseBucketFails) {
  robot(0).mutable_telemetry()->set_bucket_fails(true);
  EXPECT_EQ(next_verdict(), "warning log_behind");
  EXPECT_THAT(words_, HasSubstr("a10: the archive's bucket is slow, full, down or refusing"));
}

TEST_F(Verdict, TheDeadAndTheSignedOffOutlastTheirRelaysRestart) {
  now_ += 20s;
  relay(1).mutable_robots(0)->set_silent_ms(20'000);
  relay(1).mutable_robots(1)->set_silent_ms(20'000);
  relay(1).mutable_robots(1)->mutable_sign_off()->set_unfinished(1);
  relay(0).mutable_servers()->RemoveLast();
  relay(1).mutable_servers(19)->set_silent_ms(20'000);
  next();
  RelayState restarted = relay(1);
  restarted.mutable_robots()->DeleteSubrange(0, 2);
  restarted.mutable_servers()->RemoveLast();
  kill_last_relay();
  for (int round = 0; round < 3; ++round) next();
  states_.clear_silent();
  *states_.add_relays() = restarted;
  const Json status = next();
  EXPECT_THAT(status["findings"].dump(), testing::ContainsRegex("cut off.: s29.*cut off.: b10"));
  EXPECT_EQ(status["robots_paused"]["count"], 1);
}

TEST_F(Verdict, RobotsOfARelayThatStaysOutOfSightAreLeftOut) {
  kill_last_relay();
  for (int round = 0; round < 12; ++round) next();
  EXPECT_EQ(next()["robots"]["unheard"], 0);
}

TEST_F(Verdict, DoubledRelayNamesAndServerKeysAreFaults) {
  relay(1).mutable_servers(3)->set_doubled(true);
  EXPECT_EQ(next_verdict(), "fault key_doubled");
  EXPECT_THAT(words_, HasSubstr("servers use one key: s13"));
  relay(1).set_name("a");
  EXPECT_EQ(next_verdict(), "fault relay_name_doubled");
}

TEST_F(Verdict, ARelaysOwnPauseIsNotBlamedOnOtherNodes) {
  now_ += 3s;
  first_servers(20, [](ServerState& server) { server.set_silent_ms(3000); });
  each_robot([](RobotState& robot) { robot.set_silent_ms(3000); });
  for (const int place : {0, 1}) relay(place).set_just_woke(true);
  EXPECT_EQ(next_verdict(), "fault relays_paused");
  EXPECT_EQ(next()["findings"].size(), 1);
}

TEST_F(Verdict, ARelayThatHasYetToHearAWokenOneIsNotApart) {
  relay(1).set_just_woke(true);
  relay(0).mutable_directory()->RemoveLast();
  EXPECT_EQ(next_verdict(), "well none");
  relay(1).set_just_woke(false);
  EXPECT_EQ(next_verdict(), "warning relays_apart");
}

TEST_F(Verdict, ANamedRelayThatNobodyHearsIsDown) {
  relay(0).add_absent_seeds(relay(1).directory(0).address());
  EXPECT_EQ(next_verdict(), "well none");
  relay(0).add_absent_seeds("relay-c.example:7300");
  EXPECT_EQ(next_verdict(), "warning relay_down");
}

TEST_F(Verdict, AShortVersionIsNamedAndGetsNoCountOfAllServers) {
  relay(0).set_short_of_slots(true);
  relay(0).mutable_shortage()->set_slots_wanted(60);
  first_servers(20, [](ServerState& server) { server.set_lent(1); });
  wait_for_turn(robot(0));
  robot(0).set_model_version("v1");
  EXPECT_EQ(next()["short_pool"]["servers_wanted"], 40);
  first_servers(10, [](ServerState& server) { server.set_model_version("v2"); });
  const Json pool = next()["short_pool"];
  EXPECT_TRUE(pool["servers_wanted"].is_null());
  EXPECT_THAT(pool["words"].get<std::string>(), HasSubstr(R"(pinned to "v1")"));
  first_servers(20, [](ServerState& server) { server.set_health(kSlow); });
  EXPECT_TRUE(next()["short_pool"].is_null()) << "nobody takes turns on no server";
}

TEST_F(Verdict, NoRobotIsNoEvidence) {
  for (const int place : {0, 1}) {
    relay(place).mutable_signed_off()->Swap(relay(place).mutable_robots());
    for (RobotState& one : *relay(place).mutable_signed_off()) one.mutable_sign_off();
  }
  EXPECT_EQ(next_verdict(), "unknown no_robots");
  EXPECT_THAT(words_, HasSubstr("40 robots signed off"));
  for (RobotState& one : *relay(0).mutable_signed_off()) one.mutable_sign_off()->set_unfinished(1);
  EXPECT_EQ(next_verdict(), "warning tasks_dropped");
  EXPECT_THAT(words_, HasSubstr("20 of 40 robots signed off with unfinished tasks: a10"));
  for (const int place : {0, 1}) relay(place).clear_signed_off();
  now_ += 2h;
  EXPECT_EQ(next_verdict(), "unknown no_robots");
  EXPECT_THAT(words_, HasSubstr("check its path"));
}

TEST_F(Verdict, ARelayThatHearsNobodyIsCutOffAndNoOtherIsBlamed) {
  for (RobotState& moved : *relay(1).mutable_robots()) moved.set_epoch(2);
  relay(0).mutable_robots()->MergeFrom(relay(1).robots());
  relay(0).mutable_directory()->RemoveLast();
  relay(1).mutable_directory()->DeleteSubrange(0, 1);
  relay(1).clear_robots();
  relay(1).clear_servers();
  relay(1).set_standbys(0);
  relay(1).set_open(false);
  EXPECT_EQ(next_verdict(), "warning relay_cut_off");
  EXPECT_EQ(next()["findings"].size(), 1);
  EXPECT_EQ(next()["relays"][1]["state"], "cut_off");
}

TEST_F(Verdict, ARelayThatHasAnsweredNeedsNoOtherHttpKey) {
  kill_last_relay();
  next_verdict();
  EXPECT_THAT(words_, HasSubstr("`http`"));
  states_.mutable_silent(0)->set_has_answered(true);
  EXPECT_EQ(next_verdict(), "warning relays_unseen");
  EXPECT_THAT(words_, testing::Not(HasSubstr("`http`")));
}

TEST_F(Verdict, APodsGpusThatAreOutOfServiceAreToldOf) {
  const auto serve = [&](int gpus) {
    first_servers(1, [&](ServerState& pod) {
      pod.set_gpus(10);
      pod.set_gpus_serving(gpus);
    });
  };
  serve(10);
  EXPECT_EQ(next_verdict(), "well none");
  serve(9);
  EXPECT_EQ(next_verdict(), "warning gpus_out");
  EXPECT_THAT(words_, HasSubstr("1 of 29 GPUs is out of service, in s"));
  EXPECT_EQ(next()["pods"][0]["gpus_serving"], 9);
  serve(2);
  EXPECT_EQ(next_verdict(), "fault gpus_out");
  now_ += 5s;
  first_servers(1, [](ServerState& pod) { pod.set_silent_ms(3000); });
  EXPECT_EQ(next_verdict(), "warning servers_unheard");
  EXPECT_TRUE(next()["pods"][0]["gpus_serving"].is_null());
}

TEST_F(Verdict, PartsOfSlotsThatPodsLendAddUp) {
  first_servers(20, [](ServerState& server) { server.set_lent(0); });
  first_servers(3, [](ServerState& pod) { pod.set_credit(0.4F); });
  EXPECT_EQ(next()["relays"][0]["slots"], 1.2);
}

TEST_F(Verdict, AShortPoolIsNotBlamedForASlowedModelOrForSlotsThatAreWithheld) {
  first_servers(20, [](ServerState& server) {
    server.set_lent(1);
    server.set_slots(1);
    server.set_best_latency_ms(100);
  });
  EXPECT_EQ(next_verdict(), "well none") << "it still carries the fleet";
  relay(0).set_short_of_slots(true);
  relay(0).mutable_shortage()->set_slots_wanted(60);
  const auto advice = [&] { return next()["short_pool"]["words"].get<std::string>(); };
  EXPECT_EQ(next_verdict(), "warning model_slowed");
  EXPECT_THAT(advice(), testing::Not(HasSubstr("would carry")));
  first_servers(20, [](ServerState& server) { server.set_best_latency_ms(280); });
  EXPECT_EQ(next_verdict(), "short pool_short");
  EXPECT_THAT(advice(), HasSubstr("would carry"));
  first_servers(20, [](ServerState& server) { server.set_slots_configured(16); });
  EXPECT_EQ(next_verdict(), "warning slots_withheld");
  EXPECT_THAT(words_, HasSubstr("only 20 of their 320 slots"));
  EXPECT_THAT(advice(), testing::Not(HasSubstr("would carry")));
}

TEST(Sampler, TellsANewcomerOfTheDeadButNotOfThoseThatMoved) {
  host::RelayHost::Snapshot snapshot{.at = Instant(1h), .view = {.name = "a", .open = true}};
  const Instant dead = snapshot.at - 3s;
  snapshot.view.robots = {{.name = "dead", .heard = dead}, {.name = "moved", .heard = snapshot.at}};
  snapshot.view.servers = {{.name = "gpu", .model_version = "v1", .heard = dead}};
  snapshot.view.relays = {{"a", "127.0.0.1:1"}, {"b", "127.0.0.1:2"}};
  snapshot.view.outcomes["v1"].planned = 100;
  Sampler sampler;
  sampler.take(snapshot);
  snapshot.view.robots.clear();
  snapshot.view.servers.clear();
  snapshot.view.relays.erase("b");
  for (int period = 0; period < 100; ++period) {
    snapshot.at += Sampler::kPeriod;
    snapshot.view.outcomes["v1"].planned += 2;
    sampler.take(snapshot);
  }
  Monitor monitor;
  monitor.update(Instant(9h), 0, {sampler.states()});
  const Json status = status_json(monitor.fleet(), monitor.findings());
  EXPECT_EQ(status["verdict"]["words"], "1 of 1 server is silent (stopped, dead or cut off): gpu.");
  EXPECT_EQ(status["robots_in_trouble"]["first"].dump(),
            R"([{"name":"dead","kind":"unheard","trouble":"unheard for 3 min"}])");
  EXPECT_EQ(status["models"][0]["outcomes"]["planned"], 60);
  EXPECT_EQ(sampler.states().relays(0).lost(0).relay().name(), "b");
}

TEST(Sampler, MissesNoRobotThatItHearsAgainAsAStandby) {
  host::RelayHost::Snapshot snapshot{.at = Instant(1h), .view = {.name = "a", .open = true}};
  snapshot.view.robots = {{.name = "back", .heard = snapshot.at - 3s},
                          {.name = "dead", .heard = snapshot.at - 3s}};
  Sampler sampler;
  sampler.take(snapshot);
  snapshot.view.robots.clear();
  snapshot.view.standby_names = {"back"};
  snapshot.at += Sampler::kPeriod;
  sampler.take(snapshot);
  const Missing& missing = sampler.states().relays(0).missing();
  ASSERT_EQ(missing.robots_size(), 1);
  EXPECT_EQ(missing.robots(0).name(), "dead");
}

TEST(Sampler, OutlivesAPauseThatIsLongerThanItsMemory) {
  host::RelayHost::Snapshot snapshot{.at = Instant(1h), .view = {.name = "a", .open = true}};
  snapshot.view.robots = {{.name = "picker", .heard = snapshot.at}};
  snapshot.view.servers = {{.name = "gpu", .model_version = "v1", .heard = snapshot.at}};
  Sampler sampler;
  sampler.take(snapshot);
  snapshot.at += 2h;  // The relay has yet to sweep them out.
  sampler.take(snapshot);
  EXPECT_EQ(sampler.states().relays(0).robots(0).silent_ms(), 2h / 1ms);
  EXPECT_EQ(sampler.states().relays(0).servers(0).silent_ms(), 2h / 1ms);
}

TEST(Sampler, APoolIsShortOnlyWhileRobotsStandForIt) {
  host::RelayHost::Snapshot snapshot{.at = Instant(1h),
                                     .view = {.name = "a", .open = true, .short_of_slots = true}};
  snapshot.view.robots = {{.name = "picker", .motion = wire::DRIVING, .cause = wire::NO_TURN}};
  snapshot.view.servers = {{.name = "gpu", .health = relay::ServerHealth::kWell, .lent = 1}};
  relay::RobotView& robot = snapshot.view.robots[0];
  Sampler sampler;
  const auto is_short = [&] {
    robot.heard = snapshot.at += 1s;
    for (relay::ServerView& server : snapshot.view.servers) server.heard = snapshot.at;
    sampler.take(snapshot);
    return sampler.states().relays(0).short_of_slots();
  };
  EXPECT_FALSE(is_short()) << "it asks for its next turn, and drives on";
  robot.motion = wire::WAITING;
  EXPECT_TRUE(is_short());
  robot.motion = wire::PARKED;
  robot.held = 1s;
  EXPECT_FALSE(is_short());

  robot = {.name = "picker", .motion = wire::WAITING, .cause = wire::NO_SERVERS};
  snapshot.view.servers.clear();
  snapshot.view.short_of_slots = false;
  for (int second = 0; second < 20; ++second) EXPECT_TRUE(is_short());
  Monitor monitor;
  monitor.update(Instant(9h), 0, {sampler.states()});
  EXPECT_THAT(fleet_metrics(monitor.fleet(), monitor.findings()),
              HasSubstr("\nleash_fleet_servers_wanted 1\n"));
}

TEST(Metrics, LabelACallsTimeWithTheRowsThatTheModelGot) {
  host::ServerHost::Snapshot snapshot;
  snapshot.view.call_times = {60ms, 84ms};
  snapshot.view.known_rows = 1;
  EXPECT_THAT(server_metrics(snapshot),
              testing::AllOf(HasSubstr(R"(call_seconds{frames="1"} 0.06)"),
                             HasSubstr(R"(call_seconds{frames="3"} 0.084)")));
}

TEST(Metrics, TellOfEachGpuOfAPod) {
  host::ServerHost::Snapshot snapshot;
  EXPECT_THAT(server_metrics(snapshot), testing::Not(HasSubstr("leash_pod_")));
  snapshot.view.gpus = {
      {.name = "ws://a", .state = server::GpuView::State::kServing, .call_times = {60ms}},
      {.name = "ws://b", .state = server::GpuView::State::kHung, .failed = 2}};
  for (const char* line :
       {R"(gpu_state{gpu="ws://a",state="serving"} 1)",
        R"(gpu_state{gpu="ws://b",state="serving"} 0)", R"(gpu_state{gpu="ws://b",state="hung"} 1)",
        R"(gpu_call_seconds{gpu="ws://a",frames="1"} 0.06)",
        R"(gpu_frames_total{gpu="ws://b",outcome="failed"} 2)"}) {
    EXPECT_THAT(server_metrics(snapshot), HasSubstr(line));
  }
}

TEST(Metrics, GiveHistogramsAndOutcomesForEachVersion) {
  host::RelayHost::Snapshot snapshot;
  snapshot.view.outcomes["v2"].late = 3;
  snapshot.view.model_latency.add(300ms);
  snapshot.view.model_latency.add(5s);
  snapshot.view.plan_age.add(340ms);
  const std::string text = relay_metrics(snapshot, {}, {});
  EXPECT_THAT(text,
              HasSubstr(R"(leash_relay_outcomes_total{model_version="v2",outcome="late"} 3)"));
  EXPECT_THAT(text, HasSubstr(R"(leash_relay_model_latency_seconds_bucket{le="0.25"} 0)"));
  EXPECT_THAT(text, HasSubstr(R"(leash_relay_model_latency_seconds_bucket{le="0.5"} 1)"));
  EXPECT_THAT(text, HasSubstr(R"(leash_relay_model_latency_seconds_bucket{le="+Inf"} 2)"));
  EXPECT_THAT(text, HasSubstr("leash_relay_plan_age_seconds_count 1"));
}

}  // namespace
}  // namespace leash::ops
