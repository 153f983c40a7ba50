// Persons who take robots over. The audit judges each run, and knows of two drivers.
#include "base/time.h"
#include "lab/audit/robot_log.h"
#include "lab/records/folder.h"
#include "sim/simulated.h"

namespace leash::sim {
namespace {

using Event = records::Takeover::Event;
using testing::ElementsAre;

std::string rescue(const std::string& more, int relays = 2) {
  return fmt::format(R"(
    warmup_s = 0
    duration_s = 30
    relays.count = {}
    robots = [{{count = 3, trip_m = [40, 40]}}]
    servers = [{{count = 6, median_ms = 100}}, {{name = "new", count = 2, model_version = "fake-2"}}]
    {})",
                     relays, more);
}

std::string person(const std::string& name, const std::string& more) {
  return fmt::format("[[persons]]\nname = '{}'\ntarget = 'pickers:0'\n{}\n", name, more);
}

std::string fault_at(double at_s, double for_s, const std::string& kind, const std::string& target,
                     const std::string& more = "") {
  return fmt::format("[[faults]]\nat_s = {}\nfor_s = {}\nkind = '{}'\ntarget = '{}'\n{}\n", at_s,
                     for_s, kind, target, more);
}

class Rescue : public Simulated {
 public:
  // With no confirmation, the audit would have no takeover to judge.
  explicit Rescue(const std::string& text) : Simulated(text) {
    EXPECT_NE(first(Event::kConfirmed), Duration::max());
  }

  // Of the first robot, in turn. A model is "".
  [[nodiscard]] std::vector<std::string> drivers() const {
    std::vector<std::string> names;
    const auto log = audit::read_log(records::log_folders(dir(), "pickers:0")).value();
    for (const auto& boot : log.boots) {
      for (const audit::LoggedRow& row : boot->rows) {
        if (row.source == records::Source::kPlan && row.confirmed &&
            (names.empty() || names.back() != row.credit->person)) {
          names.push_back(row.credit->person);
        }
      }
    }
    return names;
  }

  [[nodiscard]] double mean_m_s(Duration from, Duration to) const {
    double metres = 0;
    for (const records::Motor& row : robot_.motors) {
      if (from <= row.at && row.at < to) metres += row.velocity.linear_um_s / 50e6;
    }
    return metres / to_seconds(to - from);
  }

  [[nodiscard]] Duration first(Event event) const {
    const auto found = std::ranges::find(robot_.takeovers, event, &records::Takeover::event);
    return found == robot_.takeovers.end() ? Duration::max() : found->at;
  }

 private:
  const records::RobotRecords robot_ = records().read("pickers:0").value();
};

TEST(Persons, TakeARobotDriveItAtTheCappedSpeedAndHandItBack) {
  const Rescue run(rescue(person("ana", "at_s = 8\nfor_s = 12\nv = -0.9")));
  EXPECT_THAT(run.drivers(), ElementsAre("", "ana:0", ""));
  EXPECT_LT(run.first(Event::kConfirmed) - run.first(Event::kTakes), 200ms);
  EXPECT_NEAR(run.mean_m_s(10s, 20s), -0.5, 0.005);
  EXPECT_GT(run.mean_m_s(23s, 30s), 0.5);
}

TEST(Persons, DriveOverAQuarterSecondsRoundTripAndNotOverHalfASecond) {
  const auto mean_m_s = [](int delay_ms) {
    return Rescue(rescue(person("ana", fmt::format("at_s = 5\ndelay_ms = {}", delay_ms))))
        .mean_m_s(12s, 30s);
  };
  EXPECT_LT(mean_m_s(125), 0.9 * -0.3);
  EXPECT_EQ(mean_m_s(250), 0);
}

TEST(Persons, TakeARobotInOneRoundTrip) {
  const Rescue run(rescue(person("ana", "at_s = 5\ndelay_ms = 125"), 3));
  EXPECT_LT(run.first(Event::kConfirmed) - run.first(Event::kTakes), 450ms);
}

TEST(Persons, GetEveryFrameOnlyWhereTheLeaseIsShort) {
  const auto each_s = [](int delay_ms) {
    const Rescue run(rescue(person("ana", fmt::format("at_s = 5\ndelay_ms = {}", delay_ms))));
    EXPECT_NEAR(run.mean_m_s(12s, 30s), -0.3, 0.003);
    const auto commands = run.records().read("pickers:0").value().commands;
    const auto counts = [](auto& one) { return one.at >= 12s && one.at < 30s; };
    return static_cast<double>(std::ranges::count_if(commands, counts)) / 18;
  };
  EXPECT_NEAR(each_s(30), 7.5, 0.5);
  EXPECT_NEAR(each_s(190), 15, 0.5);
}

// The mean speed of a robot that shares its site's line with four others.
double m_s_on_line(int mbit_s, double others_metres, int first_seed = 1) {
  double m_s = 0;
  for (int seed = first_seed; seed < first_seed + 4; ++seed) {
    const Rescue run(fmt::format("seed = {}\nplaces = [{{name = 'zone'}}, {{name = 'shop', relays "
                                 "= 2, line_mbit_s = {}}}]",
                                 seed, mbit_s) +
                     R"(
      duration_s = 40
      paths = [{between = ["shop", "zone"], round_trip_ms = 20}]
      robots = [{name = "pickers", place = "shop", count = 1}, {name = "others", place = "shop", count = 4}]
      servers = [{place = "zone", count = 8, median_ms = 120}]
    )" + person("ana", "at_s = 10\nplace = 'zone'\ndelay_ms = 20"));
    m_s += run.mean_m_s(15s, 50s) / 4;
    EXPECT_GT(run.report.groups.at("others").metres, others_metres);
  }
  return m_s;
}

TEST(Persons, ComeFirstOnAThinLine) { EXPECT_LT(m_s_on_line(8, 60), 0.8 * -0.3); }

TEST(Persons, DISABLED_ComeFirstOnALineWhoseQueueIsShorterThanAPicture) {
  for (int seed = 1; seed <= 24; seed += 4) EXPECT_LT(m_s_on_line(6, 5, seed), 0.8 * -0.3) << seed;
}

TEST(Persons, WhoTakeManyRobotsAtOnceSendTheirOrdersToTheOthersOnlyAFewTimes) {
  const Rescue run(R"(
    warmup_s = 0
    duration_s = 4
    relays.count = 2
    robots = [{name = "pickers", count = 30}, {name = "others", count = 60}]
    servers = [{count = 10}]
    persons = [{target = "pickers", at_s = 2}])");
  const records::Reader reader = run.records();
  for (const records::Usage& node : reader.hosts().at(0).usage) {
    if (node.node.starts_with("others")) {
      EXPECT_LT(node.received_bytes, 40'000) << node.node;
    }
  }
  EXPECT_NEAR(run.mean_m_s(3500ms, 4s), -0.3, 0.005);
}

constexpr std::string_view kShops = R"(
  warmup_s = 0
  duration_s = 30
  places = [{name = "zone"}, {name = "c1", relays = 0}, {name = "c2", relays = 0}]
  paths = [{between = ["c1", "zone"], round_trip_ms = 20}, {between = ["c2", "zone"], round_trip_ms = 20}]
  robots = [{name = "pickers", place = "c1", count = 2, trip_m = [99]}, {name = "tugs", place = "c2", count = 1}]
  servers = [{place = "zone", count = 6, median_ms = 60}]
)";

TEST(Persons, OfACustomerAndOfTheVendorTakeARobotFromEachOtherAtHubs) {
  const std::string customer = "place = 'c1'\nsite = 'c1'\n";
  const std::string vendor = "place = 'zone'\n";
  for (const auto& [first, second] : {std::pair(customer, vendor), std::pair(vendor, customer)}) {
    const Rescue run(std::string(kShops) + person("ana", first + "at_s = 4") +
                     person("bob", second + "at_s = 10\nfor_s = 8\nv = 0.1\nfrom_others = true") +
                     person("eve", "at_s = 2\nplace = 'c2'\nsite = 'c2'\nfrom_others = true"));
    EXPECT_THAT(run.drivers(), ElementsAre("", "ana:0", "bob:0", ""));
    EXPECT_NEAR(run.mean_m_s(6s, 10s), -0.3, 0.005);
    EXPECT_NEAR(run.mean_m_s(12s, 18s), 0.1, 0.005);
    EXPECT_GT(run.mean_m_s(22s, 30s), 0.5);
  }
}

TEST(Persons, LeaveARobotStandingWhileTheirDeskIsSilent) {
  for (const char* kind : {"pause", "cut", "kill"}) {
    SCOPED_TRACE(kind);
    const Rescue run(rescue(person("ana", "at_s = 5") + fault_at(10, 10, kind, "ana")));
    EXPECT_THAT(run.drivers(), ElementsAre("", "ana:0"));
    EXPECT_EQ(run.mean_m_s(10800ms, 20s), 0);
    EXPECT_NEAR(run.mean_m_s(25s, 30s), -0.3, 0.005);
  }
}

TEST(Persons, KeepARobotThroughFailoversAndItsOwnEmptyDisk) {
  const Rescue run(rescue(person("ana", "at_s = 5") + fault_at(8, 2, "wipe", "relays:steering") +
                              fault_at(14, 2, "pause", "relays:steering") +
                              fault_at(18, 1, "wipe", "pickers:0") +
                              fault_at(22, 1, "power_loss", "relays"),
                          3));
  EXPECT_THAT(run.drivers(), ElementsAre("", "ana:0"));
  for (const Duration from : {9500ms, 15500ms, 21000ms, 29000ms})
    EXPECT_NEAR(run.mean_m_s(from, from + 500ms), -0.3, 0.02) << to_seconds(from);
}

TEST(Persons, WaitForOneAnotherUnlessTheyTakeTheRobotAway) {
  const std::string ana = person("ana", "at_s = 5\nfor_s = 10");
  const Rescue waits(rescue(ana + person("bob", "at_s = 8\nfor_s = 15\nv = 0.1")));
  EXPECT_NEAR(waits.mean_m_s(7s, 15s), -0.3, 0.005);
  EXPECT_NEAR(waits.mean_m_s(17s, 23s), 0.1, 0.005);
  const Rescue takes(
      rescue(ana + person("bob", "at_s = 8\nfor_s = 15\nv = 0.1\nfrom_others = true")));
  EXPECT_THAT(takes.drivers(), ElementsAre("", "ana:0", "bob:0", ""));
  EXPECT_NEAR(takes.mean_m_s(10s, 23s), 0.1, 0.005);
}

TEST(Persons, WhoTakeARobotAtOnceLeaveItStandingUntilOneTakesItFromTheOther) {
  const Rescue run(rescue(person("ana", "at_s = 5\ndelay_ms = 20") +
                          person("bob", "at_s = 5\nfor_s = 10\nv = 0.1\ndelay_ms = 20")));
  // Bob takes it in order to hand it back, and Ana, who still wants it, then takes it anew. The
  // model's first plan races her, and may drive only between those two moments.
  EXPECT_THAT(run.drivers(), testing::AnyOf(ElementsAre("", "bob:0", "ana:0"),
                                            ElementsAre("", "bob:0", "", "ana:0")));
  const Duration returned = run.first(Event::kHandsBack);
  EXPECT_LE(run.mean_m_s(15s, returned), 0.1);
  EXPECT_NEAR(run.mean_m_s(returned + 1s, returned + 2s), -0.3, 0.005);
  EXPECT_EQ(run.mean_m_s(7s, 15s), 0);
  EXPECT_GT(run.first(Event::kHandsBack), run.first(Event::kTakesFromOthers));
  EXPECT_NEAR(run.mean_m_s(17s, 30s), -0.3, 0.005);
}

TEST(Persons, AreBoundByHoldsLimitsAndStopsButNotByRollouts) {
  const Rescue run(rescue(person("ana", "at_s = 3") + R"(
    [[orders]]
    verb = "model"
    model_version = "fake-2"
    at_s = 6
    [[orders]]
    verb = "hold"
    at_s = 10
    for_s = 4
    [[orders]]
    verb = "limit"
    to = 0.1
    at_s = 16
    for_s = 4
  )" + fault_at(22, 3, "local_stop", "pickers")));
  EXPECT_THAT(run.drivers(), ElementsAre("", "ana:0"));
  EXPECT_NEAR(run.mean_m_s(5s, 10s), -0.3, 0.001);
  EXPECT_EQ(run.mean_m_s(10300ms, 14s), 0);
  EXPECT_NEAR(run.mean_m_s(17s, 20s), -0.1, 0.001);
  EXPECT_EQ(run.mean_m_s(22300ms, 25s), 0);
  EXPECT_NEAR(run.mean_m_s(27s, 30s), -0.3, 0.001);
}

}  // namespace
}  // namespace leash::sim
