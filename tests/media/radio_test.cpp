// Each rule of a radio, against figures worked out by hand.
#include <cmath>
#include <map>
#include <set>

#include "media/bench.h"

namespace leash::lab {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Pair;

// At 84 Mbit/s a packet of 1,050 bytes takes 100 µs.
std::string one_cell(int robots, std::string_view keys = "", std::string_view faults = "") {
  return fmt::format(
      "duration_s = 100\nfaults = [{}]\nrobots.count = {}\n[[radios]]\ncells = 1\nmbit_s = "
      "84\n{}\n{}",
      faults, robots, keys.find("fade") == keys.npos ? "fade_ms = 0" : "", keys);
}

std::vector<int> robots_by_cell(const Bench& bench) {
  std::vector<int> robots(bench.scenario.radios[0].cells);
  for (NodeIndex robot = 0; robot < bench.scenario.robot_count(); ++robot) {
    if (const auto link = bench.media.association(0, robot)) ++robots[link->cell];
  }
  return robots;
}

TEST(Radio, ATransmissionTakesItsAccessAndDataOverTheFreeAir) {
  Bench bench(one_cell(1, "delay_ms = 8"));
  bench.send(1s, 0, bench.relay, 10);
  bench.send(2s, bench.relay, 0, 1, true);
  // (200 + 10 x 100) / 0.8, and (135 + 100) / 0.8.
  EXPECT_THAT(bench.arrivals(),
              ElementsAre(Pair(1s + 1500us + 8ms, 10), Pair(2s + 294us + 8ms, 1)));
  const records::CellUse use = bench.use().cells.at(0);
  EXPECT_EQ(use.sending, 1794us);
  EXPECT_EQ(use.marked, 294us);
  EXPECT_EQ(use.robot_time, 100s);
}

TEST(Radio, AnAggregateEndsAtItsTimeOrAt64Packets) {
  Bench by_time(one_cell(1, "busy = 0\nburst_ms = 4.05"));
  by_time.send(0s, 0, by_time.relay, 100);
  EXPECT_THAT(by_time.arrivals(),
              ElementsAre(Pair(4200us, 40), Pair(8400us, 40), Pair(10'600us, 20)));
  EXPECT_EQ(by_time.arrived.back().sequence, 80);
  Bench by_count(one_cell(1, "busy = 0\nburst_ms = 100"));
  by_count.send(0s, 0, by_count.relay, 60);
  by_count.send(0s, 0, by_count.relay, 10);
  EXPECT_THAT(by_count.arrivals(), ElementsAre(Pair(6600us, 60), Pair(6600us, 4), Pair(7400us, 6)));
}

TEST(Radio, MarkedPacketsWaitOnlyForTheTransmissionUnderWay) {
  for (const bool marks : {true, false}) {
    Bench bench(one_cell(1, fmt::format("busy = 0\nburst_ms = 4.05\nmarks = {}", marks)));
    bench.send(0s, 0, bench.relay, 80);
    bench.send(1ms, 0, bench.relay, 1, true);
    bench.arrivals();
    EXPECT_EQ(std::ranges::find(bench.arrived, true, &Burst::marked)->at, marks ? 4435us : 8700us);
  }
}

TEST(Radio, AQueueKeepsTheOrderOfSending) {
  Bench bench(one_cell(1, "busy = 0"));
  bench.send(9ms, 0, bench.relay, 1);
  bench.send(2ms, 0, bench.relay, 2);
  EXPECT_THAT(bench.arrivals(), ElementsAre(Pair(9500us, 1), Pair(9500us, 2)));
}

// Three robots send, and the access point has as much for each of them.
TEST(Radio, TheAccessPointIsOneSenderAndServesItsRobotsInTurn) {
  Bench bench(one_cell(3, "collisions = 0\nburst_ms = 0\nqueue_ms = 60000"));
  for (NodeIndex robot = 0; robot < 3; ++robot) {
    bench.send(0s, robot, bench.relay, 3000);
    bench.send(0s, bench.relay, robot, 3000);
  }
  bench.media.advance(3s);
  std::map<NodeIndex, double> from;
  NodeIndex next = 0;
  for (const Burst& burst : bench.arrived) {
    from[burst.from] += 1 / static_cast<double>(bench.arrived.size());
    if (burst.from == bench.relay) {
      ASSERT_EQ(burst.to, next++ % 3);
    }
  }
  EXPECT_THAT(from, Each(Pair(testing::_, testing::DoubleNear(0.25, 0.02))));
}

TEST(Radio, CollisionsWasteAirByTheLogarithmOfTheSendersAndLoseNothing) {
  for (const auto& [senders, share] : {std::pair{1, 0.0}, {10, 0.23}, {400, 0.5}}) {
    Bench bench(one_cell(senders, "burst_ms = 0\nqueue_ms = 60000"));
    for (int robot = 0; robot < senders; ++robot)
      bench.send(0s, robot, bench.relay, 40'000 / senders);
    EXPECT_EQ(bench.packets_arrived(), 40'000);
    const records::CellUse use = bench.use().cells.at(0);
    EXPECT_NEAR(1.0 * use.collided / use.sending, share, 0.015) << senders;
  }
}

TEST(Radio, APacketThatHasWaitedTooLongIsDropped) {
  Bench bench(one_cell(1, "busy = 0\nburst_ms = 4.05\nqueue_ms = 10"));
  bench.send(0s, 0, bench.relay, 200);
  EXPECT_EQ(bench.packets_arrived(), 120);  // Transmissions begin at 0, 4.2 and 8.4 ms.
  EXPECT_EQ(bench.use().cells.at(0).aged_packets, 80);
}

TEST(Radio, FadesLoseRunsOfPacketsThatStillTakeTheirAir) {
  Bench bench(one_cell(1, "fade_every_s = 0.15\nfade_ms = 50"));
  for (Duration at = 0s; at < 100s; at += 1ms) bench.send(at, 0, bench.relay, 1);
  EXPECT_NEAR(bench.packets_arrived(), 75'000, 3000);
  int fades = 0;
  for (std::size_t i = 1; i < bench.arrived.size(); ++i) {
    fades += bench.arrived[i].sequence > bench.arrived[i - 1].sequence + 1 ? 1 : 0;
  }
  EXPECT_NEAR(fades, 500, 60);
  EXPECT_EQ(bench.use().cells.at(0).sending, 100'000 * 375us);
}

TEST(Radio, TheDefaultSiteDealsRobotsByWeightInShuffledOrder) {
  const Bench bench("[[radios]]");
  const std::vector<int> robots = robots_by_cell(bench);
  EXPECT_THAT(std::vector(robots.begin(), robots.begin() + 2), Each(50));
  EXPECT_THAT(std::vector(robots.begin() + 2, robots.end()), Each(testing::AnyOf(16, 17)));
  std::set<int> cells_of_the_first;
  double mean_mbit_s = 0;
  for (NodeIndex robot = 0; robot < 400; ++robot) {
    const Association link = bench.media.association(0, robot).value_or(Association{});
    if (robot < 50) cells_of_the_first.insert(link.cell);
    mean_mbit_s += link.mbit_s / 400;
  }
  EXPECT_GT(cells_of_the_first.size(), 12);
  EXPECT_NEAR(mean_mbit_s, 96.2, 5);
}

TEST(Radio, ARoamEmptiesTheQueuesAndLosesEverythingForItsGap) {
  Bench bench(one_cell(1, "busy = 0\nburst_ms = 4.05\nroam_ms = 100"));
  bench.send(0s, 0, bench.relay, 100);
  bench.media.take(1ms, Drive{0, 0, 40});
  EXPECT_FALSE(bench.media.association(0, 0));
  bench.send(100ms, bench.relay, 0, 2);
  bench.send(101ms, bench.relay, 0, 1);
  EXPECT_THAT(bench.arrivals(), ElementsAre(Pair(4200us, 40), Pair(101'300us, 1)));
  EXPECT_EQ(bench.use().cells.at(0).lost_packets, 62);
}

TEST(Radio, RobotsRoamByDistanceAndNeverIntoAFullCell) {
  Bench bench("[[radios]]\nroam_ms = 1");
  int roams = 0;
  for (int metre = 0; metre < 250; ++metre) {
    for (NodeIndex robot = 0; robot < 400; ++robot) {
      bench.media.take(metre * 10ms, Drive{0, robot, 1});
      roams += bench.media.association(0, robot) ? 0 : 1;
    }
    bench.media.advance(metre * 10ms + 5ms);
    const std::vector<int> robots = robots_by_cell(bench);
    ASSERT_LE(std::max(robots[0], robots[1]), 63);
    ASSERT_LE(*std::max_element(robots.begin() + 2, robots.end()), 21);
  }
  EXPECT_NEAR(roams, 4000, 200);
}

TEST(Radio, TheRobotsOfAFailedAccessPointAreSilentAndThenJoinTwoPlainCells) {
  Bench bench(
      "faults = [{kind = 'radio_down', target = 'wifi:0', at_s = 1, for_s = 60}]\n[[radios]]");
  std::vector<int> expected = robots_by_cell(bench);
  expected[0] = 0;
  bench.media.advance(3999ms);
  EXPECT_EQ(robots_by_cell(bench), expected);
  bench.media.advance(4s);
  const std::vector<int> robots = robots_by_cell(bench);
  EXPECT_EQ(robots[18] + robots[19], expected[18] + expected[19] + 50);
  EXPECT_GT(std::min(robots[18], robots[19]), 30);
  for (const Duration time : {10s, 70s}) {
    for (NodeIndex robot = 0; robot < 400; ++robot) bench.media.take(time, Drive{0, robot, 40});
    bench.media.advance(time + 1s);
    EXPECT_EQ(robots_by_cell(bench)[0] > 0, time > 61s);
  }
}

TEST(Radio, WithNoAccessPointUpRobotsWaitForOne) {
  Bench bench(one_cell(1, "", "{kind = 'radio_down', target = 'wifi', at_s = 1, for_s = 10}"));
  bench.media.take(2s, Drive{0, 0, 40});
  for (const Duration at : {10'999ms, 11'000ms}) bench.send(at, 0, bench.relay, 1);
  EXPECT_THAT(bench.arrivals(), ElementsAre(Pair(11s + 375us, 1)));
}

TEST(Radio, EachInterfaceOfARobotHasItsOwnRadio) {
  Bench bench(one_cell(1) +
              "[[radios]]\nname = '5g'\nmbit_s = 42\naccess_ms = 0\nbusy = 0\nfade_ms = 0");
  bench.send(0s, 0, bench.relay, 1, false, 1);
  bench.send(0s, 0, bench.relay, 1, false, 0);
  EXPECT_THAT(bench.arrivals(), ElementsAre(Pair(200us, 1), Pair(375us, 1)));
  EXPECT_EQ(bench.media.association(1, 0).value_or(Association{}).mbit_s, 42);
}

}  // namespace
}  // namespace leash::lab
