// Each rule of the keeper and of its Link, one frame at a time.
#include "keeper/link.h"

#include <gtest/gtest.h>

#include <cmath>
#include <vector>

namespace leash::keeper {
namespace {

constexpr Velocity kSlow{30'000, 0};

class KeeperLink : public testing::Test {
 protected:
  KeeperLink() { boot(1); }

  void boot(std::uint32_t id, leash_limits with = limits_for({}, 0)) {
    leash_keeper_start(&keeper, &with, id, counter);
  }

  bool hear(const Frame& frame) {
    bool taken = false;
    for (const std::uint8_t byte : frame.view())
      taken |= leash_keeper_receive(&keeper, counter, byte);
    return taken;
  }

  Frame report() {
    Frame frame;
    const Velocity measured = pushed.value_or(wheels());
    frame.size = leash_keeper_report(
        &keeper, counter, {measured.linear_um_s, measured.angular_urad_s}, frame.bytes.data());
    return frame;
  }

  Velocity wheels() {
    const leash_speeds speeds = leash_keeper_step(&keeper, counter);
    return {speeds.linear, speeds.angular};
  }

  void pass(Duration time) {
    now += time;
    counter += static_cast<std::uint32_t>(std::llround(static_cast<double>(time.count()) * rate));
  }

  // With no delay.
  void talk(Duration time, Link* with = nullptr) {
    Link& board = with != nullptr ? *with : link;
    for (; time > 0ms; time -= 1ms) {
      pass(1ms);
      if (const auto hello = board.hello(now)) hear(*hello);
      board.receive(now, report().view());
    }
  }

  [[nodiscard]] guard::Command plan(Velocity velocity) const {
    return {0, velocity, guard::Source::kPlan, {}, now + 40ms, now + 20ms};
  }
  Frame command(Velocity velocity) { return link.command(now, plan(velocity)).value(); }

  void drive(Velocity velocity, int ticks) {
    for (; ticks > 0; --ticks) {
      if (const auto frame = link.command(now, plan(velocity))) hear(*frame);
      talk(kTickPeriod);
      link.settle();
    }
  }

  std::int64_t discarded(leash_verdict reason) {
    talk(21ms);
    return link.health().discarded[reason];
  }

  Instant now{1000s};
  std::uint32_t counter = -100'000;
  double rate = 1;
  std::optional<Velocity> pushed;
  leash_keeper keeper{};
  Link link{{}, 7};
};

TEST(KeeperFrames, AreThoseOfTheManual) {
  EXPECT_EQ(leash_crc(reinterpret_cast<const std::uint8_t*>("123456789"), 9), 0xE3069283);
  const Frame hello = Link({}, 7).hello({}).value();
  EXPECT_EQ(std::vector(hello.view().begin(), hello.view().end()),
            (std::vector<std::uint8_t>{0, 6, 0x11, 0x3D, 0x17, 0x48, 0xB0, 0}));
}

TEST_F(KeeperLink, NothingIsSentOrBelievedUntilTheKeeperHasGivenItsLimits) {
  link.receive(now, report().view());
  EXPECT_EQ(link.trouble(now), Trouble::kUnheard);
  EXPECT_FALSE(link.at_rest(now));
  EXPECT_FALSE(link.command(now, plan(kSlow)));
  EXPECT_FALSE(link.settle());
  talk(21ms);
  EXPECT_EQ(link.trouble(now), Trouble::kNone);
  EXPECT_TRUE(link.at_rest(now));
  EXPECT_FALSE(link.hello(now));
}

TEST_F(KeeperLink, ARunOutKeepsThePlansCommandUntilItsOwnDeadlineAndNoLonger) {
  talk(21ms);
  drive({500'000, 0}, 20);
  guard::Command last = plan({1'000'000, 0});
  last.valid_until = now + 31ms;
  ASSERT_TRUE(hear(link.command(now, last).value()));
  talk(kTickPeriod);
  const auto run_out = [&] {
    guard::Command tail = plan({1'000'000, 0});
    tail.source = guard::Source::kBrake;
    tail.runs_out = true;
    return hear(link.command(now, tail).value());
  };
  ASSERT_TRUE(run_out());
  talk(10ms);
  EXPECT_NEAR(wheels().linear_um_s, 545'000, 500);
  talk(10ms);
  ASSERT_TRUE(run_out());
  talk(kTickPeriod);
  EXPECT_NEAR(wheels().linear_um_s, 425'000, 500);
}

TEST_F(KeeperLink, AnEasedStepSlowsTheWheelsAndNeverSpeedsThemUp) {
  talk(21ms);
  drive({300'000, -300'000}, 20);
  const auto ease = [&](Velocity to) {
    guard::Command step = plan(to);
    step.source = guard::Source::kBrake;
    step.eases = true;
    EXPECT_TRUE(hear(link.command(now, step).value()));
    talk(kTickPeriod);
    return wheels();
  };
  EXPECT_EQ(ease({290'000, -350'000}), (Velocity{290'000, -300'000}));
  EXPECT_EQ(ease({295'000, -280'000}), (Velocity{290'000, -280'000}));
}

TEST_F(KeeperLink, TheWheelsAreBehindByWhatAPlansLastTickFound) {
  talk(21ms);
  drive({45'000, 30'000}, 1);
  EXPECT_EQ(link.wheels_behind(), 30ms);
  drive({0, -150'000}, 1);
  EXPECT_EQ(link.wheels_behind(), 50ms);
  guard::Command early = plan(kSlow);
  early.between_ticks = true;
  ASSERT_TRUE(hear(link.command(now, early).value()));
  talk(5ms);
  EXPECT_EQ(link.wheels_behind(), 50ms);
}

TEST_F(KeeperLink, ALostCommandBetweenTicksIsNoFault) {
  talk(21ms);
  guard::Command early = plan(kSlow);
  early.between_ticks = true;
  link.command(now, early);
  EXPECT_FALSE(link.settle());
  drive(kSlow, 1);
  EXPECT_EQ(link.health().unconfirmed, 0);
}

TEST_F(KeeperLink, ACommandCountsOnlyOnTheKeepersWord) {
  talk(21ms);
  ASSERT_TRUE(hear(command(kSlow)));
  EXPECT_FALSE(link.settle());
  pass(1ms);
  const Instant sent = now;
  const Frame frame = command(kSlow);
  pass(3ms);
  ASSERT_TRUE(hear(frame));
  report();  // It is lost, and said again.
  talk(7ms);
  EXPECT_EQ(link.settle(), sent + 3ms);
}

TEST_F(KeeperLink, TheWordOnOneCommandDoesNotConfirmTheNext) {
  talk(21ms);
  ASSERT_TRUE(hear(command(kSlow)));
  command(kSlow);
  talk(10ms);
  EXPECT_FALSE(link.settle());
}

TEST_F(KeeperLink, NoFlipOfOneOrTwoBitsIsTakenOrCostsTheNextFrame) {
  talk(21ms);
  const std::size_t bits = 8 * command(kSlow).size;
  for (std::size_t one = 8; one < bits - 8; ++one) {
    for (std::size_t other = one; other < bits - 8; ++other) {
      Frame frame = command(kSlow);
      frame.bytes[one / 8] ^= 1 << one % 8;
      if (other != one) frame.bytes[other / 8] ^= 1 << other % 8;
      ASSERT_FALSE(hear(frame)) << one << ' ' << other;
      ASSERT_TRUE(hear(command(kSlow)));
    }
  }
}

TEST_F(KeeperLink, EachDiscardIsReportedWithItsReason) {
  talk(21ms);
  const Frame overtaken = command(kSlow);
  const Frame newer = command(kSlow);
  EXPECT_TRUE(hear(newer));
  EXPECT_FALSE(hear(newer) || hear(overtaken));
  EXPECT_EQ(discarded(LEASH_OUT_OF_ORDER), 1);  // A copy is no fault.

  const Frame late = command(kSlow);
  pass(20ms + 1us);
  EXPECT_FALSE(hear(late));
  EXPECT_EQ(discarded(LEASH_LATE), 1);
  EXPECT_FALSE(link.settle());

  EXPECT_FALSE(hear(command({-1'000'001, 0})) || hear(command({0, 1'500'001})) ||
               hear(command({INT32_MIN, 0})));
  EXPECT_EQ(discarded(LEASH_TOO_FAST), 3);

  guard::Command lasting = plan(kSlow);
  lasting.valid_until = lasting.accept_by = now + 46ms;
  EXPECT_FALSE(hear(link.command(now, lasting).value()));
  EXPECT_EQ(discarded(LEASH_TOO_LONG), 1);

  Frame other;
  other.size = leash_seal(other.bytes.data(), leash_open(other.bytes.data(), 16 + LEASH_COMMAND));
  EXPECT_FALSE(hear(other));
  EXPECT_EQ(discarded(LEASH_UNKNOWN), 1);

  const Frame before_reset = command(kSlow);
  boot(2);
  talk(41ms);
  EXPECT_FALSE(hear(before_reset));
  EXPECT_EQ(discarded(LEASH_OTHER_BOOT), 1);
  EXPECT_EQ(link.health().resets, 1);
}

TEST_F(KeeperLink, ACommandThatWaitedForTheCounterToWrapIsStillLate) {
  talk(21ms);
  const Frame frame = command(kSlow);
  for (int half = 0; half < 2; ++half) {
    pass(Duration(1LL << 31));
    wheels();
  }
  EXPECT_FALSE(hear(frame));
}

TEST_F(KeeperLink, ACounterThatStepsBackALittleLocksNoWheel) {
  talk(21ms);
  drive({600'000, 0}, 30);
  counter -= 1000;
  EXPECT_EQ(wheels(), (Velocity{600'000, 0}));
  counter += 1000;
  drive({600'000, 0}, 5);
  EXPECT_EQ(link.health().unconfirmed, 0);
  EXPECT_EQ(link.trouble(now), Trouble::kNone);
}

TEST_F(KeeperLink, FramesFromBeforeAResetThatComeLateShowNoRestAndCostNoCommand) {
  hear(link.hello(now).value());
  const Frame old_limits = report();
  const Frame old_rest = report();
  link.receive(now, old_limits.view());
  boot(2);
  talk(41ms);
  drive({600'000, 0}, 30);
  link.receive(now, old_limits.view());
  link.receive(now, old_rest.view());
  EXPECT_FALSE(link.at_rest(now));
  drive({600'000, 0}, 5);
  EXPECT_EQ(link.health().unconfirmed, 0);
  EXPECT_EQ(link.health().resets, 1);

  boot(1);  // Each id differs from the last, which is all that a port need see to.
  talk(400ms);
  drive(kSlow, 5);
  EXPECT_EQ(wheels(), kSlow);
}

TEST_F(KeeperLink, ASlewOfTheBoardsClockIsNotBlamedOnTheKeeper) {
  talk(21ms);
  for (const double slew : {1.0 / 12, -1.0 / 12}) {  // The most that chrony uses.
    rate = 1 - slew;
    for (int tick = 0; tick < 200; ++tick) {
      ASSERT_TRUE(hear(command(kSlow)));
      const Frame answer = report();
      const Duration frozen = tick == 100 ? 200ms : 20ms;
      pass(frozen);
      link.note_slew(std::chrono::round<Duration>(frozen * slew));
      link.receive(now, answer.view());
      link.receive(now, report().view());
      ASSERT_TRUE(link.settle());
      ASSERT_EQ(link.trouble(now), Trouble::kNone);
    }
  }
  EXPECT_EQ(wheels(), kSlow);
}

TEST_F(KeeperLink, ALinkThatLeavesNoRoomForAStallIsSlow) {
  const auto drive_over = [&](Duration round_trip, int ticks) {
    for (; ticks > 0; --ticks) {
      const Frame frame = command(kSlow);
      pass(round_trip);
      hear(frame);
      link.receive(now, report().view());
      pass(kTickPeriod - round_trip);
      ASSERT_TRUE(link.settle());
    }
  };
  talk(21ms);
  drive_over(7700us, 100);
  drive_over(15ms, 10);
  EXPECT_FALSE(link.health().slow);
  drive_over(7800us, 50);
  drive_over(1ms, 10);
  EXPECT_TRUE(link.health().slow);
  drive_over(7700us, 50);
  EXPECT_FALSE(link.health().slow);
}

TEST_F(KeeperLink, AReportThatWasHeldUpMakesDeadlinesEarlier) {
  hear(link.hello(now).value());
  link.receive(now, report().view());
  pass(1s);
  const Frame held = report();
  pass(15ms);
  link.receive(now, held.view());
  const Frame frame = command(kSlow);
  pass(6ms);
  EXPECT_FALSE(hear(frame));
  EXPECT_EQ(keeper.verdict, LEASH_LATE);
}

TEST_F(KeeperLink, ItBrakesBothAxesByItselfAtTheirRates) {
  talk(21ms);
  drive({-1'000'000, 600'000}, 40);
  ASSERT_EQ(wheels(), (Velocity{-1'000'000, 600'000}));
  pass(20ms + 50ms);
  EXPECT_NEAR(wheels().linear_um_s, -796'000, 500);
  EXPECT_NEAR(wheels().angular_urad_s, 294'000, 500);
  pass(199ms);
  EXPECT_EQ(wheels(), Velocity{});
}

TEST_F(KeeperLink, TheSpeedsDoNotDependOnHowOftenItIsStepped) {
  talk(21ms);
  drive({50'001, -33'333}, 5);
  ASSERT_TRUE(hear(command({-1'000'000, 1'500'000})));
  const leash_keeper untouched = keeper;
  for (int i = 0; i < 700; ++i) {
    pass(73us);
    leash_keeper copy = untouched;
    const leash_speeds at_once = leash_keeper_step(&copy, counter);
    ASSERT_EQ(wheels(), (Velocity{at_once.linear, at_once.angular}));
    ASSERT_TRUE(i != 500 || at_once.linear < 0);
  }
}

TEST_F(KeeperLink, RestNeedsStillWheelsAFreshReportAndNoCommandOnItsWay) {
  talk(21ms);
  pushed = {0, 20'001};
  talk(21ms);
  EXPECT_FALSE(link.at_rest(now));
  EXPECT_EQ(link.take_odometry().value().velocity, pushed);
  pushed = {10'000, 20'000};
  talk(21ms);
  EXPECT_TRUE(link.at_rest(now));
  EXPECT_FALSE(link.at_rest(now + 100ms));
  const Frame on_its_way = command(kSlow);
  talk(19ms);
  EXPECT_FALSE(link.at_rest(now));
  ASSERT_TRUE(hear(on_its_way));
  talk(10ms);
  EXPECT_FALSE(link.at_rest(now));
  talk(60ms);
  EXPECT_TRUE(link.at_rest(now));
}

TEST_F(KeeperLink, OnlyLimitsThatAgreeGetCommands) {
  std::uint32_t id = 1;
  const auto drives = [&](const leash_limits& limits) {
    boot(++id, limits);
    talk(41ms);
    const bool commanded = link.command(now, plan(kSlow)).has_value();
    EXPECT_EQ(link.trouble(now), commanded ? Trouble::kNone : Trouble::kOtherLimits);
    return commanded;
  };
  for (const auto axis : {&leash_limits::linear, &leash_limits::angular}) {
    for (const auto field :
         {&leash_axis_limits::max, &leash_axis_limits::accel, &leash_axis_limits::brake}) {
      for (const int change : {-1, 1}) {
        leash_limits limits = limits_for({}, 0);
        limits.*axis.*field += change;
        EXPECT_EQ(drives(limits), field == &leash_axis_limits::max && change > 0);
      }
    }
  }
  EXPECT_TRUE(drives(limits_for({}, LEASH_KEEPER_MAX_CLOCK_PPM)));
  EXPECT_FALSE(drives(limits_for({}, 65'536)));
  EXPECT_FALSE(drives({}));
}

TEST_F(KeeperLink, AKeeperOfAnotherVersionIsNamed) {
  Frame frame;
  frame.size = leash_seal(frame.bytes.data(), leash_open(frame.bytes.data(), 16 + LEASH_LIMITS));
  link.receive(now, frame.view());
  EXPECT_EQ(link.trouble(now), Trouble::kOtherVersion);
}

TEST_F(KeeperLink, ASecondProgramWaitsUntilTheFirstHasLetGo) {
  Link second({}, 8);
  talk(21ms);
  talk(21ms, &second);
  ASSERT_TRUE(hear(command(kSlow)));
  EXPECT_FALSE(hear(second.command(now, plan({})).value()));
  talk(20ms, &second);
  EXPECT_FALSE(second.settle());
  EXPECT_EQ(second.trouble(now), Trouble::kOtherBoard);
  talk(21ms, &second);
  EXPECT_TRUE(hear(second.command(now, plan({})).value()));
}

TEST_F(KeeperLink, AProgramThatRestartsAtOnceSeesNoRestUntilItsLastCommandHasLapsed) {
  Link second({}, 8);
  talk(21ms);
  ASSERT_TRUE(hear(command({})));
  talk(21ms, &second);
  EXPECT_EQ(second.trouble(now), Trouble::kNone);
  EXPECT_FALSE(second.at_rest(now));
  talk(50ms, &second);
  EXPECT_TRUE(second.at_rest(now));
  EXPECT_TRUE(hear(second.command(now, plan({})).value()));
}

TEST_F(KeeperLink, AnOldReportInTheLineDoesNotHideTheLastProgramsCommand) {
  Link second({}, 8);
  talk(21ms);
  hear(Link({}, 7).hello(now).value());
  for (int ms = 0; ms < 60; ++ms) {
    if (ms == 50) hear(command({}));
    pass(1ms);
    second.receive(now, report().view());
  }
  talk(5ms, &second);
  EXPECT_FALSE(second.at_rest(now));
  talk(60ms, &second);
  EXPECT_TRUE(second.at_rest(now));
}

TEST_F(KeeperLink, AClockThatIsFurtherOffThanItSaysDrivesNothingUntilItHasLongBeenRight) {
  for (const double wrong : {0.5, 0.99, 1.01, 2.0}) {
    talk(21ms);
    rate = wrong;
    drive({}, 30);
    EXPECT_EQ(link.trouble(now), Trouble::kWrongClock) << wrong;
    drive(kSlow, 100);
    EXPECT_EQ(wheels(), Velocity{});
    rate = 1;
    drive({}, 400);
    EXPECT_EQ(link.trouble(now), Trouble::kWrongClock);
    drive({}, 150);
    drive(kSlow, 5);
    EXPECT_EQ(wheels(), kSlow);
  }
}

TEST_F(KeeperLink, ABootIdThatRepeatsDrivesNothingFromTheOldClock) {
  talk(10s);
  boot(1);
  drive(kSlow, 50);
  EXPECT_EQ(wheels(), Velocity{});
  EXPECT_EQ(link.trouble(now), Trouble::kWrongClock);
}

TEST_F(KeeperLink, ALinkIsPoorAfterFiveLossesInARowAndUntilItHasProvedItself) {
  talk(21ms);
  for (int lost = 1; lost <= 5; ++lost) {
    command({});
    link.settle();
    link.settle();  // Asking again counts no second loss.
    EXPECT_EQ(link.trouble(now), lost < 5 ? Trouble::kNone : Trouble::kPoorLink);
  }
  drive({}, 24);
  EXPECT_EQ(link.trouble(now), Trouble::kPoorLink);
  drive({}, 1);
  EXPECT_EQ(link.trouble(now), Trouble::kNone);
}

}  // namespace
}  // namespace leash::keeper
