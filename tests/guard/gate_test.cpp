#include "guard/gate.h"

#include <gtest/gtest.h>

#include <limits>
#include <string_view>

#include "guard/fixtures.h"

namespace leash::guard {
namespace {

constexpr LinkId kLink{5};

class GateTest : public testing::Test {
 protected:
  explicit GateTest(std::string_view model_version = {})
      : gate_({}, "picker", kBoot, model_version) {
    gate_.grant_epoch(kLink);
    gate_.set_instruction(InstructionId{1});
    for (std::uint64_t frame = 10; frame <= 12; ++frame) send(frame);
  }

  void send(std::uint64_t frame) {
    now_ += 1ms;
    EXPECT_TRUE(gate_.note_frame(now_, FrameNumber{frame}, now_));
    gate_.note_sent(FrameNumber{frame}, steps_.plan(frame).checksum);
  }

  std::string_view verdict(const Plan& plan, LinkId link = kLink) {
    const auto result = gate_.admit(now_, link, plan);
    return std::holds_alternative<Instant>(result) ? "admitted" : name(std::get<Refusal>(result));
  }

  template <typename Field>
  std::string_view verdict_with(Field Plan::*field, Field value) {
    Plan plan = steps_.plan(10);
    plan.*field = value;
    return verdict(plan);
  }

  Gate gate_;
  Steps steps_{kFlatOut};
  Instant now_ = kGrid.origin;
};

TEST_F(GateTest, GivesTheCaptureTimeFromItsOwnTable) {
  const Instant captured = now_;
  EXPECT_EQ(std::get<Instant>(gate_.admit(now_ + 300ms, kLink, steps_.plan(12))), captured);
}

TEST_F(GateTest, AdmitsOnlyThePlansOfWhoeverHasTheRobot) {
  const Driver ana{"ana", 7};
  EXPECT_EQ(verdict_with(&Plan::driver, ana), "other_driver");
  gate_.set_driver(ana);
  for (const Driver& other : {Driver{}, Driver{"bob", 7}, Driver{"ana", 8}}) {
    EXPECT_EQ(verdict_with(&Plan::driver, other), "other_driver");
  }
  EXPECT_EQ(verdict_with(&Plan::driver, ana), "admitted");
  gate_.set_driver({});
  EXPECT_EQ(verdict(steps_.plan(11)), "admitted");
}

TEST(Gate, BindsNoPersonByAPin) {
  Gate gate({}, "picker", kBoot, "nav/2");
  EXPECT_FALSE(gate.allows(""));
  gate.set_driver({"ana", 7});
  EXPECT_TRUE(gate.allows(""));
}

TEST_F(GateTest, RefusesEachWrongLabelAndStillAdmitsTheTruePlan) {
  EXPECT_EQ(verdict_with(&Plan::robot, std::string_view("other")), "other_robot");
  EXPECT_EQ(verdict_with(&Plan::boot, BootId{78}), "other_boot");
  EXPECT_EQ(verdict_with(&Plan::epoch, Epoch{0}), "other_epoch");
  EXPECT_EQ(verdict_with(&Plan::epoch, Epoch{2}), "other_epoch");
  EXPECT_EQ(verdict_with(&Plan::instruction, InstructionId{2}), "other_instruction");
  EXPECT_EQ(verdict_with(&Plan::checksum, steps_.plan(11).checksum), "wrong_checksum");
  EXPECT_EQ(verdict(steps_.plan(10), LinkId{6}), "other_link");
  EXPECT_EQ(verdict(steps_.plan(10)), "admitted");
}

TEST_F(GateTest, AdmitsFramesInRisingOrderOnly) {
  EXPECT_EQ(verdict(steps_.plan(10)), "admitted");
  EXPECT_EQ(verdict(steps_.plan(10)), "not_newer");
  EXPECT_EQ(verdict(steps_.plan(12)), "admitted");
  EXPECT_EQ(verdict(steps_.plan(11)), "not_newer");
}

TEST_F(GateTest, ANewEpochFencesTheOldRelayAndKeepsTheOrder) {
  EXPECT_EQ(verdict(steps_.plan(11)), "admitted");
  EXPECT_EQ(gate_.grant_epoch(LinkId{6}), Epoch{2});
  EXPECT_EQ(verdict(steps_.plan(12)), "other_epoch");

  Plan plan = steps_.plan(10);
  plan.epoch = gate_.epoch();
  EXPECT_EQ(verdict(plan, LinkId{6}), "not_newer");
  plan = steps_.plan(12);
  plan.epoch = gate_.epoch();
  EXPECT_EQ(verdict(plan, kLink), "other_link");
  EXPECT_EQ(verdict(plan, LinkId{6}), "admitted");
}

TEST_F(GateTest, AFrameMayBeExactly500MsOld) {
  now_ += 499ms;
  EXPECT_EQ(verdict(steps_.plan(10)), "too_old");
  EXPECT_EQ(verdict(steps_.plan(11)), "admitted");
  now_ += 1ms + 1us;
  EXPECT_EQ(verdict(steps_.plan(12)), "too_old");
}

TEST_F(GateTest, RefusesAFrameThatItNeverSent) {
  EXPECT_EQ(verdict(steps_.plan(0)), "unknown_frame");
  EXPECT_EQ(verdict(steps_.plan(13)), "unknown_frame");
  ASSERT_TRUE(gate_.note_frame(now_ + 1ms, FrameNumber{13}, now_ + 1ms));
  EXPECT_EQ(verdict(steps_.plan(13)), "unknown_frame");
}

TEST_F(GateTest, AFrameCannotBorrowTheAgeOfOneThatTookItsPlace) {
  for (std::uint64_t frame = 13; frame <= 10 + 128; ++frame) send(frame);
  gate_.note_sent(FrameNumber{10}, steps_.plan(10).checksum);
  EXPECT_EQ(verdict_with(&Plan::checksum, steps_.plan(10 + 128).checksum), "unknown_frame");
  EXPECT_EQ(verdict(steps_.plan(11)), "admitted");
  EXPECT_EQ(verdict(steps_.plan(10 + 128)), "admitted");
}

TEST_F(GateTest, FramesThatAreNotSentPushNoneOut) {
  for (std::uint64_t frame = 13; frame < 400; ++frame) {
    now_ += 1ms;
    ASSERT_TRUE(gate_.note_frame(now_, FrameNumber{frame}, now_));
  }
  EXPECT_EQ(verdict(steps_.plan(10)), "admitted");
}

TEST_F(GateTest, AnOldFrameCannotBeRelabelledWithTheNewInstruction) {
  gate_.set_instruction(InstructionId{2});
  EXPECT_EQ(verdict(steps_.plan(10)), "other_instruction");
  EXPECT_EQ(verdict_with(&Plan::instruction, gate_.instruction()), "other_instruction");
}

TEST_F(GateTest, AdmitsPlansOfChainedInstructionsUnderTheirOwnLabels) {
  gate_.set_instruction(InstructionId{2}, 1);
  EXPECT_EQ(verdict_with(&Plan::instruction, InstructionId{2}), "other_instruction");
  EXPECT_EQ(verdict_with(&Plan::instruction, InstructionId{3}), "other_instruction");
  EXPECT_EQ(verdict(steps_.plan(10)), "admitted");
  gate_.set_instruction(InstructionId{3}, 1);
  EXPECT_EQ(gate_.chained(), 1);
  EXPECT_EQ(verdict(steps_.plan(11)), "other_instruction");
}

TEST_F(GateTest, NotesNoFrameFromTheFutureOrOutOfOrder) {
  EXPECT_FALSE(gate_.note_frame(now_, FrameNumber{13}, now_ + 1us));
  EXPECT_FALSE(gate_.note_frame(now_ + 1s, FrameNumber{13}, now_));
  EXPECT_FALSE(gate_.note_frame(now_ + 1s, FrameNumber{12}, now_ + 1s));
  EXPECT_TRUE(gate_.note_frame(now_ + 1s, FrameNumber{13}, now_ + 1us));
}

TEST_F(GateTest, RefusesAMalformedPlanWhole) {
  EXPECT_EQ(verdict(Steps({}, 0).plan(10)), "malformed");
  EXPECT_EQ(verdict(Steps({}, 101).plan(10)), "malformed");
  EXPECT_EQ(verdict_with(&Plan::step, Duration(0)), "malformed");
  EXPECT_EQ(verdict_with(&Plan::step, Duration(-1)), "malformed");
  steps_.angular.pop_back();
  EXPECT_EQ(verdict(steps_.plan(10)), "malformed");
  EXPECT_EQ(verdict(Steps({}, 1).plan(10)), "admitted");
  EXPECT_EQ(verdict(Steps({}, 100).plan(11)), "admitted");
}

TEST_F(GateTest, OneStepOutsideTheEnvelopeRefusesTheWholePlan) {
  constexpr auto kLowest = std::numeric_limits<std::int32_t>::min();
  for (const Velocity bad : {Velocity{1'000'001, 0}, Velocity{-1'000'001, 0}, Velocity{kLowest, 0},
                             Velocity{0, 1'500'001}, Velocity{0, -1'500'001}}) {
    steps_.linear.back() = bad.linear_um_s;
    steps_.angular.back() = bad.angular_urad_s;
    EXPECT_EQ(verdict(steps_.plan(10)), "outside_envelope") << bad;
  }
  EXPECT_EQ(verdict(Steps({-1'000'000, -1'500'000}).plan(10)), "admitted");
}

class PinnedGateTest : public GateTest {
 protected:
  PinnedGateTest() : GateTest("v1") {}
};

TEST_F(PinnedGateTest, AdmitsOnlyItsModelVersion) {
  EXPECT_EQ(verdict_with(&Plan::model_version, std::string_view("v2")), "other_model_version");
  EXPECT_EQ(verdict(steps_.plan(10)), "admitted");
}

TEST_F(PinnedGateTest, ANewPinAdmitsItsVersionAndItsFallbackAlone) {
  gate_.pin("v2", "");
  EXPECT_EQ(verdict(steps_.plan(10)), "other_model_version");
  EXPECT_EQ(verdict_with(&Plan::model_version, std::string_view()), "other_model_version");
  gate_.pin("v2", "v1");
  EXPECT_EQ(verdict_with(&Plan::model_version, std::string_view("v3")), "other_model_version");
  EXPECT_EQ(verdict(steps_.plan(10)), "admitted");
}

}  // namespace
}  // namespace leash::guard
