#include "host/robot/motors/tick_thread.h"

#include <gtest/gtest.h>

#include <atomic>
#include <functional>
#include <thread>
#include <utility>

#include "site/site.h"

namespace leash::host {
namespace {

using test::eventually;

// It moves only while the tick thread sleeps, and stands still at `end` until that is raised.
class SteppedClock final : public io::Clock {
 public:
  [[nodiscard]] Instant now() const override {
    if (std::this_thread::get_id() != maker_) now_ = now_.load() + first_wait.exchange(0s);
    return now_;
  }
  [[nodiscard]] WallTime wall() const override { return {}; }
  void sleep_until(Instant time) const override {
    while (time > end.load()) std::this_thread::sleep_for(1ms);
    now_ = std::max(now_.load(), time) + (oversleeps-- > 0 ? kTickPeriod : 0ms);
  }

  std::atomic<Instant> end = Instant();
  mutable std::atomic<Duration> first_wait = 0us;  // Of the new thread, for a core.
  mutable std::atomic<Tick> oversleeps = 0;        // By a tick, so many more times.

 private:
  std::thread::id maker_ = std::this_thread::get_id();
  mutable std::atomic<Instant> now_ = Instant();
};

struct CountingBase final : MotorBase {
  guard::Senses sense() override {
    if (first_sense) std::exchange(first_sense, {})();
    if (chatters) button = !button;
    return {.base_at_rest = true, .local_stop = button};
  }
  void send(const guard::Command& command) override {
    last_tick = command.tick;
    gaps += command.tick != commands++ ? 1 : 0;
  }

  std::function<void()> first_sense;
  std::atomic<bool> button = false;
  std::atomic<bool> chatters = false;
  std::atomic<Tick> commands = 0;
  std::atomic<Tick> last_tick = 0;
  std::atomic<int> gaps = 0;
};

class TickThreadTest : public testing::Test {
 protected:
  void start() { ticks.emplace(clock, guard::Limits{}, std::nullopt, base, cuts, doorbell_); }
  bool runs_through(Tick tick) {
    clock.end = ticks->grid().start_of(tick);
    return eventually([&] { return base.commands == tick + 1; });
  }
  void TearDown() override {
    ticks->order({.shut_down = true});
    clock.end = kNever;
    ticks.reset();
  }

  SteppedClock clock;
  CountingBase base;
  MotorLoop::Cuts cuts = 0;
  std::optional<TickThread> ticks;

 private:
  io::Loop loop_;
  Doorbell doorbell_{loop_, [] {}};
};

TEST_F(TickThreadTest, NoTickFallsDueWhileTheNewThreadWaitsForACore) {
  clock.first_wait = 700ms;
  start();
  EXPECT_TRUE(runs_through(5));
  EXPECT_EQ(base.gaps, 0);
}

TEST_F(TickThreadTest, NoTickFallsDueWhileTheBasesCodeIsReadIn) {
  base.first_sense = [this] { clock.first_wait = 124ms; };
  start();
  EXPECT_TRUE(runs_through(20));
  EXPECT_EQ(base.gaps, 0);
}

TEST_F(TickThreadTest, GoesOnWhileNobodyTakesItsReportsAndKeepsThoseThatMatter) {
  constexpr Tick kMinute = 60s / kTickPeriod;
  start();
  ASSERT_TRUE(runs_through(kMinute));
  base.button = true;
  ASSERT_TRUE(runs_through(2 * kMinute));
  EXPECT_EQ(base.gaps, 0);

  guard::Report last;
  while (ticks->take_report(last)) EXPECT_EQ(last.skipped, 0);
  EXPECT_TRUE(last.local_stop);
  EXPECT_EQ(last.tick, kMinute + 1);
}

TEST_F(TickThreadTest, AnyNumberOfFreezesEndsNoTicksWhileNobodyTakesReports) {
  constexpr Tick kFreezes = 1000;
  clock.oversleeps = kFreezes;
  start();
  clock.end = ticks->grid().start_of(3 * kFreezes);
  ASSERT_TRUE(eventually([&] { return base.last_tick == 3 * kFreezes; }));

  Tick misses = 0;
  int unlisting = 0;
  const auto take_all = [&] {
    for (guard::Report report; ticks->take_report(report);) {
      misses += report.misses();
      unlisting += report.more_unlisted ? 1 : 0;
    }
    return misses == kFreezes;
  };
  take_all();
  clock.end = clock.end.load() + kTickPeriod;
  EXPECT_TRUE(eventually(take_all)) << misses;
  EXPECT_EQ(unlisting, 1);
}

TEST_F(TickThreadTest, AChatteringButtonCostsNoTickWhileNobodyTakesReports) {
  base.chatters = true;
  start();
  EXPECT_TRUE(runs_through(60s / kTickPeriod));
  EXPECT_EQ(base.gaps, 0);
  for (guard::Report report; ticks->take_report(report);) EXPECT_EQ(report.skipped, 0);
}

}  // namespace
}  // namespace leash::host
