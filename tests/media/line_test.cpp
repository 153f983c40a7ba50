// Lines and paths, against figures worked out by hand.
#include "media/bench.h"

namespace leash::lab {
namespace {

using testing::ElementsAre;
using testing::Pair;

// At 8 Mbit/s a packet takes 1 ms. Servers 0 and 1 are in the zone, and server 2 is beyond reach.
std::string site_and_zone(std::string_view site, std::string_view path, std::string_view zone = "",
                          std::string_view faults = "") {
  return fmt::format(R"(
    faults = [{}]
    places = [{{name = "site" {}}}, {{name = "zone", relays = 0 {}}}, {{name = "isle", relays = 0}}]
    paths = [{{between = ["zone", "site"] {}}}]
    robots = [{{count = 1, place = "site"}}]
    servers = [{{count = 2, place = "zone"}}, {{name = "lost", count = 1, place = "isle"}}])",
                     faults, site, zone, path);
}

TEST(Line, APathTakesHalfOfItsRoundTripEachWayAndNoPathLeadsNowhere) {
  Bench bench(site_and_zone("", ", round_trip_ms = 30"));
  bench.send(0s, bench.relay, bench.server, 500);
  bench.send(1s, bench.server, bench.relay, 1);
  bench.send(2s, bench.relay, bench.server + 2, 1);
  EXPECT_THAT(bench.arrivals(), ElementsAre(Pair(15ms, 500), Pair(1015ms, 1)));
  EXPECT_FALSE(has_media_between(bench.scenario, 0, bench.relay));
}

TEST(Line, EachDirectionHasTheRateAndAllFlowsShareIt) {
  Bench bench(site_and_zone(", line_mbit_s = 8", ""));
  bench.send(0s, bench.relay, bench.server, 2);
  bench.send(0s, bench.relay + 1, bench.server + 1, 1, true);
  bench.send(500us, bench.server, bench.relay, 1);
  EXPECT_THAT(bench.arrivals(), testing::UnorderedElementsAre(Pair(1ms, 1), Pair(2ms, 1),
                                                              Pair(3ms, 1), Pair(1500us, 1)));
}

TEST(Line, AFullQueueDropsTheTail) {
  Bench bench(site_and_zone(", line_mbit_s = 8, line_queue_ms = 29.5", ""));
  bench.send(0s, bench.relay, bench.server, 100);
  bench.send(10ms, bench.relay, bench.server, 100);
  EXPECT_EQ(bench.packets_arrived(), 40);
  EXPECT_EQ(bench.arrived[29].sequence, 29);
  EXPECT_EQ(bench.arrived[30].sequence, 100);
  EXPECT_EQ(bench.arrived.back().at, 40ms);
  const records::LineUse use = bench.use().lines.at(0);
  EXPECT_EQ(use.carried_bytes, 40'000);
  EXPECT_EQ(use.dropped_bytes, 160'000);
}

// 1,000 packets take 10 ms on either line, which must not make 20.
TEST(Line, ABurstFlowsThroughTwoLinesAtOnce) {
  Bench bench(site_and_zone(", line_mbit_s = 800", "", ", line_mbit_s = 800"));
  bench.send(0s, bench.relay, bench.server, 1000);
  EXPECT_EQ(bench.packets_arrived(), 1000);
  EXPECT_NEAR(bench.arrived.back().at / 1us, 10'140, 140);
}

TEST(Line, JitterIsUniformAndKeepsOrder) {
  Bench sparse(site_and_zone("", ", jitter_ms = 2"));
  Bench dense(site_and_zone("", ", jitter_ms = 2"));
  for (int i = 0; i < 2000; ++i) {
    sparse.send(i * 10ms, sparse.relay, sparse.server, 1);
    dense.send(i * 100us, dense.relay, dense.server + i % 2, 1);
  }
  Duration extra{};
  for (const auto& [at, packets] : sparse.arrivals()) extra += at % 10ms;
  EXPECT_NEAR(extra / 2000us, 1000, 50);
  EXPECT_TRUE(std::ranges::is_sorted(dense.arrivals()));
  EXPECT_TRUE(std::ranges::is_sorted(dense.arrived, {}, &Burst::sequence));
}

TEST(Line, APathLosesSinglePackets) {
  Bench bench(site_and_zone("", ", loss = 0.1"));
  bench.send(0s, bench.relay, bench.server, 10'000);
  EXPECT_NEAR(bench.packets_arrived(), 9000, 100);
  EXPECT_NEAR(bench.arrived.size(), 900, 100);
  EXPECT_GT(bench.arrived.back().sequence, 9900);
}

TEST(Line, ALineThatIsDownCarriesNothingEitherWay) {
  Bench bench(site_and_zone(", line_mbit_s = 8", "", "",
                            "{kind = 'line_down', target = 'site', at_s = 1, for_s = 1}"));
  bench.send(998'500us, bench.relay, bench.server, 5);
  bench.send(1500ms, bench.server, bench.relay, 1);
  bench.send(2s, bench.server, bench.relay, 1);
  EXPECT_THAT(bench.arrivals(), ElementsAre(Pair(999'500us, 1), Pair(2001ms, 1)));
}

TEST(Line, TheSlowestRateFaultHoldsUntilItIsUndone) {
  Bench bench(site_and_zone("", "", "", R"(
    {kind = 'line_rate', target = 'site', to = 4, at_s = 1, for_s = 1},
    {kind = 'line_rate', target = 'site', to = 8, at_s = 1, for_s = 2})"));
  for (const Duration at : {0s, 1s, 2s, 3s}) bench.send(at, bench.relay, bench.server, 1);
  EXPECT_THAT(bench.arrivals(),
              ElementsAre(Pair(0s, 1), Pair(1002ms, 1), Pair(2001ms, 1), Pair(3s, 1)));
}

// A carrier that reads its socket late must be able to say so.
TEST(Media, ABurstThatIsTakenAfterItsTimeIsSaidToBeLate) {
  Bench bench("[[radios]]");
  bench.media.advance(1s);
  const auto take = [&](Duration at) {
    return bench.media.take({{.at = at, .to = bench.relay}, "x"});
  };
  EXPECT_EQ(take(900ms), 100ms);
  EXPECT_EQ(take(1100ms), 0s);
}

TEST(Line, ARobotReachesAFarRelayByItsRadioAndThenItsLine) {
  Bench bench(R"(
    places = [{name = "site", relays = 0, line_mbit_s = 8}, {name = "zone"}]
    paths = [{between = ["site", "zone"], round_trip_ms = 20}]
    radios = [{place = "site", mbit_s = 84, fade_ms = 0}]
    robots = [{count = 1, place = "site"}]
    servers = [{count = 1, place = "zone"}])");
  bench.send(0s, 0, bench.relay, 1);
  bench.send(1s, bench.relay, 0, 1);
  EXPECT_THAT(bench.arrivals(), ElementsAre(Pair(11'375us, 1), Pair(1s + 11'375us, 1)));
}

}  // namespace
}  // namespace leash::lab
