#include "guard/beat.h"

#include <gtest/gtest.h>

namespace leash::guard {
namespace {

constexpr Instant kSent(1000s);

Beat on_a_link_of(Duration took) {
  Beat beat;
  beat.note_link(took);
  return beat;
}

Duration counts_from(const Beat& beat) { return beat.timing().steps_from + Beat::kJitter - kSent; }

TEST(Beat, AStepCountsFromWhenTheLastCommandLeftLessTheQuickestLink) {
  for (const auto& [left, from] : {std::pair(5ms, 3ms), {2ms, 0ms}, {1ms, 0ms}}) {
    Beat beat = on_a_link_of(2ms);
    beat.note(kTickPeriod, kSent, kSent, kSent + left);
    EXPECT_EQ(counts_from(beat), from);
  }
}

TEST(Beat, JitterIsForgivenOnceAndNotOnEveryStep) {
  Beat beat;
  beat.note(kTickPeriod, kSent, kSent, kSent);
  beat.note(kTickPeriod, kSent + 19ms, kSent + 19ms, kSent + 19ms);
  EXPECT_EQ(counts_from(beat), kTickPeriod);
  beat.note_unsent(15ms);
  EXPECT_EQ(counts_from(beat), 35ms);
}

TEST(Beat, ALateCommandCountsFromItsLeavingAndALostOneFromWheneverItMayLeave) {
  Beat beat = on_a_link_of(2ms);
  beat.note_late(0ms, kSent + 30ms);
  EXPECT_EQ(counts_from(beat), 30ms);
  beat.note_lost(0ms, kSent + 31ms, kSent + 40ms);
  EXPECT_EQ(counts_from(beat), 38ms);
  beat.note_left(kSent + 45ms);
  EXPECT_EQ(counts_from(beat), 43ms);
  EXPECT_EQ(beat.slack(), on_a_link_of(2ms).slack());
}

TEST(Beat, ASlowLinkNeedsMoreTimeAndMargin) {
  EXPECT_EQ(Beat().timing().time_on_link, 0ms);
  EXPECT_EQ(on_a_link_of(2ms).timing().rise_margin, 2ms);
  EXPECT_EQ(on_a_link_of(2ms).timing().time_to_send, 12ms);
  EXPECT_EQ(on_a_link_of(2ms).slack(), 1100us);
  EXPECT_EQ(on_a_link_of(9ms).timing().rise_margin, 4ms);
  EXPECT_EQ(on_a_link_of(9ms).timing().time_to_send, 14ms);
}

TEST(Beat, AQuickLinkIsRememberedForHalfAMinuteToAMinute) {
  Beat beat = on_a_link_of(1ms);
  for (int tick = 2; tick < 3000; ++tick) beat.note_link(3ms);
  EXPECT_EQ(beat.timing().time_on_link, 1ms);
  beat.note_link(3ms);
  EXPECT_EQ(beat.timing().time_on_link, 3ms);
}

TEST(Beat, SlackIsThreeTimesWhatTicksHaveLatelyLostUpTo5Ms) {
  Beat beat;
  const auto lose = [&](Duration time) {
    beat.note(0ms, kSent, kSent, kSent + Beat::kJitter + time);
    return beat.slack();
  };
  EXPECT_EQ(lose(-900us), 0ms);
  EXPECT_EQ(lose(16ms), 3ms);
  EXPECT_EQ(lose(0ms), 2800us);
  EXPECT_EQ(lose(16ms), 5ms);
}

}  // namespace
}  // namespace leash::guard
