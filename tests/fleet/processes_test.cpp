// A run's own life: how it ends, and how it is spread over machines.
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <set>
#include <thread>

#include "fleet/small_fleet.h"
#include "keys/key_files.h"
#include "lab/audit/robot_log.h"
#include "lab/audit/run.h"
#include "lab/records/folder.h"
#include "lab/run/crowd.h"
#include "lab/run/process/child.h"

namespace leash::lab {
namespace {

namespace fs = std::filesystem;

Child start_run(const Scenario& scenario, const RunOptions& options) {
  return or_throw(Child::start("leash", "run", [&] {
    std::signal(SIGINT, SIG_DFL);  // A shell ignores it for what it runs in the background.
    return run_scenario(scenario, options).map([](const RunOutcome&) {});
  }));
}

// Robots start last.
void wait_for_robot(const fs::path& dir, const std::string& robot) {
  while (records::log_folders(dir, robot).empty()) std::this_thread::sleep_for(10ms);
}

class Interrupted : public testing::TestWithParam<int> {};

TEST_P(Interrupted, LeavesNoProcess) {
  prctl(PR_SET_CHILD_SUBREAPER, 1);  // Orphans become ours, and one that lives hangs the test.
  const log::rig::ScratchFolder dir;
  const Scenario scenario = small_fleet("[[faults]]\nat_s = 0\nkind = 'pause'\ntarget = 'pool'");
  Child run = start_run(scenario, {dir.path()});
  wait_for_robot(dir.path(), "pickers:3");
  run.signal(GetParam());
  const ExitStatus ending = run.wait();
  EXPECT_EQ(ending.signal, GetParam() == SIGKILL ? SIGKILL : 0);
  EXPECT_FALSE(ending.clean());
  int orphans = 0;
  while (wait(nullptr) > 0) ++orphans;
  EXPECT_EQ(orphans, GetParam() == SIGKILL ? scenario.nodes.size() + 2 : 0);
  EXPECT_FALSE(report::conclude({dir.path()}));
}

INSTANTIATE_TEST_SUITE_P(By, Interrupted, testing::Values(SIGINT, SIGTERM, SIGKILL));

TEST(Run, TellsOfANodeThatCrashes) {
  const log::rig::ScratchFolder dir;
  RunOptions options{dir.path()};
  options.cast.server = [](Station& station) {
    return station.name() == "pool:1" ? fail("on purpose") : run_server(station);
  };
  const RunOutcome outcome = or_throw(run_scenario(small_fleet(), options));
  ASSERT_EQ(outcome.crashes.size(), 1);
  EXPECT_TRUE(outcome.crashes[0].starts_with("pool:1 exited with status 1")) << outcome.crashes[0];
  EXPECT_EQ(or_throw(report::conclude({dir.path()})).crashes.size(), 1);
}

TEST(Run, RobotsShareAProcessUnlessAFaultNeedsTheirOwn) {
  const log::rig::ScratchFolder dir;
  const Scenario scenario = small_fleet(fault("kill", "pickers:1") + fault("cut", "pickers:3"));
  const std::vector<NodeIndex> robots{0, 1, 2, 3};
  EXPECT_EQ(form_crowds(scenario, robots, 1), (std::vector<Crowd>{{2, 3}}));
  EXPECT_EQ(form_crowds(scenario, robots, 0), (std::vector<Crowd>{{0, 2, 3}}));
  or_throw(run_scenario(scenario, {.dir = dir.path(), .lone_robots = 0}));
  const audit::Report report = or_throw(report::conclude({dir.path()}));
  expect_kept_and_driving_at_end(report);
  EXPECT_GT(report.metres, 6) << "which is all that the lone robot could drive";
  EXPECT_EQ(report.costs.at("robots").nodes, 4);
  ASSERT_EQ(report.unchecked.size(), 1);
  EXPECT_TRUE(report.unchecked[0].starts_with("P4 and P5 as on a real board, for the 3 of 4"));
}

void kill_child_of(const Child& run, const std::string& title) {
  std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", run.pid()));
  for (pid_t child = 0; children >> child;) {
    std::string name;
    std::ifstream(fmt::format("/proc/{}/comm", child)) >> name;
    if (name == title && kill(child, SIGKILL) == 0) return;
  }
}

TEST(Run, AKilledCrowdKeepsWhatItsRobotsHadSynced) {
  const log::rig::ScratchFolder dir;
  Child run = start_run(small_fleet(), {.dir = dir.path(), .lone_robots = 1});
  wait_for_robot(dir.path(), "pickers:3");
  std::this_thread::sleep_for(2s);
  kill_child_of(run, "leash-crowd");
  run.wait();
  const audit::Report report = or_throw(report::conclude({dir.path()}));
  EXPECT_EQ(report.crashes.size(), 3);
  EXPECT_EQ(report.verdict.broken[audit::kLogged].count, 0) << "BROKEN PROMISE";
  EXPECT_GT(report.metres, 0);
}

// Runs the program, and kills one of its nodes from outside the scenario.
int status_after_crash_of(const std::string& title) {
  const log::rig::ScratchFolder dir;
  const fs::path scenario = dir.path() / "fleet.toml";
  const fs::path out = dir.path() / "out";
  or_throw(records::write_text(scenario, small_fleet().text));
  Child run = or_throw(Child::start("leash", "run", [&]() -> Result<> {
    execl(LEASH_PROGRAM, "leash", "run", scenario.c_str(), "--out", out.c_str(), nullptr);
    return fail("cannot start {}", LEASH_PROGRAM);
  }));
  wait_for_robot(out, "pickers:3");
  kill_child_of(run, title);
  const int status = run.wait().exit_code;
  Child audit = or_throw(Child::start("leash", "audit", [&]() -> Result<> {
    execl(LEASH_PROGRAM, "leash", "audit", out.c_str(), nullptr);
    return fail("cannot start {}", LEASH_PROGRAM);
  }));
  EXPECT_EQ(audit.wait().exit_code, status);
  return status;
}

TEST(Run, ACrashThatBreaksNoPromiseHasItsOwnStatus) {
  EXPECT_EQ(status_after_crash_of("leash-server"), 3);
}

TEST(Run, ARobotsCrashIsABrokenPromise) { EXPECT_EQ(status_after_crash_of("leash-robot"), 1); }

TEST(Run, GoesOnWithoutItsWatcher) { EXPECT_EQ(status_after_crash_of("leash-watch"), 0); }

TEST(Run, LeavesTheFolderOfARunningOneAlone) {
  const log::rig::ScratchFolder dir;
  const Scenario long_run =
      or_throw(parse_scenario("[[robots]]\ncount = 1\n[[servers]]\ncount = 1"));
  const Child first = start_run(long_run, {dir.path()});
  wait_for_robot(dir.path(), "pickers:0");
  const Result<RunOutcome> second = run_scenario(small_fleet(), {dir.path()});
  ASSERT_FALSE(second);
  EXPECT_TRUE(second.error().message.starts_with("another run is using"));
  EXPECT_EQ(records::log_folders(dir.path(), "pickers:0").size(), 1);
}

TEST(Demo, ReportsOnTheFastModelAndOnBothExpiries) {
  const log::rig::ScratchFolder dir;
  Child demo = or_throw(Child::start("leash", "demo", [&]() -> Result<> {
    execl(LEASH_PROGRAM, "leash", "demo", "--robots", "6", "--seconds", "4", "--out",
          dir.path().c_str(), nullptr);
    return fail("cannot start {}", LEASH_PROGRAM);
  }));
  ASSERT_TRUE(demo.wait().clean());
  for (const auto& [folder, expiry] :
       {std::pair("fast-model", 500ms), std::pair("expiry-500", 500ms),
        std::pair("expiry-1500", 1500ms)}) {
    const audit::Report report = or_throw(report::conclude({dir.path() / folder}));
    EXPECT_EQ(report.limits.expire_after, expiry);
    EXPECT_EQ(report.failovers.size(), 1);
    EXPECT_GT(report.fresh_share, 0);
  }
}

// Each machine has a loopback address of its own.
class TwoMachines : public testing::Test {
 protected:
  TwoMachines() {
    or_throw(io::write_keyring(dir_.path() / "keyring.toml", io::new_keyring()));
    for (std::size_t me = 0; me < 2; ++me) {
      const auto address = [](int machine) {
        return fmt::format("127.{}.{}.{}:17400", getpid() / 256 % 256, getpid() % 256, machine);
      };
      dirs_.push_back(dir_.path() / std::to_string(me));
      options_.push_back({.dir = dirs_.back(),
                          .share = {.machines = {address(1), address(2)},
                                    .me = me,
                                    .keyring = dir_.path() / "keyring.toml"}});
    }
  }

  log::rig::ScratchFolder dir_;
  std::vector<fs::path> dirs_;
  std::vector<RunOptions> options_;
};

TEST_F(TwoMachines, AreAuditedTogether) {
  const Scenario scenario = small_fleet(fault("cut", "relays"));
  Child second = start_run(scenario, options_[1]);
  or_throw(run_scenario(scenario, options_[0]));
  ASSERT_TRUE(second.wait().clean());
  const audit::Report report = or_throw(report::conclude(dirs_));
  expect_kept_and_driving_at_end(report);
  EXPECT_EQ(report.fresh_share_by_second.at(3), 0);
  EXPECT_FALSE(report::conclude({dirs_[0]}));
}

TEST_F(TwoMachines, FoldersOfTwoRunsAreNotJoined) {
  const Scenario scenario = or_throw(parse_scenario(
      "warmup_s = 0\nduration_s = 0.5\nrelays.count = 1\nrobots.count = 2\nservers.count = 1"));
  for (const char* day : {"monday", "tuesday"}) {
    for (const int me : {0, 1}) options_[me].dir = dirs_[me] / day;
    Child second = start_run(scenario, options_[1]);
    or_throw(run_scenario(scenario, options_[0]));
    ASSERT_TRUE(second.wait().clean());
  }
  EXPECT_TRUE(report::conclude({dirs_[0] / "monday", dirs_[1] / "monday"}));
  const auto mixed = report::conclude({dirs_[0] / "monday", dirs_[1] / "tuesday"});
  ASSERT_FALSE(mixed);
  EXPECT_TRUE(mixed.error().message.ends_with("give the folders of one run"));
}

// The radio is on one machine and the site's line on the other, and each has nodes of every kind.
TEST_F(TwoMachines, ShareARadioAndALine) {
  const Scenario scenario = far_fleet(fault("line_down", "site"));
  Child second = start_run(scenario, options_[1]);
  or_throw(run_scenario(scenario, options_[0]));
  ASSERT_TRUE(second.wait().clean());
  const audit::Report report = or_throw(report::conclude(dirs_));
  expect_kept_and_driving_at_end(report);
  EXPECT_EQ(report.fresh_share_by_second.at(3), 0);
  EXPECT_GT(report.media.radios.at("wifi").at(0).air_share, 0);
  // Both machines ran a part of each line.
  const double sent = report.media.lines.at("site").outward.mbit_s;
  EXPECT_GT(sent, 0);
  EXPECT_NEAR(report.media.lines.at("zone").inward.mbit_s, sent, 0.1 * sent);
}

// Robots shape their own links, so those on the other machine must learn which relay is cut.
TEST_F(TwoMachines, AgreeOnWhichRelaySteers) {
  // Robots begin at the relay that answers first, so the warm-up lets them gather at one.
  const Scenario scenario = or_throw(
      parse_scenario("warmup_s = 4\nduration_s = 8" + leash::rig::quick_pool() +
                     "[[robots]]\ncount = 4\n[[faults]]\nat_s = 6\nfor_s = 2\nkind = 'cut'\n"
                     "target = 'relays:steering'\n"));
  Child second = start_run(scenario, options_[1]);
  or_throw(run_scenario(scenario, options_[0]));
  ASSERT_TRUE(second.wait().clean());
  const audit::Report report = or_throw(report::conclude(dirs_));
  expect_kept_and_driving_at_end(report);
  EXPECT_EQ(report.failovers.at(0).without_lease.count(), 4);
  EXPECT_GT(report.fresh_share_by_second.at(7), 0);
  EXPECT_GT(report.fresh_share_by_second.at(11), 0);
  for (const auto& [name, relay] : report.relays) EXPECT_LT(relay.wanting_s, 4 * 6.5) << name;

  const audit::Run run = or_throw(audit::Run::open(dirs_));
  std::set<std::string> cut;
  for (const records::HostRecords& host : run.reader().hosts()) {
    for (const records::Fault& made : host.faults) cut.insert(made.node);
  }
  ASSERT_EQ(cut.size(), 1);
  for (int robot = 0; robot < 4; ++robot) {
    const audit::RobotLog log =
        or_throw(audit::read_log(run.log_folders(fmt::format("pickers:{}", robot))));
    std::string relay_in_cut;
    for (const auto& [tick, relay] : log.boots.at(0)->relays) {
      if (tick * kTickPeriod < 7s) relay_in_cut = relay;
    }
    EXPECT_NE(relay_in_cut, *cut.begin()) << robot;
  }
}

TEST_F(TwoMachines, OneWithAnotherScenarioIsRefused) {
  const Child first = start_run(small_fleet(), options_[0]);
  const Result<RunOutcome> second = run_scenario(small_fleet("weight = 2"), options_[1]);
  ASSERT_FALSE(second);
  EXPECT_TRUE(second.error().message.starts_with("machine 0 has another scenario"));
}

TEST_F(TwoMachines, OneRejoinsAfterItWasAllKilled) {
  const Scenario scenario = small_fleet();
  for (RunOptions& options : options_) options.share.rules = {"relays=0", "pool=0", "pickers=1"};
  options_[1].disks = dir_.path() / "disks";
  options_[1].share.memory = dir_.path() / "memory";
  Child first = start_run(scenario, options_[0]);
  Child second = start_run(scenario, options_[1]);
  wait_for_robot(options_[1].disks, "pickers:3");
  std::this_thread::sleep_for(2s);
  second.kill();

  options_[1].share.rejoin = true;
  or_throw(run_scenario(scenario, options_[1]));
  ASSERT_TRUE(first.wait().clean());
  const audit::Report report = or_throw(report::conclude(dirs_));
  expect_kept_and_driving_at_end(report);
  EXPECT_GT(report.fresh_share_by_second.at(1), 0);
  EXPECT_GT(report.verdict.unconfirmed_commands, 0);
}

}  // namespace
}  // namespace leash::lab
