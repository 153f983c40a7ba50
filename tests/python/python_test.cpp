// Runs each case of cases.py against a relay and a server, and then reads the robot's log.
#include <gmock/gmock.h>

#include <cstdlib>

#include "site/program.h"

namespace leash {
namespace {

class Python : public testing::Test {
 protected:
  void run(const std::string& name, int base_timeout_ms = 0) {
    const std::string output = site.folder() / "output";
    const std::string command =
        fmt::format("{} '{}/tests/python/cases.py' {} '{}' >'{}' 2>&1", PYTHON, LEASH_SOURCE_DIR,
                    name, site.write_robot_config(base_timeout_ms).string(), output);
    const int status = std::system(command.c_str());
    EXPECT_EQ(status, 0) << (test::is_crash(status) ? "CRASHED\n" : "") << test::text_of(output);
  }
  test::Logged logged() { return test::read_log(site.folder() / "log"); }

  // Of the commands that the log vouches for, those that a plan drove.
  std::size_t ticks_driven() {
    return std::ranges::count_if(logged().rows, [](const log::Row& row) {
      return row.confirmed && row.source == log::Source::kPlan;
    });
  }

  test::Site site;
};

TEST_F(Python, ADescriptorGetsEveryTickOnTimeWhileTheInterpreterIsHeld) {
  run("held_with_a_descriptor", 40);
  EXPECT_GT(ticks_driven(), 50);
}

TEST_F(Python, CommandsDoNotPileUpBehindAReaderThatHasStalled) {
  run("stalled_reader");
  EXPECT_GE(logged().count(log::Record::kMissed), 1);
}

TEST_F(Python, TasksHoldsAndTheSignOff) {
  run("tasks");
  EXPECT_EQ(logged().last(log::Record::kEnd).end().unfinished(), 1);
  EXPECT_EQ(site.seen().all().at(0).goal(), test::text_of(site.folder() / "goal"));
}

TEST_F(Python, ARobotThatIsNeverClosedStillEndsCleanly) {
  run("never_closed");
  EXPECT_GT(ticks_driven(), 10);
  EXPECT_EQ(logged().count(log::Record::kEnd), 1);
}

TEST_F(Python, EveryCloserWaitsForTheRobotToEnd) { run("two_closers"); }

TEST_F(Python, ARobotInAWorkerEndsCleanlyAsTheTargetReturns) {
  run("in_a_worker");
  EXPECT_GT(ticks_driven(), 10);
  EXPECT_EQ(logged().count(log::Record::kEnd), 1);
}

TEST_F(Python, ARobotInAnInterruptedWorkerEndsCleanly) {
  run("in_an_interrupted_worker");
  EXPECT_GT(ticks_driven(), 10);
  EXPECT_EQ(logged().count(log::Record::kEnd), 1);
}

TEST_F(Python, AWorkersRobotHasAConsoleThoughItsParentHadOne) { run("in_a_worker_after_another"); }

TEST_F(Python, AForkCostsTheMotorLoopNoPageFault) { run("beside_forks"); }

TEST_F(Python, ABlockedNoticeDoesNotHoldUpTheExit) {
  run("blocked_notice");
  EXPECT_EQ(logged().count(log::Record::kEnd), 1);
}

TEST_F(Python, ABlockedListenerDoesNotHoldUpTheExit) {
  run("blocked_listener_at_exit");
  EXPECT_EQ(logged().count(log::Record::kEnd), 1);
}

TEST_F(Python, AListenerThatWakesAsTheInterpreterEndsDoesNotCrashIt) {
  run("waking_listener_at_exit");
  EXPECT_EQ(logged().count(log::Record::kEnd), 1);
}

TEST_F(Python, AnErrorHookThatWakesAsTheInterpreterEndsDoesNotCrashIt) {
  run("waking_error_hook_at_exit");
  EXPECT_EQ(logged().count(log::Record::kEnd), 1);
}

TEST_F(Python, CtrlCEndsTheWaitForABlockedListener) {
  run("blocked_listener_at_close");
  EXPECT_EQ(logged().count(log::Record::kEnd), 1);
}

TEST_F(Python, TheExitBrakesBeforeItEndsADriverInADaemonProcess) { run("driver_in_a_daemon"); }

TEST_F(Python, AWorkerEndsThoughItsThreadWaitsForItsDaemonProcess) {
  run("a_workers_thread_waits_for_its_daemon");
  EXPECT_EQ(logged().count(log::Record::kEnd), 1);
}

TEST_F(Python, TheExitSurvivesAThreadThatIsStartingARobot) { run("exit_while_starting"); }

TEST_F(Python, BadInputRaisesAnErrorThatSaysWhatToMend) { run("bad_input"); }

TEST_F(Python, TheModuleAndItsStubsHaveTheLibrarysWholeInterface) { run("interface"); }

}  // namespace
}  // namespace leash
