// Real processes that share a radio and a line. A stall of the host only delays, so each bound here
// is one that no delay can break.
#include "fleet/small_fleet.h"

namespace leash::lab {
namespace {

audit::Report run(const Scenario& scenario) {
  const log::rig::ScratchFolder dir;
  or_throw(run_scenario(scenario, {dir.path()}));
  return or_throw(report::conclude({dir.path()}));
}

// A frame is 21 packets, which take at least 5.5 ms at 50 Mbit/s. Its own link takes 3 more.
TEST(Media, EachFrameAndAnswerTakesItsAirAndItsPath) {
  const audit::Report report = run(far_fleet("mbit_s = 50\nroam_every_m = 1\nroam_ms = 100\n"));
  expect_kept_and_driving_at_end(report);
  EXPECT_GT(report.budget[audit::kToModel].quantile(0.01), 28ms);
  EXPECT_GT(report.budget[audit::kToRelay].quantile(0.01), 19ms);
  const audit::CellFigures cell = report.media.radios.at("wifi").at(0);
  EXPECT_GT(cell.air_share * 8s, report.verdict.plans * 5500us);
  EXPECT_GT(cell.marked_share, 0);
  EXPECT_GT(cell.lost_share, 0);  // To roams.
  EXPECT_GT(report.media.lines.at("site").outward.mbit_s, 0);
  EXPECT_GT(report.unused_frame_share, 0);
  EXPECT_LT(report.unused_frame_share, 1);
  EXPECT_EQ(report.places.at("site").metres, report.metres);
}

// If each call left only once the last had answered, a slot would work for a third of the time.
TEST(Media, AFarSlotWorksWhileItsAnswersTravel) {
  const audit::Report report = run(or_throw(parse_scenario(R"(
    warmup_s = 4
    duration_s = 8
    places = [{name = "site", relays = 1}, {name = "zone", relays = 0}]
    paths = [{between = ["site", "zone"], round_trip_ms = 120}]
    robots = [{place = "site", count = 10, frame_kb = 4}]
    servers = [{place = "zone", count = 2, median_ms = 60, sigma = 0.03, tail_share = 0}])")));
  expect_kept(report);
  EXPECT_GT(report.metres, 1);
  EXPECT_GT(report.pool_busy, 0.4);
}

class MediumFault : public testing::TestWithParam<std::string> {};

TEST_P(MediumFault, StopsTheFleetUntilItIsUndone) {
  const audit::Report report = run(far_fleet(GetParam()));
  expect_kept_and_driving_at_end(report);
  EXPECT_EQ(report.fresh_share_by_second.at(3), 0);
}

INSTANTIATE_TEST_SUITE_P(Of, MediumFault,
                         testing::Values(fault("radio_down", "wifi:0"), fault("line_down", "zone"),
                                         fault("line_rate", "site", "to = 0.1"),
                                         fault("kill", "site-relays"), fault("cut", "pickers")),
                         [](const auto& test) { return std::to_string(test.index); });

}  // namespace
}  // namespace leash::lab
