#include "ros/dating.h"

#include <gtest/gtest.h>

#include <array>

namespace leash::ros {
namespace {

constexpr PublisherId kConsole{1, 1};

class DatingTest : public testing::Test {
 protected:
  [[nodiscard]] Dating::Now clocks() const {
    return {now, WallTime(now.time_since_epoch() + lead)};
  }
  [[nodiscard]] std::int64_t stamp() const { return (now + 1000h + skew).time_since_epoch() / 1ns; }
  void find() {
    dating = {};
    birth = {stamp(), now};
    dating.on_node(clocks(), kConsole);
    dating.on_met(now, kConsole);
    dating.on_count(now, kConsole, written);
  }
  void stay_in_touch(Duration span) {
    for (const Instant end = now + span; now < end;) {
      now += Dating::kPingPeriod;
      dating.on_echo(now, kConsole, now);
    }
  }
  Origin write() { return {.publisher = kConsole, .number = ++written, .written_ns = stamp()}; }
  Origin arrive(Origin message, QosLevel reader = QosLevel::kBestEffort) {
    message.delivery = reader;
    message.live = reader != QosLevel::kLatched;
    dating.on_message(now, kConsole, message.number, reader == QosLevel::kBestEffort);
    return dating.date(clocks(), message, birth);
  }
  // It starts now, at address 1.
  Origin latch_on_a_new_node(Duration found_after) {
    constexpr PublisherId kNew{2, 2};
    const Origin word{.publisher = kNew, .number = 1, .written_ns = stamp()};
    now += found_after;
    dating.on_node(clocks(), kNew);
    dating.on_remote(now, kNew, 1);
    return dating.date(clocks(), word, {word.written_ns, now});
  }

  Instant now{1h};
  Duration lead = 1000h;
  Duration skew{};
  std::uint64_t written = 0;
  Dating::Birth birth;
  Dating dating;
};

constexpr std::array kReaders{QosLevel::kBestEffort, QosLevel::kReliable, QosLevel::kLatched};

TEST_F(DatingTest, AFirstMessageIsFreshHoweverFarItsClockIsAhead) {
  for (const QosLevel reader : kReaders) {
    for (const Duration ahead : {0s, 2s, 3600s}) {
      skew = ahead;
      find();
      const Instant born = now;
      stay_in_touch(1min);
      const Origin origin = arrive(write(), reader);
      EXPECT_EQ(origin.sent, now);
      EXPECT_EQ(origin.born, born);
    }
  }
}

TEST_F(DatingTest, NoClockHidesTheWaitInAQueue) {
  for (const QosLevel reader : kReaders) {
    for (const Duration ahead : {0s, 6s, 3600s}) {
      skew = ahead;
      find();
      stay_in_touch(1min);
      const Instant sent = now;
      const Origin message = write();
      now += 6s;
      dating.on_echo(now, kConsole, now);  // From behind it in the queue, by a quicker thread.
      const Instant dated = arrive(message, reader).sent;
      EXPECT_GE(dated, sent);
      EXPECT_LE(dated, sent + (ahead == 0s ? 0s : Dating::kMostDoubt));
    }
  }
}

TEST_F(DatingTest, NoClockHidesThatAMessageWasLostAndSentAgain) {
  skew = 3s;
  find();
  stay_in_touch(1min);
  const Instant sent = now;
  const Origin message = write();
  stay_in_touch(3s);
  dating.on_count(now, kConsole, written);
  EXPECT_LE(arrive(message, QosLevel::kReliable).sent, sent);
  EXPECT_EQ(arrive(write(), QosLevel::kReliable).sent, now);
}

TEST_F(DatingTest, AStampStillCountsWhereOnlyMessagesAreHeldBack) {
  find();
  stay_in_touch(1min);
  const Instant sent = now;
  const Origin message = write();
  stay_in_touch(3s);
  EXPECT_EQ(arrive(message).sent, sent);
}

TEST_F(DatingTest, AHistoryThatComesUnaskedIsNotFresh) {
  skew = 30s;
  find();
  stay_in_touch(1s);
  const Instant sent = now;
  const Origin after_a_silence = write();
  now += 1min;
  stay_in_touch(1s);
  EXPECT_LE(arrive(after_a_silence, QosLevel::kLatched).sent, sent);

  dating = {};
  dating.on_node(clocks(), kConsole);
  stay_in_touch(1s);
  EXPECT_EQ(arrive(after_a_silence, QosLevel::kLatched).sent, kLongAgo);
}

TEST_F(DatingTest, ANewPublisherMayWriteBeforeItTellsItsCount) {
  for (const bool has_best_effort_copy : {false, true}) {
    dating = {};
    dating.on_node(clocks(), kConsole);
    stay_in_touch(1min);
    const Origin message = write();
    dating.on_message(now, kConsole, written, false);
    dating.on_count(now, kConsole, written);
    if (has_best_effort_copy) dating.on_message(now, kConsole, written, true);
    EXPECT_EQ(arrive(message, has_best_effort_copy ? QosLevel::kLatched : QosLevel::kReliable).sent,
              now);
  }
}

TEST_F(DatingTest, ACommandIsNoOlderThanItsMeetingWithTheBridgeWhateverItsClockSays) {
  for (const Duration wrong : {-1h, 1h}) {
    skew = wrong;
    find();
    now += 300ms;
    for (const QosLevel reader : kReaders) EXPECT_GE(arrive(write(), reader).sent, now - 300ms);
  }
  skew = 0s;
  find();
  now += 50ms;
  EXPECT_EQ(arrive(write(), QosLevel::kLatched).sent, now) << "before any ping";
}

TEST_F(DatingTest, ANodeThatIsFoundAgainMayHaveBeenWritingAllAlong) {
  find();
  const Instant sent = now;
  const Origin message = write();
  now += 1min;
  dating.on_node(clocks(), kConsole);
  EXPECT_EQ(arrive(message).sent, sent);
}

TEST_F(DatingTest, NoPublisherWasBornAfterTheBridgeKnewOfIt) {
  skew = 30s;
  find();
  stay_in_touch(1min);
  skew = 0s;
  EXPECT_EQ(arrive(write()).born, kLongAgo);
}

TEST_F(DatingTest, AWordIsCurrentUnlessItWaitedWhateverItsClockSays) {
  for (const Duration wrong : {-1h, 0h, 1h}) {
    skew = wrong;
    find();
    stay_in_touch(1min);
    EXPECT_GE(arrive(write()).current_at, now - Dating::kPingPeriod);
    const Origin queued = write();
    now += 3s;
    EXPECT_LE(arrive(queued).current_at, now - (wrong > 0s ? 2s : 3s));
  }
}

TEST_F(DatingTest, AClockThatIsAheadHidesNoShortQueue) {
  skew = 5s;
  find();
  stay_in_touch(1min);
  arrive(write());
  const Origin unanswered = write();
  now += 1s;
  EXPECT_LE(arrive(unanswered).current_at, now - 1s) << "while no ping is answered";

  find();
  for (int i = 0; i < 3; ++i) {
    now += Dating::kPingPeriod;
    dating.on_echo(now + 1s, kConsole, now);
  }
  const Origin first = write();
  now += 1s;
  EXPECT_LE(arrive(first).current_at, now - 1s) << "though no word has come quickly";
  const Origin second = write();
  now += 1500ms;
  EXPECT_LE(arrive(second).current_at, now - 1500ms) << "and the queue grows while pings are lost";
}

TEST_F(DatingTest, AFewLostPingsAgeNoWordWhoseClockIsBehindOrHasSteppedBack) {
  find();
  for (const Duration behind : {1h, 2h}) {
    skew = -behind;
    stay_in_touch(1min);
    arrive(write());
    now += 700ms;
    EXPECT_GE(arrive(write()).current_at, now - Dating::kPingPeriod);
  }
}

TEST_F(DatingTest, NoStepBackAgesWordsOnceAPingHasFollowedIt) {
  for (const Duration step : {100ms, 250ms, 500ms, 5000ms}) {
    find();
    for (int i = 0; i < 10; ++i) {
      if (i == 5) skew -= step;
      now += 400ms;
      dating.on_echo(now, kConsole, now - 200ms);
      const Origin word = write();
      now += 100ms;
      const Instant current_at = arrive(word).current_at;
      EXPECT_TRUE(i == 5 || current_at == now - 200ms) << i << " " << (now - current_at) / 1ms;
    }
  }
}

TEST_F(DatingTest, NoWordIsCurrentFromAnotherComputerThatAnswersNoPing) {
  find();
  EXPECT_EQ(arrive(write()).current_at, kLongAgo);
  dating.on_local(now, kConsole);
  EXPECT_EQ(arrive(write()).current_at, kNever);
}

TEST_F(DatingTest, AStepBackAgesNothingThatFollowsIt) {
  for (const bool local : {false, true}) {
    find();
    if (local) dating.on_local(now, kConsole);
    stay_in_touch(1h);
    lead -= 10min;
    skew -= 10min;
    EXPECT_EQ(arrive(write(), QosLevel::kReliable).sent, now);
  }
}

TEST_F(DatingTest, OnThisComputerAStepBackMakesNoHistoryYounger) {
  find();
  dating.on_local(now, kConsole);
  const Instant sent = now;
  const Origin before = write();
  now += 4s;
  lead -= 4s;
  skew -= 4s;
  EXPECT_EQ(arrive(before, QosLevel::kLatched).sent, sent);
  now += 5s;
  EXPECT_EQ(arrive(write(), QosLevel::kLatched).sent, now);
}

TEST_F(DatingTest, OnThisComputerAStepBackMakesNoPublisherYounger) {
  dating.on_node(clocks(), {2, 2});
  const Instant born = now;
  birth = {stamp(), now + 3s};
  now += 3s;
  lead -= 2s;
  skew -= 2s;
  dating.on_node(clocks(), kConsole);
  dating.on_local(now, kConsole);
  EXPECT_EQ(arrive(write()).born, born);
}

TEST_F(DatingTest, OnThisComputerWhatComesBestEffortNeedsNoClock) {
  find();
  dating.on_local(now, kConsole);
  now += 1h;
  skew = -10s;
  EXPECT_EQ(arrive(write()).sent, now);
  EXPECT_EQ(arrive(write(), QosLevel::kReliable).sent, now - 10s);
}

TEST_F(DatingTest, WhatANodeLatchesAsItStartsIsAsOldAsItsStamp) {
  for (const Duration ahead : {0ms, 300ms, 3000ms}) {
    for (const Duration unfound : {100ms, 9000ms}) {
      skew = ahead;
      const Instant sent = now;
      const Dating::Birth real{stamp(), now + unfound};
      const Origin message = write();
      now += unfound;
      find();
      birth = real;
      const Instant dated = arrive(message, QosLevel::kLatched).sent;
      EXPECT_EQ(dated, unfound < 1s && ahead < 1s ? std::min(sent + ahead, now) : kLongAgo);
    }
  }
}

TEST_F(DatingTest, AComputersLeadOutlastsAWordThatWasHeldUp) {
  skew = 8s;
  find();
  dating.on_remote(now, kConsole, 1);
  stay_in_touch(1min);
  arrive(write());
  const Origin held_up = write();
  now += 6s;
  arrive(held_up);
  stay_in_touch(10s);
  const Instant sent = now;
  EXPECT_EQ(latch_on_a_new_node(8s).sent, sent);
}

TEST_F(DatingTest, ASlowPingGivesAComputerNoLead) {
  find();
  dating.on_remote(now, kConsole, 1);
  now += 3s;
  dating.on_echo(now, kConsole, now - 2s);
  now += 200ms;
  arrive(write());
  now += 10s;
  const Instant sent = now;
  EXPECT_EQ(latch_on_a_new_node(0s).sent, sent);
}

TEST_F(DatingTest, AComputerThatWasHeardHidesNoOutageInWhichANodeStarts) {
  for (const std::uint32_t address : {1, 2}) {
    skew = 8s;
    find();
    dating.on_remote(now, kConsole, address);
    stay_in_touch(1min);
    arrive(write());
    const Instant sent = now;
    const Origin word = latch_on_a_new_node(8s);
    EXPECT_EQ(word.sent, address == 1 ? sent : now);
  }
}

}  // namespace
}  // namespace leash::ros
