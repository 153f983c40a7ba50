#include "robot/robot.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <vector>

#include "guard/fixtures.h"
#include "rig/puppet.h"
#include "rig/test_robot.h"

namespace leash::robot {
namespace {

using guard::Refusal;
using testing::ElementsAre;
using testing::IsEmpty;

// Echoes heartbeats and asks for every frame. It sends plans only when told to.
class PuppetRelay final : public rig::Puppet {
 public:
  PuppetRelay(rig::Switchboard& board, const std::string& name)
      : Puppet(board, name, wire::Role::kRelay), switchboard_(board) {}

  void send_plan(const wire::Frame& frame, std::uint32_t under_epoch) {
    wire::Envelope message;
    wire::Plan& plan = *message.mutable_plan();
    plan.set_robot("picker");
    *plan.mutable_frame() = frame.id();
    plan.set_epoch(under_epoch);
    plan.set_checksum(wire::checksum(frame.observation()));
    plan.set_step_us(100'000);
    plan.mutable_linear_um_s()->Resize(20, 1'000'000);
    plan.mutable_angular_urad_s()->Resize(20, 0);
    plan.set_server("server");
    plan.mutable_model_version()->set_name("model");
    send("picker", message);
  }

  std::vector<wire::Frame> frames;
  std::uint32_t epoch = 0;  // The last that it was granted.
  int heartbeats = 0;
  wire::Heartbeat first_halted;
  wire::Heartbeat last;
  wire::Welcome welcome = wire::OPEN;
  std::uint32_t reach = 100;
  wire::Cause cause = wire::NO_CAUSE;
  std::optional<wire::Ticket> ticket;
  wire::Ticket brought;
  bool in_turn = true;
  bool has_air = true;
  bool silent = false;
  std::string goal;
  int goals = 0;
  int goals_lost = 0;
  std::function<bool()> loses = [] { return false; };
  Duration delay{};
  Duration jitter{};  // Four echoes in eight are this late.

 private:
  void hear(const std::string& peer, const wire::Envelope& message) override {
    if (message.has_frame()) frames.push_back(message.frame());
    if (message.has_goal() && ++goals > goals_lost) goal = message.goal().image();
    if (!message.has_heartbeat() || silent || loses()) return;
    if (message.heartbeat().epoch() > epoch) brought = message.heartbeat().ticket();
    epoch = std::max(epoch, message.heartbeat().epoch());
    last = message.heartbeat();
    if (first_halted.motion() != wire::HALTED) first_halted = message.heartbeat();
    wire::Envelope reply;
    wire::Echo& echo = *reply.mutable_echo();
    echo.set_heartbeat_sent_us(message.heartbeat().sent_us());
    echo.set_sequence(++heartbeats);
    echo.set_welcome(welcome);
    echo.set_in_turn(in_turn);
    echo.set_reach(reach);
    if (ticket) *echo.mutable_ticket() = *ticket;
    echo.set_cause(cause);
    echo.set_goal_digest(wire::goal_digest(goal));
    has_air ? echo.set_send_from_us(0) : echo.set_short_of_air(true);
    if (!frames.empty()) echo.set_frame(frames.back().id().number());
    echo.set_epoch(message.heartbeat().epoch());
    switchboard_.after(delay + heartbeats / 4 % 2 * jitter, [=, this] { send(peer, reply); });
  }

  rig::Switchboard& switchboard_;
};

class RobotTest : public testing::Test {
 protected:
  RobotTest() {
    robot_.pilot().set_instruction(board_.now(), "go");
    robot_.frame_period = 66ms;
    board_.run_for(8s);  // Long enough to settle on the relay that it prefers.
    if (standby_->epoch > primary_->epoch) std::swap(primary_, standby_);
  }

  void TearDown() override {
    EXPECT_THAT(robot_.broken_promises(), IsEmpty());
    EXPECT_GT(robot_.pilot().tally().driven_um, 0);
  }

  void drive_for(PuppetRelay& relay, Duration time) {
    for (const Instant end = board_.now() + time; board_.now() < end; board_.run_for(100ms)) {
      if (!relay.frames.empty()) relay.send_plan(relay.frames.back(), relay.epoch);
    }
  }

  bool fails_over_within(Duration limit) {
    return board_.run_until([&] { return standby_->epoch > primary_->epoch; }, limit);
  }

  [[nodiscard]] std::int32_t speed() const { return robot_.motors.speed(board_.now()).linear_um_s; }

  rig::Switchboard board_;
  PuppetRelay east_{board_, "east"};
  PuppetRelay west_{board_, "west"};
  PuppetRelay* primary_ = &east_;
  PuppetRelay* standby_ = &west_;
  rig::TestRobot robot_{board_, "picker", {}, {"east", "west"}};
};

TEST_F(RobotTest, StopsWhenHeartbeatsGoOnAndPlansStop) {
  drive_for(*primary_, 1s);
  EXPECT_EQ(speed(), 1'000'000);
  const int heartbeats = primary_->heartbeats;
  board_.run_for(700ms);
  EXPECT_EQ(speed(), 0);
  EXPECT_GT(primary_->heartbeats, heartbeats + 1);
}

TEST_F(RobotTest, TellsItsRelayThatPlansAreOfNoUseAndWhyInOneHeartbeat) {
  drive_for(*primary_, 1s);
  robot_.reports_rest = false;
  robot_.freeze_for(40ms);
  board_.run_for(2s);
  EXPECT_EQ(primary_->first_halted.motion(), wire::HALTED);
  EXPECT_EQ(primary_->first_halted.telemetry().hindrance(), log::Hindrance::BASE_NOT_AT_REST);
}

TEST_F(RobotTest, IsHaltedWhileFramesComeAndNoTickEnds) {
  drive_for(*primary_, 1s);
  EXPECT_EQ(robot_.pilot().motion(board_.now()), wire::DRIVING);
  const Instant later = board_.now() + 1100ms;
  robot_.pilot().note_frame(later, robot_.capture(later), later);
  EXPECT_EQ(robot_.pilot().motion(later), wire::HALTED);
  EXPECT_EQ(robot_.pilot().own_hindrance(later), log::Hindrance::COMMANDS_LATE);
}

TEST_F(RobotTest, AHoldBrakesFromTheNextTickAndItsWaitStandsStill) {
  drive_for(*primary_, 1s);
  robot_.local_stop = robot_.only_held = true;
  board_.run_for(kTickPeriod);
  EXPECT_EQ(speed(), 920'000);
  drive_for(*primary_, 1s);
  const std::uint32_t waited_ms = primary_->last.waited_ms();
  drive_for(*primary_, 10s);
  EXPECT_EQ(speed(), 0);
  EXPECT_EQ(primary_->last.motion(), wire::PARKED);
  EXPECT_NEAR(primary_->last.held_ms(), 11'000, 300);
  EXPECT_NEAR(primary_->last.waited_ms(), waited_ms, 20);
  EXPECT_NE(primary_->first_halted.motion(), wire::HALTED);

  robot_.local_stop = robot_.only_held = false;
  drive_for(*primary_, 1s);
  EXPECT_FALSE(primary_->last.has_held_ms());
  EXPECT_EQ(speed(), 1'000'000);
}

TEST_F(RobotTest, SignsOffOnlyAtRestAndRepeatsItUntilItIsEchoed) {
  drive_for(*primary_, 1s);
  const std::string long_name(4096, 'x');
  robot_.logic().shut_down(board_.now(), std::vector<std::string_view>(12, long_name));
  int lost = 0;
  primary_->loses = [&] { return robot_.pilot().done() && ++lost <= 2; };
  standby_->silent = true;
  ASSERT_TRUE(board_.run_until([&] { return primary_->last.has_sign_off(); }, 1s));
  EXPECT_EQ(speed(), 0);
  EXPECT_FALSE(robot_.logic().done());
  EXPECT_EQ(primary_->last.sign_off().unfinished(), 12);
  EXPECT_LT(primary_->last.ByteSizeLong(), 1400);
  EXPECT_NE(primary_->first_halted.motion(), wire::HALTED);
  EXPECT_TRUE(board_.run_until([&] { return robot_.logic().done(); }, 20ms));
}

TEST_F(RobotTest, WaitsThreeSecondsAtMostForARelayToHearItsSignOff) {
  drive_for(*primary_, 1s);
  primary_->silent = standby_->silent = true;
  robot_.logic().shut_down(board_.now(), {});
  EXPECT_TRUE(board_.run_until([&] { return robot_.pilot().done(); }, 500ms));
  EXPECT_EQ(speed(), 0);
  EXPECT_FALSE(board_.run_until([&] { return robot_.logic().done(); }, 2900ms));
  EXPECT_TRUE(board_.run_until([&] { return robot_.logic().done(); }, 200ms));
}

TEST_F(RobotTest, DoesNotSignOffWhileItsBaseMayBeMoving) {
  drive_for(*primary_, 1s);
  robot_.reports_rest = false;
  robot_.freeze_for(60ms);
  board_.run_for(100ms);
  robot_.logic().shut_down(board_.now(), {});
  board_.run_for(1s);
  EXPECT_TRUE(robot_.logic().done());
  EXPECT_FALSE(primary_->last.has_sign_off());
}

TEST_F(RobotTest, RefusesPlansThatTheNetworkHeldForTwoSeconds) {
  drive_for(*primary_, 1s);
  const auto driven = robot_.motors.frames();
  robot_.port.hold_until(board_.now() + 2s);
  drive_for(*primary_, 1s);
  board_.run_for(1500ms);
  EXPECT_EQ(robot_.motors.frames(), driven);
  EXPECT_EQ(speed(), 0);
}

TEST_F(RobotTest, RefusesA600MsOldFramesPlanHoweverNewTheMessage) {
  const wire::Frame old = primary_->frames.back();
  board_.run_for(600ms);
  primary_->send_plan(old, primary_->epoch);
  board_.run_for(100ms);
  EXPECT_EQ(robot_.refused(Refusal::kTooOld), 1);
  EXPECT_THAT(robot_.motors.frames(), IsEmpty());
  drive_for(*primary_, 100ms);
}

TEST_F(RobotTest, RefusesOneFramesNumberWithAnothersChecksum) {
  wire::Frame mixed = primary_->frames.back();
  mixed.set_observation(primary_->frames.front().observation());
  primary_->send_plan(mixed, primary_->epoch);
  board_.run_for(100ms);
  EXPECT_EQ(robot_.refused(Refusal::kWrongChecksum), 1);
  EXPECT_THAT(robot_.motors.frames(), IsEmpty());
  drive_for(*primary_, 100ms);
}

TEST_F(RobotTest, TwoRelaysSendingTenTenTwelveElevenGiveTenThenTwelve) {
  const std::vector<wire::Frame> frames(primary_->frames.end() - 3, primary_->frames.end());
  for (const int index : {0, 0, 2, 1}) {
    standby_->send_plan(frames[index], primary_->epoch);
    standby_->send_plan(frames[index], primary_->epoch + 1);
    primary_->send_plan(frames[index], primary_->epoch);
    board_.run_for(40ms);
  }
  EXPECT_THAT(robot_.motors.frames(),
              ElementsAre(frames[0].id().number(), frames[2].id().number()));
  EXPECT_EQ(robot_.refused(Refusal::kOtherLink), 4);
  EXPECT_EQ(robot_.refused(Refusal::kOtherEpoch), 4);
}

TEST_F(RobotTest, FailsOverWithoutStoppingAndFencesTheOldRelay) {
  drive_for(*primary_, 1s);
  primary_->silent = true;
  ASSERT_TRUE(fails_over_within(300ms));
  // An answer that was in flight, for a frame that went to the old relay.
  standby_->send_plan(primary_->frames.back(), standby_->epoch);
  board_.run_for(200ms);
  primary_->send_plan(standby_->frames.back(), primary_->epoch);
  primary_->send_plan(standby_->frames.back(), standby_->epoch);
  drive_for(*standby_, 1s);
  EXPECT_EQ(robot_.motors.ticks_from(guard::Source::kBrake), 0);
  EXPECT_EQ(robot_.refused(Refusal::kOtherEpoch), 1);
  EXPECT_EQ(robot_.refused(Refusal::kOtherLink), 1);
}

TEST_F(RobotTest, TakesItsTicketAndItsUnansweredFrameToTheNextRelay) {
  primary_->ticket.emplace().set_owed_mm(1234);
  drive_for(*primary_, 1s);
  primary_->silent = true;
  ASSERT_TRUE(fails_over_within(300ms));
  board_.run_for(10ms);
  EXPECT_EQ(standby_->brought.owed_mm(), 1234);
  ASSERT_FALSE(standby_->frames.empty());
  const wire::Frame resent = standby_->frames.front();
  EXPECT_EQ(resent.observation(), primary_->frames.back().observation());
  EXPECT_EQ(resent.epoch(), standby_->epoch);
  standby_->send_plan(resent, standby_->epoch);
  board_.run_for(60ms);
  EXPECT_EQ(robot_.motors.frames().back(), resent.id().number());
}

TEST_F(RobotTest, LeavesADeadRelayPromptlyAfterUnevenEchoes) {
  standby_->welcome = wire::SCANT;  // Or the robot would leave for its even echoes alone.
  primary_->jitter = 40ms;
  drive_for(*primary_, 2s);
  ASSERT_GT(primary_->epoch, standby_->epoch);
  primary_->silent = true;
  EXPECT_TRUE(fails_over_within(400ms));
}

TEST_F(RobotTest, NamesTheCellOfTheInterfaceThatItsFramesTake) {
  struct TwoRadios : wire::Network {
    LinkId dial(const std::string& /*address*/) override { return {}; }
    void close(LinkId /*link*/) override {}
    void send(LinkId /*link*/, std::string_view /*bytes*/) override {}
    [[nodiscard]] wire::InterfaceUse interface_use(LinkId /*link*/) const override { return use; }

    wire::InterfaceUse use;
  } network;
  const RelayLink relay{wire::Channel(network, LinkId{1}), "east", 0, Race()};
  drive_for(*primary_, 300ms);
  Reporter reporter(board_.now(), robot_.pilot());
  wire::Radio wifi;
  wifi.set_cell("dock");
  reporter.set_radio(wifi);
  for (const char* cell : {"dock", "interface 2"}) {
    wire::Profile profile;
    reporter.fill_profile(relay, profile);
    EXPECT_EQ(profile.radio().cell(), cell);
    EXPECT_EQ(reporter.has_changed_radio(relay), network.use.frames == 1);
    network.use.frames = 1;
  }
}

TEST_F(RobotTest, LeavesARelayThatHasClosed) {
  primary_->welcome = wire::CLOSED;
  ASSERT_TRUE(fails_over_within(300ms));
  board_.run_for(100ms);
  drive_for(*standby_, 100ms);
}

TEST_F(RobotTest, AGapInItsOwnRadioMovesItNowhere) {
  const Epoch epoch = robot_.pilot().epoch();
  for (int gap = 0; gap < 10; ++gap) {
    east_.silent = west_.silent = true;
    board_.run_for(200ms);
    east_.silent = west_.silent = false;
    drive_for(*primary_, 700ms);
  }
  EXPECT_EQ(robot_.pilot().epoch(), epoch);
}

TEST_F(RobotTest, LeavesASlowRelayWithinASecondAndReturnsOnlyOnceItIsQuick) {
  primary_->delay = 40ms;
  ASSERT_TRUE(fails_over_within(1s));
  const Epoch epoch = robot_.pilot().epoch();
  drive_for(*standby_, 60s);
  EXPECT_EQ(robot_.pilot().epoch(), epoch);
  primary_->delay = 0ms;
  EXPECT_TRUE(board_.run_until([&] { return primary_->epoch > standby_->epoch; }, 40s));
}

TEST_F(RobotTest, LeavesALossyRelayAndStaysAway) {
  primary_->loses = [count = 0]() mutable { return ++count % 4 == 0; };
  ASSERT_TRUE(fails_over_within(4s));
  const Epoch epoch = robot_.pilot().epoch();
  drive_for(*standby_, 60s);
  EXPECT_EQ(robot_.pilot().epoch(), epoch);
}

TEST_F(RobotTest, StaysAwayFromARelayThatWasOnlyBrieflySilent) {
  primary_->silent = true;
  ASSERT_TRUE(fails_over_within(300ms));
  primary_->silent = false;
  drive_for(*standby_, 30s);
  EXPECT_GT(standby_->epoch, primary_->epoch);
  EXPECT_TRUE(board_.run_until([&] { return primary_->epoch > standby_->epoch; }, 10s));
}

TEST_F(RobotTest, ASlowRadioMovesItNowhere) {
  const Epoch epoch = robot_.pilot().epoch();
  east_.delay = west_.delay = 100ms;
  drive_for(*primary_, 60s);
  EXPECT_EQ(robot_.pilot().epoch(), epoch);
}

TEST_F(RobotTest, ALossyRadioMakesItSlowerToBelieveThatARelayIsDead) {
  const Epoch epoch = robot_.pilot().epoch();
  standby_->loses = [count = 0]() mutable { return ++count % 4 == 0; };
  primary_->loses = [count = 0]() mutable { return ++count % 5 == 0; };
  drive_for(*primary_, 20s);
  int more_lost = 5;
  standby_->loses = [] { return false; };
  primary_->loses = [&] { return more_lost-- > 0; };
  drive_for(*primary_, 2s);
  EXPECT_EQ(robot_.pilot().epoch(), epoch);
  primary_->silent = true;
  EXPECT_TRUE(fails_over_within(600ms));
}

TEST_F(RobotTest, LeavesARelayThatHearsFewerSlotsAndStaysAway) {
  drive_for(*primary_, 1s);
  primary_->reach = 90;
  ASSERT_TRUE(fails_over_within(1300ms));
  const Epoch epoch = robot_.pilot().epoch();
  drive_for(*standby_, 60s);
  EXPECT_EQ(robot_.pilot().epoch(), epoch);
}

TEST_F(RobotTest, StaysWhenServersDieAndTheStandbyIsLateToMissThem) {
  const Epoch epoch = robot_.pilot().epoch();
  primary_->reach = 10;
  drive_for(*primary_, 700ms);
  standby_->reach = 10;
  drive_for(*primary_, 10s);
  EXPECT_EQ(robot_.pilot().epoch(), epoch);
}

TEST_F(RobotTest, LeavesARelayWhoseAnswersComeTooLateUnlessAllDo) {
  drive_for(*primary_, 1s);
  east_.in_turn = west_.in_turn = false;
  east_.cause = west_.cause = wire::TOO_LATE;
  EXPECT_FALSE(fails_over_within(20s));
  standby_->cause = wire::NO_CAUSE;
  EXPECT_TRUE(fails_over_within(6s));
}

TEST_F(RobotTest, AGoalImageCrossesOnceAndAgainIfItIsLostOrTheRelayDies) {
  const std::string shelf(30'000, 's');
  robot_.pilot().set_instruction(board_.now(), "go", shelf);
  drive_for(*primary_, 3s);
  robot_.pilot().chain_instruction(board_.now(), "go on", shelf);
  drive_for(*primary_, 3s);
  EXPECT_EQ(primary_->goals, 1);
  EXPECT_EQ(primary_->frames.back().goal_digest(), wire::goal_digest(shelf));

  standby_->goals_lost = 2;
  primary_->silent = true;
  ASSERT_TRUE(fails_over_within(1s));
  drive_for(*standby_, 3s);
  EXPECT_EQ(standby_->goals, 3);
  EXPECT_EQ(standby_->goal, shelf);
}

TEST_F(RobotTest, InAFullCellAGoalImageWaitsUntilAFrameIsAskedFor) {
  east_.has_air = west_.has_air = false;
  board_.run_for(1s);
  robot_.pilot().set_instruction(board_.now(), "go", "a shelf");
  board_.run_for(2s);
  EXPECT_EQ(primary_->goals, 0);
  east_.has_air = west_.has_air = true;
  drive_for(*primary_, 1s);
  EXPECT_EQ(primary_->goal, "a shelf");
}

TEST_F(RobotTest, ARelayThatHasTakenAGoalImageGetsALostOneAgainAtOnce) {
  robot_.pilot().set_instruction(board_.now(), "go", "a shelf");
  drive_for(*primary_, 1s);
  primary_->goals_lost = 1000;
  robot_.pilot().set_instruction(board_.now(), "go on", "a door");
  drive_for(*primary_, 4s);
  EXPECT_GT(primary_->goals, 15);
}

TEST_F(RobotTest, LogsEachCauseThatItsRelayGives) {
  const std::map<wire::Cause, log::Hindrance::Reason> reasons = {
      {wire::NO_CAUSE, log::Hindrance::NO_PLANS},
      {wire::NO_TURN, log::Hindrance::NO_TURN},
      {wire::NO_SERVERS, log::Hindrance::NO_SERVERS},
      {wire::TOO_LATE, log::Hindrance::TOO_LATE},
      {wire::OVER_LIMITS, log::Hindrance::OVER_LIMITS},
      {wire::MODEL_FAILS, log::Hindrance::MODEL_FAILS}};
  drive_for(*primary_, 1s);
  for (const auto& [cause, reason] : reasons) {
    primary_->cause = standby_->cause = cause;
    board_.run_for(10s);
    log::Hindrance::Reason logged = log::Hindrance::NONE;
    for (const log::Batch& batch : robot_.synced) {
      for (const log::Record& record : batch.records()) {
        if (record.has_hindrance()) logged = record.hindrance().reason();
      }
    }
    EXPECT_EQ(logged, reason);
  }
}

TEST_F(RobotTest, TimesItsDiskAgainWhileThatMayBeWhatKeepsPlansAway) {
  for (const auto& [usual, slow] : {std::pair<Duration, Duration>(300us, 24ms), {40ms, 75ms}}) {
    primary_->cause = standby_->cause = wire::NO_CAUSE;
    robot_.sync_time = [time = slow] { return time; };
    drive_for(*primary_, 5s);
    primary_->cause = standby_->cause = wire::TOO_LATE;
    board_.run_for(10s);
    ASSERT_EQ(robot_.pilot().expected_sync(), slow);
    robot_.sync_time = [time = usual] { return time; };
    board_.run_for(2500ms);
    EXPECT_EQ(robot_.pilot().expected_sync(), usual);
  }
}

TEST_F(RobotTest, DrivesOnOldFramesHoweverFastItsCamera) {
  robot_.frame_period = 1ms;
  board_.run_for(1s);
  const wire::Frame frame = primary_->frames.back();
  board_.run_for(450ms);
  primary_->send_plan(frame, primary_->epoch);
  board_.run_for(100ms);
  EXPECT_THAT(robot_.motors.frames(), ElementsAre(frame.id().number()));
}

TEST_F(RobotTest, SendsOneFrameOfEachPairAndGivesThePairsPeriod) {
  robot_.frame_period = 0s;
  for (int pair = 0; pair < 30; ++pair) {
    board_.run_for(123ms);
    EXPECT_TRUE(robot_.show_frame());
    board_.run_for(10ms);
    EXPECT_FALSE(robot_.show_frame());
  }
  EXPECT_NEAR(primary_->last.profile().frame_period_us(), 133'000, 3000);
  drive_for(*primary_, 100ms);
}

TEST_F(RobotTest, SendsAFrameOnlyIfItsPlanCouldBeBackInTimeOrThePathIsDueATry) {
  drive_for(*primary_, 100ms);
  robot_.frame_period = 0s;
  struct Nowhere final : wire::Network {
    LinkId dial(const std::string& /*address*/) override { return {}; }
    void close(LinkId /*link*/) override {}
    void send(LinkId /*link*/, std::string_view /*bytes*/) override {}
  } nowhere;
  // The round trip takes 100 ms, and a frame's bytes 200 ms more. A plan may be 500 ms old.
  RelayLink relay{wire::Channel(nowhere, LinkId{1}), "far", 0, Race()};
  const std::string image(20'000, 'x');
  relay.path().on_sent(board_.now());
  relay.path().on_echo(board_.now() + 100ms, board_.now());
  relay.path().on_delivered(board_.now() + 300ms, board_.now(), image.size());
  FrameSender sender(robot_.pilot());
  const auto sends = [&](Duration after, Duration age) {
    board_.run_for(after);
    const Instant captured = board_.now() - age;
    return sender.offer(board_.now(), relay, {robot_.capture(captured), captured, image}, 0s);
  };
  EXPECT_TRUE(sends(1s, 190ms));
  EXPECT_TRUE(sends(100ms, 190ms));
  EXPECT_FALSE(sends(100ms, 210ms));
  EXPECT_FALSE(sends(290ms, 210ms));
  EXPECT_TRUE(sends(10ms, 210ms));
}

TEST_F(RobotTest, SendsNoFrameThatIsAlreadyTooOld) {
  drive_for(*primary_, 100ms);
  robot_.frame_period = 0s;
  board_.run_for(1s);
  EXPECT_FALSE(robot_.show_frame(600ms));
  EXPECT_TRUE(robot_.show_frame(50ms));
}

}  // namespace
}  // namespace leash::robot
