#include <gmock/gmock.h>

#include <atomic>
#include <optional>
#include <thread>

#include "leash/robot.h"
#include "models/images/photographs.h"
#include "site/program.h"

namespace leash {
namespace {

using test::eventually;
using testing::AllOf;
using testing::Contains;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::Pair;

class TaskTest : public testing::Test, public DeadlineMotorBase {
 protected:
  bool at_rest() noexcept override { return true; }
  void send(const MotorCommand& command) noexcept override { speed = command.linear_m_s; }

  void TearDown() override {
    camera = {};
    robot.reset();
  }

  // `keys` go at the top of its config.
  void start(const std::string& keys = "") {
    const std::string config = keys + test::text_of(site.write_robot_config());
    robot.emplace(site.folder().write("robot.toml", config), *this,
                  [this](const std::string& sentence) { notices.add(sentence); });
    robot->on_answer([this](const Answer& answer) { answers.add(answer); });
    robot->on_task_end([this](const TaskStatus& status) { ends.add({status.id, status.state}); });
    camera = std::jthread([this](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(66ms)) {
        std::vector<float> state(test::Site::kDoneAt + 1);
        state.back() = done;
        if (wrist_works) robot->add_view("wrist", RobotClock::now() - 10ms, "a gripper");
        robot->add_frame(RobotClock::now(), "a picture", state);
      }
    });
  }

  bool drives() {
    return eventually([&] { return speed == 0.5; });
  }
  bool stands_as(Robot::State state) {
    return eventually([&] { return speed == 0 && robot->state() == state; });
  }
  bool answered(TaskId task) {
    return eventually(
        [&] { return answers.any([&](const Answer& one) { return one.task == task; }); });
  }
  bool warned(const std::string& words) {
    return eventually([&] { return testing::Value(notices.all(), Contains(HasSubstr(words))); });
  }
  std::vector<TaskId> finished() {
    std::vector<TaskId> tasks;
    for (const Answer& answer : answers.all()) {
      if (answer.done) tasks.push_back(answer.task);
    }
    return tasks;
  }
  test::Logged end() {
    TearDown();
    return test::read_log(site.folder() / "log");
  }

  test::Site site;
  std::atomic<double> speed = 0;
  std::atomic<float> done = 0.25;
  std::atomic<bool> wrist_works = false;
  test::Shared<std::string> notices;
  test::Shared<Answer> answers;
  test::Shared<std::pair<TaskId, TaskState>> ends;
  std::optional<Robot> robot;
  std::jthread camera;
};

TEST_F(TaskTest, NamedValuesComeWithEachPlanAndDoneEndsEachTaskOnce) {
  start();
  const TaskId first = robot->queue_task({"to the shelf"});
  const TaskId second = robot->queue_task({"to the dock"});
  ASSERT_TRUE(drives());
  ASSERT_TRUE(answered(first));
  const Answer answer = answers.all().front();
  EXPECT_THAT(answer.values, ElementsAre(Pair("copy", 0.25), Pair("done", 0.25)));
  EXPECT_EQ(answer.model_version, "v1");
  EXPECT_THAT(finished(), testing::IsEmpty());

  done = 1;
  ASSERT_TRUE(stands_as(Robot::State::kParked));
  const test::Logged logged = end();
  EXPECT_THAT(finished(), ElementsAre(first, second));
  EXPECT_EQ(logged.count(log::Record::kDone), 2);
}

TEST_F(TaskTest, SoftwareCanFinishATaskAndTheNextTakesOverWithNoBrake) {
  start();
  const TaskId first = robot->set_task({"to the shelf"});
  const TaskId second = robot->queue_task({"to the dock"});
  ASSERT_TRUE(drives());
  robot->finish_task(second);
  robot->finish_task(first);
  ASSERT_TRUE(answered(second));
  for (const log::Record& record : end().records) {
    EXPECT_NE(record.brake().reason(), log::Brake::NEW_INSTRUCTION);
  }
}

TEST_F(TaskTest, AnUrgentTaskGoesFirstAndLosesNoOtherAndEachEndsOnce) {
  using enum TaskState;
  start();
  const TaskId first = robot->queue_task({"to the shelf"});
  const TaskId second = robot->queue_task({"to the dock"});
  const TaskId third = robot->queue_task({"to the charger"});
  ASSERT_TRUE(drives());
  robot->set_hold(true);
  const TaskId urgent = robot->insert_task({"arrive at the spill"});
  const TaskId bad = robot->insert_task({"anywhere", "", -1});
  EXPECT_EQ(robot->task_status(bad).state, kRefused);
  EXPECT_THAT(robot->task_status(bad).reason, HasSubstr("priority of -1"));
  EXPECT_TRUE(robot->cancel_task(second));
  EXPECT_THAT(robot->tasks(), ElementsAre(Field(&OpenTask::id, urgent), Field(&OpenTask::id, first),
                                          Field(&OpenTask::instruction, "to the charger")));
  robot->set_hold(false);
  ASSERT_TRUE(eventually([&] { return robot->task_status(urgent).state == kDone; }));
  ASSERT_TRUE(
      eventually([&] { return answers.all().back().task == first && !finished().empty(); }));
  ASSERT_TRUE(drives());

  const log::End signed_off = end().last(log::Record::kEnd).end();
  EXPECT_EQ(signed_off.unfinished(), 2);
  EXPECT_THAT(signed_off.tasks(), ElementsAre("to the shelf", "to the charger"));
  EXPECT_THAT(ends.all(),
              ElementsAre(Pair(bad, kRefused), Pair(second, kCancelled), Pair(urgent, kDone),
                          Pair(first, kDropped), Pair(third, kDropped)));
}

TEST_F(TaskTest, CancellingTheCurrentTaskEndsItsPlan) {
  start();
  const TaskId first = robot->queue_task({"to the shelf"});
  const TaskId second = robot->queue_task({"to the dock"});
  ASSERT_TRUE(drives());
  EXPECT_TRUE(robot->cancel_task(first));
  ASSERT_TRUE(answered(second));
  EXPECT_FALSE(robot->cancel_task(first));
  EXPECT_EQ(end().last(log::Record::kInstruction).instruction().chained(), 0);
}

TEST_F(TaskTest, ARestartShowsThatItsOrdersWereLost) {
  start();
  const TaskId before = robot->set_task({"go"});
  const std::uint64_t boot = robot->boot();
  TearDown();
  start();
  robot->set_task({"go"});
  EXPECT_NE(robot->boot(), boot);
  EXPECT_EQ(robot->task_status(before).state, TaskState::kUnknown);
  EXPECT_FALSE(robot->cancel_task(before));
  EXPECT_TRUE(drives());
}

TEST_F(TaskTest, AListenerThatAnswersEachEndWithATaskDoesNotHoldUpTheExit) {
  start();
  Robot* raw = &*robot;
  robot->on_task_end([raw](const TaskStatus&) { raw->queue_task({"again"}); });
  robot->set_task({"go"});
  EXPECT_TRUE(drives());
}

TEST_F(TaskTest, AHoldIsNoFaultDrawsNoServerAndHidesNoFault) {
  start();
  robot->set_instruction("go");
  ASSERT_TRUE(drives());
  // On a busy machine a robot may rightly halt as it starts.
  const auto since = [this, earlier = std::ssize(notices.all())] {
    const std::vector<std::string> all = notices.all();
    return std::vector(all.begin() + earlier, all.end());
  };
  robot->set_hold(true);
  ASSERT_TRUE(stands_as(Robot::State::kHeld));
  std::this_thread::sleep_for(500ms);
  const std::size_t calls = site.seen().all().size();
  std::this_thread::sleep_for(1500ms);
  EXPECT_EQ(site.seen().all().size(), calls);
  EXPECT_THAT(since(), testing::Not(Contains(HasSubstr("halted:"))));

  robot->set_local_stop(true);
  EXPECT_TRUE(stands_as(Robot::State::kHalted));
  robot->set_local_stop(false);
  EXPECT_TRUE(stands_as(Robot::State::kHeld));
  robot->set_hold(false);
  ASSERT_TRUE(drives());

  robot->set_hold(true);
  camera = {};
  EXPECT_TRUE(eventually(
      [&] { return testing::Value(since(), Contains(HasSubstr("halted: the camera"))); }));
}

TEST_F(TaskTest, TheModelSeesEachCameraAndTheGoalAndASilentCameraHalts) {
  wrist_works = true;
  start("cameras = ['wrist']\n");
  robot->set_task({"to this shelf", models::photograph()});
  ASSERT_TRUE(drives());
  const wire::Observation seen = site.seen().all().back();
  EXPECT_THAT(seen.images(), ElementsAre("a picture"));
  ASSERT_EQ(seen.views_size(), 1);
  EXPECT_EQ(seen.views(0).camera(), "wrist");
  EXPECT_EQ(seen.views(0).image(), "a gripper");
  EXPECT_TRUE(seen.goal() == models::photograph());

  ASSERT_TRUE(answered(robot->set_task({"anywhere"})));
  EXPECT_EQ(site.seen().all().back().goal(), "");
  wrist_works = false;
  EXPECT_TRUE(stands_as(Robot::State::kHalted));
}

TEST_F(TaskTest, APinChangesWhileItDrives) {
  start();
  robot->set_instruction("go");
  ASSERT_TRUE(drives());
  robot->set_model("v2");
  ASSERT_TRUE(stands_as(Robot::State::kWaiting));
  robot->set_model("v1");
  EXPECT_TRUE(drives());
}

TEST_F(TaskTest, BadOrdersAreNamedAndChangeNothingElse) {
  start();
  const TaskId task = robot->set_task({"go"});
  robot->set_priority(task, -1);
  EXPECT_THROW(robot->set_model(std::string(200, 'v')), std::invalid_argument);
  EXPECT_THROW(robot->set_model("v2", std::string(129, 'v')), std::invalid_argument);
  robot->add_view("mast", RobotClock::now(), "a ceiling");
  robot->queue_task({"far", std::string(300'000, 'x')});
  for (const char* words : {"priority of -1", "\"mast\"", "goal image of 300000"}) {
    EXPECT_TRUE(warned(words)) << words;
  }
  EXPECT_TRUE(drives());
}

TEST_F(TaskTest, ATinyPriorityIsNotTakenForNone) {
  start();
  robot->set_task({"go", "", 1e-50});
  ASSERT_TRUE(drives());
  EXPECT_THAT(end().last(log::Record::kPriority).priority().weight(),
              AllOf(testing::Gt(0), testing::Lt(1e-6)));
}

TEST_F(TaskTest, BadKeysAreRefused) {
  for (const std::string keys :
       {"fallback_version = 'a'", "cameras = ['a', 'a']", "cameras = ['a/b']", "priority = 0"}) {
    EXPECT_THAT([&] { start(keys + "\n"); },
                testing::ThrowsMessage<std::runtime_error>(
                    AllOf(HasSubstr("robot.toml:1"), HasSubstr(keys.substr(0, 7)))));
  }
}

}  // namespace
}  // namespace leash
