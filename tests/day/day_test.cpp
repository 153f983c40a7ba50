// The example's control room checks each step itself, and fails if one goes wrong.
#include <gmock/gmock.h>

#include <cstdlib>
#include <future>
#include <list>
#include <utility>

#include "host/robot/threads/real_time.h"
#include "lab/audit/audit.h"
#include "lab/run/process/processor_timer.h"
#include "lab/run/process/processors.h"
#include "site/program.h"

namespace leash {
namespace {

using testing::AllOf;
using testing::HasSubstr;

// When the machine held up a bare timer, on the robots' clock, while `work` ran.
std::vector<records::HoldUp> hold_ups_during(const std::function<void()>& work) {
  std::list<lab::ProcessorTimer> timers;
  std::jthread([&] {
    host::run_urgently(pthread_self());
    for (const int processor : lab::allowed_processors())
      timers.emplace_back(lab::RunClock(), processor);
  }).join();
  std::vector<records::HoldUp> all;
  const std::future<void> done = std::async(std::launch::async, work);
  for (bool last_round = false; !last_round;) {
    last_round = done.wait_for(50ms) == std::future_status::ready;
    for (lab::ProcessorTimer& timer : timers) {
      timer.collect([&](const records::HoldUp& one) { all.push_back(one); });
    }
  }
  return all;
}

// Logs alone cannot tell whose fault a missed tick is. As in a run's audit, it breaks a promise
// unless a bare timer was held up then too.
void expect_every_promise_kept(const std::filesystem::path& logs,
                               const std::vector<records::HoldUp>& hold_ups) {
  const audit::Report report = audit::audit_logs({logs}).value();
  EXPECT_EQ(report.robots, 10);
  EXPECT_EQ(report.broken_promises, report.verdict.missed_ticks)
      << "BROKEN PROMISE: " << testing::PrintToString(report.findings);
  for (const auto& robot : std::filesystem::directory_iterator(logs)) {
    const std::vector<log::Record> records = test::read_log(robot).records;
    Duration origin{};
    for (const log::Record& record : records) {
      if (record.has_boot()) origin = Duration(record.boot().tick_origin_us());
      if (!record.has_missed()) continue;
      const Duration due = origin + record.tick() * kTickPeriod;
      Duration longest{};
      Duration stalled{};
      for (const auto [at, late] : hold_ups) {
        if (late < 1ms || at > due + 2 * kTickPeriod || at + late < due - kTickPeriod) continue;
        longest = std::max(longest, late);
        stalled += late + records::HoldUp::kPeriod;
      }
      EXPECT_GE(longest, 8ms) << (stalled > audit::kOutlasted ? "missed amid short stalls: "
                                                              : "BROKEN PROMISE: ")
                              << robot << " missed tick " << record.tick();
    }
  }
}

// On a machine that stalls, the diverted picker may have no plan to cut short.
bool was_cancelled_on_a_plan(const std::string& day) {
  std::string task;
  for (const log::Record& record : test::read_log(day + "/logs/picker-3").records) {
    if (!record.has_instruction()) continue;
    if (std::exchange(task, record.instruction().task()) != "afternoon/bay") continue;
    return testing::Value(
        test::text_of(day + "/picker-3.csv"),
        testing::ContainsRegex(fmt::format(",{},[^,]*,[^,]*,plan,", record.tick())));
  }
  ADD_FAILURE() << "nothing followed the cancelled task";
  return false;
}

TEST(Day, IsWorkedByARealClusterAndItsLogsTellOfIt) {
  const test::Folder folder;
  const std::string day = folder / "day";
  const std::string output = folder / "output";
  const std::string command =
      fmt::format("{} '{}/examples/day/shift.py' --leash '{}' --out '{}' >'{}' 2>&1", PYTHON,
                  LEASH_SOURCE_DIR, LEASH_PROGRAM, day, output);
  int status = 0;
  const auto hold_ups = hold_ups_during([&] { status = std::system(command.c_str()); });
  const std::string text = test::text_of(output);
  ASSERT_THAT(text, AllOf(HasSubstr("all 30 tasks are done"), HasSubstr("drives on nav-1 again"),
                          HasSubstr("10 robots stand for a drill"), HasSubstr("the drill is over"),
                          HasSubstr("all have signed off"), HasSubstr("P5 Logs every command")));
  EXPECT_EQ(status == 0, text.find("show no broken promise") != std::string::npos) << text;
  expect_every_promise_kept(day + "/logs", hold_ups);

  EXPECT_THAT(test::text_of(day + "/status.txt"),
              AllOf(HasSubstr("picker-4: held in traffic for"), HasSubstr("picker-3: signed off"),
                    HasSubstr("yard"), HasSubstr("By day-shift: the shift is over")));

  EXPECT_THAT(test::text_of(day + "/picker-3.ended"),
              HasSubstr("dock DONE\nafternoon/bin DONE\nafternoon/bay CANCELLED\n"
                        "urgent/spill DONE\nurgent/gate DONE\nurgent/yard DROPPED"));
  for (int picker = 0; picker < 10; ++picker) {
    EXPECT_THAT(test::text_of(fmt::format("{}/picker-{}.ended", day, picker)),
                testing::StartsWith("morning/shelf DONE\nmorning/aisle DONE\nmorning/dock DONE\n"));
  }

  const auto log_of = [&](int picker) {
    return test::run(fmt::format("log show {}/logs/picker-{}", day, picker));
  };
  EXPECT_THAT(log_of(0),
              AllOf(HasSubstr("asks for a weight of 8"), HasSubstr("instruction 2, chained"),
                    HasSubstr("for task \"morning/dock\"")));
  EXPECT_THAT(log_of(1), HasSubstr("the speed is limited to 0.3 m/s"));
  EXPECT_THAT(log_of(2),
              AllOf(HasSubstr("model nav-2, or else from nav-1"), HasSubstr("on gpu-canary")));
  EXPECT_THAT(log_of(3), HasSubstr("leaving 1 unfinished: \"urgent/yard\""));
  if (was_cancelled_on_a_plan(day)) {
    EXPECT_THAT(log_of(3), HasSubstr("brakes early: the instruction changed"));
  }
  EXPECT_THAT(log_of(4), HasSubstr("a hold from the fleet manager"));
  EXPECT_THAT(log_of(5), HasSubstr("for task \"again/depot\""));
}

}  // namespace
}  // namespace leash
