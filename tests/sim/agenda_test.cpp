#include "lab/sim/agenda.h"

#include <gmock/gmock.h>

#include <deque>

#include "base/random.h"

namespace leash::sim {
namespace {

TEST(Agenda, KeepsToTimeAndThenToTheOrderOfAdding) {
  Agenda agenda;
  Random random(1);
  std::deque<Alarm> reminders;
  std::vector<std::pair<Duration, std::size_t>> expected;
  std::vector<std::pair<Duration, std::size_t>> rung;
  for (std::size_t i = 0; i < 20'000; ++i) {
    const Duration at = agenda.now() + (random() % 4) * Duration(1 << (random() % 24));
    reminders.emplace_back(agenda, [&, i] { rung.emplace_back(agenda.now(), i); }).set(at);
    expected.emplace_back(at, i);
    agenda.run_until(agenda.now() + (random() % 3) * 256us);
  }
  agenda.run_until(1min);
  std::ranges::sort(expected);
  EXPECT_EQ(rung, expected);
}

TEST(Alarm, RingsOnlyAtTheLastTimeSet) {
  Agenda agenda;
  std::vector<Duration> rung;
  Alarm alarm(agenda, [&] { rung.push_back(agenda.now()); });
  for (const Duration at : {5ms, 2ms, 9ms, 5ms}) alarm.set(at);
  agenda.run_until(10ms);
  alarm.set(12ms);
  alarm.set(kNoTime);
  agenda.run_until(20ms);
  EXPECT_THAT(rung, testing::ElementsAre(5ms));
}

}  // namespace
}  // namespace leash::sim
