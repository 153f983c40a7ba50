#include "lab/scenario/scenario.h"

#include <gmock/gmock.h>

#include <fstream>

namespace leash::lab {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::string error_of(const std::string& text) {
  const Result<Scenario> scenario = parse_scenario(text, "s.toml");
  return scenario ? "" : scenario.error().message;
}

TEST(Scenario, AnEmptyFileIsTheEverydayFleet) {
  const Scenario scenario = parse_scenario("").value();
  EXPECT_EQ(scenario.end(), 130s);
  EXPECT_EQ(scenario.robot_count(), 400);
  EXPECT_EQ(scenario.relays.nodes.size(), 4);
  EXPECT_EQ(scenario.slot_count(), 200);
  EXPECT_EQ(scenario.nodes[7].name, "pickers:7");
  EXPECT_EQ(scenario.nodes.back().name, "pool:199");
  EXPECT_EQ(scenario.servers[0].median, 350ms);
  EXPECT_TRUE(scenario.timeline.empty());
}

TEST(Scenario, DealsGpusEvenlyToTheFewestPods) {
  for (NodeIndex gpus = 1; gpus <= 40; ++gpus) {
    const Scenario scenario =
        parse_scenario(fmt::format("servers = {{count = {}, pod = 8}}", gpus)).value();
    const NodeRange all = scenario.servers[0].nodes;
    const NodeIndex fewest = (gpus + 7) / 8;
    NodeIndex pods = 0;
    for (NodeIndex gpu = all.first; gpu < all.end; ++gpu) {
      const NodeRange pod = scenario.pod_of(gpu);
      pods += scenario.has_process(gpu) ? 1 : 0;
      EXPECT_TRUE(pod.contains(gpu) && all.contains(pod.first) && all.contains(pod.end - 1));
      EXPECT_THAT(pod.size(), testing::AnyOf(gpus / fewest, (gpus + fewest - 1) / fewest));
      EXPECT_EQ(scenario.nodes[gpu].clock.offset, scenario.nodes[pod.first].clock.offset);
    }
    EXPECT_EQ(pods, fewest);
    EXPECT_EQ(scenario.slot_count(), gpus);
  }
  EXPECT_THAT(error_of("servers.pod = 0"), HasSubstr("pod"));
}

TEST(Scenario, AFaultsTargetCountsGpus) {
  // For each of three pods of two: P if its process is struck, and m if only a model is.
  const auto struck = [](std::string_view keys, std::string_view gpus) {
    const Scenario scenario =
        parse_scenario(fmt::format("servers = {{count = 6, pod = 2}}\n"
                                   "faults = [{{at_s = 1, target = 'pool:{}', {}}}]",
                                   gpus, keys))
            .value();
    std::string marks;
    for (NodeIndex gpu = scenario.servers[0].nodes.first; gpu < scenario.nodes.size(); ++gpu) {
      const Fault& fault = scenario.faults[0];
      marks += fault.strikes(gpu) ? 'P' : fault.strikes_only_model(gpu) ? 'm' : '.';
    }
    return marks;
  };
  EXPECT_EQ(struck("kind = 'kill'", "0"), "m.....");
  EXPECT_EQ(struck("kind = 'drain'", "1-2"), ".mm...");
  EXPECT_EQ(struck("kind = 'pause'", "1-4"), ".mPPm.");
  EXPECT_EQ(struck("kind = 'power_loss'", "100%"), "PPPPPP");
  EXPECT_EQ(struck("kind = 'cut'", "1-2"), "PPPP..");
  EXPECT_EQ(struck("kind = 'link', loss = 0.1", "5"), "....PP");
}

TEST(Scenario, OnlyABaseThatReadsNoDeadlineIsDrivenAsOneThatTimesOut) {
  const auto limits_on = [](const std::string& base) {
    return parse_scenario("limits.base_timeout_ms = 50\n[[robots]]\n" + base)
        .value()
        .robots[0]
        .limits;
  };
  EXPECT_FALSE(limits_on("").base.only_times_out());
  EXPECT_EQ(limits_on("").top, guard::Limits().top);
  EXPECT_FALSE(limits_on("base = 'keeper'").base.only_times_out());
  EXPECT_EQ(limits_on("base = 'timeout'").top.linear_um_s, 920'000);
  EXPECT_EQ(limits_on("base = 'stamped'").base.lag, 10ms);
  EXPECT_THAT(error_of("[[robots]]\nbase = 'timeout'"), HasSubstr("base_timeout_ms = 50"));
  EXPECT_THAT(error_of("[[robots]]\nbase_link_ms = 2"), HasSubstr("no effect without base"));
}

TEST(Scenario, EveryShippedFileLoads) {
  int files = 0;
  for (const auto& file : std::filesystem::directory_iterator(LEASH_SOURCE_DIR "/scenarios")) {
    if (file.path().extension() != ".toml") continue;
    const Result<Scenario> scenario = load_scenario(file.path());
    EXPECT_TRUE(scenario) << scenario.error().message;
    ++files;
  }
  EXPECT_GE(files, 4);
}

TEST(Scenario, ANodesDrawsDependOnItsNameAndTheSeedAlone) {
  const auto clock_of = [](const std::string& text) {
    const Scenario scenario = parse_scenario(text).value();
    return scenario.nodes[scenario.find("pool:3").value_or(0)].clock.offset;
  };
  EXPECT_EQ(clock_of(""), clock_of("[[robots]]\ncount = 9"));
  EXPECT_NE(clock_of(""), clock_of("seed = 2"));
}

TEST(Scenario, ResolvesEachFormOfTarget) {
  const Scenario scenario = parse_scenario("").value();
  const auto ends = [&](std::string_view target) {
    const NodeRange range = scenario.resolve(target).value();
    return std::vector{range.first, range.end};
  };
  EXPECT_THAT(ends("relays"), ElementsAre(400, 404));
  EXPECT_THAT(ends("pickers:3"), ElementsAre(3, 4));
  EXPECT_THAT(ends("pickers:0-39"), ElementsAre(0, 40));
  EXPECT_THAT(ends("pool:25%"), ElementsAre(404, 454));
  EXPECT_THAT(ends("relays:1%"), ElementsAre(400, 401));
  for (const char* wrong : {"relays:4", "relays:2-1", "relays:", "relays:0%", "relays:101%", "x"}) {
    EXPECT_FALSE(scenario.resolve(wrong)) << wrong;
  }
}

TEST(Scenario, ARepeatedFaultIsUndoneBeforeItIsMadeAgain) {
  const Scenario scenario = parse_scenario(R"(
    warmup_s = 0
    duration_s = 6
    faults = [{at_s = 1, for_s = 2, every_s = 2, kind = "kill", target = "relays:0"}])")
                                .value();
  std::vector<std::pair<Duration, bool>> events;
  events.reserve(scenario.timeline.size());
  for (const FaultEvent& event : scenario.timeline) events.emplace_back(event.at, event.made);
  EXPECT_THAT(events, ElementsAre(std::pair(1s, true), std::pair(3s, false), std::pair(3s, true),
                                  std::pair(5s, false), std::pair(5s, true)));
  EXPECT_EQ(scenario.faults[0].in_force(999ms), 0);
  EXPECT_EQ(scenario.faults[0].in_force(3s), 1);
}

TEST(Scenario, AnErrorGivesFileLineKeyAndMend) {
  const std::string fault = "[[faults]]\nat_s = 1\n";
  EXPECT_EQ(error_of("[[robots]]\ncamera_fsp = 1"),
            R"(s.toml:2: robots.camera_fsp: unknown key; did you mean "camera_fps"?)");
  EXPECT_EQ(error_of(fault + "kind = 'kil'"),
            R"(s.toml:3: faults.kind: "kil" is not known; did you mean "kill"?)");
  EXPECT_THAT(error_of(fault + "kind = 'kill'\ntarget = 'relay:0'"),
              HasSubstr(R"(4: faults.target: no group is named "relay"; did you mean "relays"?)"));
  EXPECT_THAT(error_of(fault + "kind = 'kill'"), HasSubstr("faults.target: missing"));
  EXPECT_THAT(error_of(fault + "kind = 'kill'\ntarget = 'pool'\nfactor = 2"),
              HasSubstr("5: faults.factor: unknown key"));
  EXPECT_THAT(error_of(fault + "kind = 'slow'\ntarget = 'pickers'\nfactor = 2"),
              HasSubstr("only servers can be slow"));
  EXPECT_THAT(error_of(fault + "kind = 'wipe'\ntarget = 'pickers'\nat_step = 'synced'"),
              HasSubstr("faults.at_step: goes only with"));
  EXPECT_THAT(error_of("[[robots]]\ntrip_m = [40, 10]"), HasSubstr("the lower first"));
  EXPECT_THAT(error_of("[[robots]]\n[[robots]]"), HasSubstr(R"("pickers" is taken)"));
  EXPECT_THAT(error_of("[[robots]]\nname = '../x'"), HasSubstr("robots.name: must be"));
}

TEST(Scenario, RefusesWhatIsPastItsLimits) {
  EXPECT_THAT(error_of("[[robots]]\ncount = 100000"), HasSubstr("nodes in all"));
  EXPECT_THAT(error_of("faults = [{at_s = 0, every_s = 1e-5, kind = 'kill', target = 'pool'}]"),
              HasSubstr("faults.every_s: makes over"));
}

TEST(Scenario, RealProcessesRefuseTheSimulatorsOwnFaults) {
  const std::string file =
      testing::TempDir() + "leash-only-simulated.toml" + std::to_string(::getpid());
  for (const char* keys : {"kind = 'local_stop'", "kind = 'kill', at_step = 'writing'"}) {
    std::ofstream(file) << "faults = [{at_s = 0, target = 'pickers', " << keys << "}]";
    EXPECT_TRUE(load_scenario(file));
    EXPECT_THAT(load_scenario(file, Runner::kProcesses).error().message,
                HasSubstr("only `leash sim`"));
  }
  std::filesystem::remove(file);
}

TEST(SkewedClock, ReachesIsTheInverseOfRead) {
  for (const std::int64_t drift_ppb : {-10'000'000, -100'000, 0, 100'000, 10'000'000}) {
    const SkewedClock clock{-50ms, drift_ppb};
    for (Instant reading = clock.read(1ms); reading < clock.read(24h); reading += 61'234'567us) {
      const Duration time = clock.reaches(reading);
      ASSERT_GE(clock.read(time), reading);
      ASSERT_LT(clock.read(time - 1us), reading);
    }
  }
}

TEST(Aim, SteeringRelaysCountThoughRobotsHavePiledUpOnAnother) {
  const Scenario scenario =
      parse_scenario("faults = [{at_s = 5, kind = 'kill', target = 'relays:steering:50%'}]")
          .value();
  const auto struck = [&](const std::vector<std::uint32_t>& robots) {
    return scenario.aim(scenario.faults[0], robots);
  };
  EXPECT_EQ(struck({0, 3, 100, 120, 1200, 90, 110, 0, 130}), RelaySet(0b11100));
  EXPECT_EQ(struck({2, 3, 400}), RelaySet(0b100));
  EXPECT_EQ(struck({0, 0}), RelaySet());
}

}  // namespace
}  // namespace leash::lab
