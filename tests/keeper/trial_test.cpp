// The keeper and its Link in virtual time, between a board that freezes and a line that does its
// worst.
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "guard/limiter.h"
#include "keeper/link.h"

namespace leash::keeper {
namespace {

struct Weather {
  const char* name;
  Duration least, most;  // A frame's time on the line.
  double loss = 0;       // Also the share of frames that are doubled, and that have a bit flipped.
  double freezes = 0;    // For each tick, of the board, and of the line. Resets are rarer.
  double least_taken = 0;
  Duration polls = 1us;  // The controller looks for frames this often.
};

struct Outcome {
  std::int64_t stops = 0, sent = 0, confirmed = 0, resets = 0;
  Duration latest_rest{};
  double metres = 0;
};

class Trial {
 public:
  Trial(const Weather& weather, std::uint64_t seed, Outcome& outcome)
      : weather_(weather), dice_(seed), outcome_(outcome), ppm_(draw(-kPpm, kPpm)) {
    reset();
  }

  void run(Duration length) {
    for (; now_ < Instant(length) && !testing::Test::HasFailure(); now_ += kStep) {
      if (now_ >= frozen_until_) run_board();
      run_keeper();
    }
  }

 private:
  static constexpr Duration kStep = 500us;
  static constexpr std::int64_t kPpm = 10'000;
  using Line = std::multimap<Instant, Frame>;

  std::int64_t draw(std::int64_t low, std::int64_t high) {
    return low + static_cast<std::int64_t>(dice_() % (high - low + 1));
  }
  bool chance(double share) { return static_cast<double>(draw(0, 999'999)) < share * 1e6; }
  Duration draw_freeze() { return Duration(draw(0, chance(0.2) ? 700'000 : 30'000)); }

  [[nodiscard]] std::uint32_t counter() const {
    const std::int64_t us = now_.time_since_epoch().count();
    return static_cast<std::uint32_t>(offset_ + us + us * ppm_ / 1'000'000);
  }

  void reset() {
    offset_ = -draw(0, 60'000'000);  // So that the counter soon wraps.
    const leash_limits limits = limits_for(limits_, kPpm);
    leash_keeper_start(&keeper_, &limits, static_cast<std::uint32_t>(dice_()), counter());
    wheels_ = {};
  }

  void put(Line& line, Frame frame, Instant at) {
    if (chance(weather_.loss)) frame.bytes[dice_() % frame.size] ^= 1 << draw(0, 7);
    for (int copies = chance(weather_.loss) ? 0 : 1 + chance(weather_.loss); copies > 0; --copies) {
      const Duration way(draw(weather_.least.count(), weather_.most.count()));
      line.emplace(std::max(at, hoarded_until_) + way, frame);
    }
  }

  void run_board() {
    for (; !up_.empty() && up_.begin()->first <= now_; up_.erase(up_.begin())) {
      link_.receive(now_, up_.begin()->second.view());
    }
    const Tick tick = grid_.tick_at(now_);
    if (std::exchange(tick_, tick) == tick) return;
    if (const std::optional<Instant> taken = link_.settle()) {
      ++outcome_.confirmed;
      ASSERT_EQ(taken_number_, link_.number());
      ASSERT_GE(*taken + 200us, taken_at_);
    }
    ASSERT_TRUE(!link_.at_rest(now_) || wheels_ == Velocity{});
    ASSERT_NE(link_.trouble(now_), Trouble::kWrongClock);
    if (const auto hello = link_.hello(now_)) put(down_, *hello, now_);

    const guard::Command command = next_command(grid_.start_of(tick));
    const std::optional<Frame> frame = link_.command(now_, command);
    commands_.push_back(command);
    ++outcome_.sent;
    // After the last look at the clock, and before the write.
    if (chance(weather_.freezes)) frozen_until_ = now_ + draw_freeze();
    if (chance(weather_.freezes)) hoarded_until_ = now_ + draw_freeze();
    if (frame) put(down_, *frame, std::max(now_, frozen_until_));
    if (chance(weather_.freezes / 20)) reset(), ++outcome_.resets;
  }

  // It takes no notice of what was lost, so the keeper alone holds the envelope.
  guard::Command next_command(Instant start) {
    if (start >= lease_end_ + 400ms) {
      lease_end_ = start + draw(1, 50) * kTickPeriod;
      ++outcome_.stops;
    }
    if (start >= lease_end_) {
      told_ = guard::brake(limits_, told_);
      const Instant until = start + guard::kCommandLife;
      return {tick_, told_, guard::Source::kBrake, {}, until, start + kTickPeriod};
    }
    if (chance(0.03)) {
      wanted_ = {static_cast<std::int32_t>(draw(-1, 1) * limits_.linear.max_per_s),
                 static_cast<std::int32_t>(draw(-1, 1) * limits_.angular.max_per_s)};
    }
    told_ = guard::step_toward(limits_, told_, wanted_);
    const Instant until = std::min(start + guard::kCommandLife, lease_end_);
    return {tick_, told_, guard::Source::kPlan, {}, until, start + kTickPeriod};
  }

  void run_keeper() {
    const Instant polled = now_ - now_.time_since_epoch() % weather_.polls;
    for (; !down_.empty() && down_.begin()->first <= polled; down_.erase(down_.begin())) {
      for (const std::uint8_t byte : down_.begin()->second.view()) {
        if (leash_keeper_receive(&keeper_, counter(), byte)) judge_taking();
      }
    }
    const leash_speeds speeds = leash_keeper_step(&keeper_, counter());
    judge_step({speeds.linear, speeds.angular});
    Frame report;
    report.size = leash_keeper_report(&keeper_, counter(), speeds, report.bytes.data());
    if (report.size > 0) put(up_, report, now_);
  }

  void judge_taking() {
    ASSERT_GT(keeper_.number, std::exchange(taken_number_, keeper_.number));
    const guard::Command& command = commands_.at(keeper_.number - 1);
    ASSERT_LE(now_, command.accept_by + 2us);
    taken_at_ = now_;
    const bool drives = command.source == guard::Source::kPlan;
    brakes_from_ = drives ? command.valid_until : std::min(brakes_from_, now_);
  }

  void judge_step(Velocity speeds) {
    const Velocity before = std::exchange(wheels_, speeds);
    ASSERT_LE(guard::time_between(limits_, before, speeds), kStep + 2us);
    ASSERT_LE(magnitude(speeds.linear_um_s), limits_.linear.max_per_s);
    ASSERT_LE(magnitude(speeds.angular_urad_s), limits_.angular.max_per_s);
    outcome_.metres += static_cast<double>(magnitude(speeds.linear_um_s)) * 500e-12;
    if (now_ > brakes_from_ && taken_at_ != now_) {
      const Velocity most = guard::braked(limits_, before, kStep * 97 / 100);
      ASSERT_LE(magnitude(speeds.linear_um_s), magnitude(most.linear_um_s));
      ASSERT_LE(magnitude(speeds.angular_urad_s), magnitude(most.angular_urad_s));
    }
    if (now_ >= lease_end_ && speeds != Velocity{}) {
      outcome_.latest_rest = std::max(outcome_.latest_rest, now_ + kStep - lease_end_);
    }
  }

  const Weather weather_;
  std::mt19937_64 dice_;
  Outcome& outcome_;
  const std::int64_t ppm_;
  const guard::Limits limits_;
  const guard::TickGrid grid_{};
  Link link_{limits_, 7, Velocity{}};
  leash_keeper keeper_{};
  std::int64_t offset_ = 0;
  Line down_, up_;
  Instant now_, frozen_until_, hoarded_until_, lease_end_, taken_at_, brakes_from_;
  Tick tick_ = -1;
  std::vector<guard::Command> commands_;
  std::uint32_t taken_number_ = 0;
  Velocity wanted_{1'000'000, 1'500'000}, told_, wheels_;
};

class KeeperTrial : public testing::TestWithParam<Weather> {};

TEST_P(KeeperTrial, NoCommandIsLateNoStepIsHardAndEveryStopIsInTime) {
  Outcome outcome;
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    Trial(GetParam(), seed, outcome).run(120s);
  }
  const double taken = static_cast<double>(outcome.confirmed) / static_cast<double>(outcome.sent);
  std::cout << outcome.stops << " stops, at rest by " << outcome.latest_rest.count() << " us; "
            << taken << " confirmed, " << outcome.resets << " resets, " << outcome.metres << " m\n";
  EXPECT_GT(outcome.stops, 3500);
  EXPECT_LE(outcome.latest_rest, 256ms);  // 250 at the full rate, and 2% for the clock.
  EXPECT_GT(outcome.latest_rest, 230ms);
  EXPECT_GT(outcome.metres, 250);
  EXPECT_GT(taken, GetParam().least_taken);
}

INSTANTIATE_TEST_SUITE_P(, KeeperTrial,
                         testing::Values(Weather{"Steady", 500us, 500us, 0, 0, 0.999},
                                         Weather{"Slow", 8ms, 8ms, 0, 0, 0.999},
                                         Weather{"Uneven", 500us, 9ms, 0, 0, 0.99},
                                         Weather{"Polled", 500us, 500us, 0, 0, 0.999, 16'667us},
                                         Weather{"Lossy", 500us, 5ms, 0.02, 0, 0.9},
                                         Weather{"Hostile", 500us, 5ms, 0.1, 0.02, 0.5}),
                         [](const auto& weather) { return weather.param.name; });

}  // namespace
}  // namespace leash::keeper
