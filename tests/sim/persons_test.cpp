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
    return std::ranges::count_if(commands,
                                 [](auto& one) { return one.at >= 12s && one.at < 30s; }) /
           18.0;
  };
  EXPECT_NEAR(each_s(30), 7.5, 0.5);
  EXPECT_NEAR(each_s(190), 15, 0.5);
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
  // Bob takes it in order to hand it back, and Ana, who still wants it, then takes it anew. She is
  // quicker than the model's first plan.
  EXPECT_THAT(run.drivers(), ElementsAre("", "bob:0", "ana:0"));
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
