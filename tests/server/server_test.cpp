#include "server/server.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

#include "rig/puppet.h"
#include "rig/test_server.h"

namespace leash::server {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using wire::Answer;

// Answers each offer with the need of `robots` robots.
class PuppetRelay final : public rig::Puppet {
 public:
  PuppetRelay(rig::Switchboard& board, const std::string& name, float robot_count)
      : Puppet(board, name, wire::Role::kRelay), robots(robot_count) {}

  // The request's id is the frame's number.
  static wire::Envelope request(std::uint64_t frame) {
    wire::Envelope message;
    wire::Request& request = *message.mutable_request();
    request.set_id(frame);
    request.set_robot("picker");
    request.mutable_frame()->set_number(frame);
    request.set_budget_us(450'000);
    wire::Observation observation;
    observation.add_images("image " + std::to_string(frame));
    request.set_observation(observation.SerializeAsString());
    return message;
  }

  void ask(const wire::Envelope& message) { send("server", message); }
  void ask(std::uint64_t frame) { ask(request(frame)); }

  [[nodiscard]] std::vector<Answer::Outcome> outcomes() const {
    std::vector<Answer::Outcome> all;
    all.reserve(answers.size());
    for (const Answer& answer : answers) all.push_back(answer.outcome());
    return all;
  }

  float robots;
  bool closed = false;
  int offers_lost = 0;
  std::uint64_t boot = 0;
  wire::Offer offer;
  std::vector<Answer> answers;

 private:
  void hear(const std::string& peer, const wire::Envelope& message) override {
    if (message.has_answer()) answers.push_back(message.answer());
    if (message.answer().has_offer()) offer = message.answer().offer();
    if (!message.has_offer() || std::exchange(offers_lost, std::max(offers_lost - 1, 0)) > 0)
      return;
    offer = message.offer();
    boot = std::max(boot, offer.boot());
    wire::Envelope reply;
    wire::Need& need = *reply.mutable_need();
    const auto slots = static_cast<float>(offer.lent());
    need.set_offer_sent_us(offer.sent_us());
    need.set_slots(offer.lent());
    need.set_level_with_one_more((slots + 1) / robots);
    need.set_level_with_one_less(std::max(0.0F, slots - 1) / robots);
    need.set_closed(closed);
    send(peer, reply);
  }
};

class ServerTest : public testing::Test {
 protected:
  ServerTest() {
    host_.warm_up();
    board_.run_for(1s);
  }

  rig::Switchboard board_;
  PuppetRelay relay_{board_, "relay", 1};
  rig::TestServer host_{board_, {.name = "server", .relays = {"relay"}}};
};

TEST_F(ServerTest, AnAnswerNamesItsFrameAndTheBytesThatTheModelSaw) {
  relay_.ask(10);
  board_.run_for(310ms);
  ASSERT_THAT(relay_.outcomes(), ElementsAre(Answer::ANSWERED));
  const Answer& answer = relay_.answers[0];
  EXPECT_EQ(answer.request(), 10);
  EXPECT_EQ(answer.robot(), "picker");
  EXPECT_EQ(answer.frame().number(), 10);
  EXPECT_EQ(answer.checksum(), wire::checksum(PuppetRelay::request(10).request().observation()));
  EXPECT_EQ(answer.output().version().name(), "v1");
  EXPECT_EQ(relay_.offer.free(), 1);
}

// That is how a relay knows to give it no work, and to call its loss no fault.
TEST_F(ServerTest, AShadowOffersAsOneThatIsDraining) {
  PuppetRelay other{board_, "other", 1};
  rig::TestServer shadow{board_, {.name = "shadow", .relays = {"other"}, .shadow = true}};
  shadow.warm_up();
  board_.run_for(1s);
  EXPECT_EQ(other.offer.shadow_slots(), 1);
  EXPECT_FALSE(other.offer.serving());
  EXPECT_TRUE(other.offer.leaving());
  EXPECT_FALSE(relay_.offer.leaving());
}

// Its model has shown that a call takes 80 ms.
class WaitingTest : public ServerTest {
 protected:
  WaitingTest() {
    host_.latency = 80ms;
    host_.output = [](std::uint64_t frame) {
      return rig::straight_ahead(static_cast<float>(frame));
    };
    relay_.ask(1);
    board_.run_for(100ms);
    relay_.answers.clear();
  }

  static wire::Envelope ahead(std::uint64_t frame, Duration budget = 450ms) {
    wire::Envelope message = PuppetRelay::request(frame);
    message.mutable_request()->set_may_wait(true);
    message.mutable_request()->set_budget_us(budget / 1us);
    return message;
  }
};

TEST_F(WaitingTest, OneCallWaitsAndStartsAsTheLastEnds) {
  for (const int frame : {10, 11, 12}) relay_.ask(ahead(frame));
  board_.run_for(10ms);
  EXPECT_THAT(relay_.offer.frees_in_us(), ElementsAre(testing::Gt(150'000)));
  board_.run_for(155ms);
  ASSERT_THAT(relay_.outcomes(), ElementsAre(Answer::REFUSED, Answer::ANSWERED, Answer::ANSWERED));
  const Answer& last = relay_.answers.back();
  EXPECT_EQ(last.frame().number(), 11);
  EXPECT_EQ(last.output().values(0), 11);
  EXPECT_NEAR(last.waited_us(), 80'000, 1'000);
  EXPECT_NEAR(last.took_us(), 80'000, 1'000);
}

TEST_F(WaitingTest, ARelayThatDoesNotAskForItGetsNoWait) {
  for (const int frame : {10, 11}) relay_.ask(frame);
  board_.run_for(10ms);
  EXPECT_THAT(relay_.outcomes(), ElementsAre(Answer::REFUSED));
}

TEST_F(WaitingTest, ARowThatCouldNoLongerEndInTimeIsHandedBack) {
  relay_.ask(ahead(10));
  relay_.ask(ahead(11, 120ms));
  board_.run_for(200ms);
  EXPECT_THAT(relay_.outcomes(), ElementsAre(Answer::REFUSED, Answer::ANSWERED));
  EXPECT_THAT(host_.frames, ElementsAre(1, 10));
}

TEST_F(WaitingTest, ACallThatRunsLongIsNoLongerForeseenAndHoldsNoOtherForLong) {
  host_.latency = 400ms;
  for (const int frame : {10, 11}) relay_.ask(ahead(frame));
  board_.run_for(98ms);
  EXPECT_THAT(relay_.offer.frees_in_us(), IsEmpty());
  board_.run_for(10ms);
  EXPECT_THAT(relay_.outcomes(), ElementsAre(Answer::REFUSED));
}

TEST_F(WaitingTest, ARowIsNotRunOnceItIsCancelledOrItsVersionHasGone) {
  wire::Envelope cancel;
  cancel.mutable_cancel()->set_request(11);
  wire::Envelope pinned = ahead(12);
  pinned.mutable_request()->set_model_version("v1");
  for (const wire::Envelope& message : {ahead(10), ahead(11), cancel, pinned}) {
    relay_.ask(message);
    board_.run_for(5ms);
  }
  EXPECT_THAT(relay_.outcomes(), ElementsAre(Answer::REFUSED));
  host_.warm_up("v2");
  board_.run_for(200ms);
  EXPECT_THAT(host_.frames, ElementsAre(1, 10));
}

TEST_F(WaitingTest, ADrainEndsOnlyOnceTheWaitingCallHasItsAnswer) {
  for (const int frame : {10, 11}) relay_.ask(ahead(frame));
  board_.run_for(5ms);
  host_.server.drain(board_.now());
  while (!host_.server.drained()) board_.run_for(1ms);
  EXPECT_EQ(host_.server.view().answered, 3);
}

TEST_F(ServerTest, FrameElevenNeverGetsFrameTensLateAnswer) {
  host_.can_cancel = false;
  host_.output = [](std::uint64_t frame) { return rig::straight_ahead(static_cast<float>(frame)); };
  host_.latency = 700ms;
  relay_.ask(10);
  board_.run_for(710ms);
  host_.latency = 300ms;
  relay_.ask(11);
  board_.run_for(10ms);
  host_.listener->on_model_done(board_.now(), CallId{1}, {rig::straight_ahead(10)});
  board_.run_for(300ms);
  ASSERT_THAT(relay_.outcomes(), ElementsAre(Answer::CANCELLED, Answer::ANSWERED));
  EXPECT_FALSE(relay_.answers[0].has_output());
  EXPECT_EQ(relay_.answers[1].frame().number(), 11);
  EXPECT_EQ(relay_.answers[1].output().values(0), 11);
}

TEST_F(ServerTest, AModelThatIgnoresCancellationKeepsItsSlotUntilItAnswers) {
  host_.can_cancel = false;
  host_.latency = 3s;
  relay_.ask(10);
  board_.run_for(2s);
  EXPECT_EQ(relay_.offer.free(), 0);
  relay_.ask(11);
  board_.run_for(1100ms);
  EXPECT_THAT(host_.frames, ElementsAre(10));
  EXPECT_THAT(relay_.outcomes(), ElementsAre(Answer::REFUSED, Answer::CANCELLED));
  EXPECT_EQ(relay_.offer.free(), 1);
}

TEST_F(ServerTest, CancelsWorkWhenAskedAndAtTheEndOfItsBudget) {
  host_.latency = 3s;
  relay_.ask(10);
  wire::Envelope cancel;
  cancel.mutable_cancel()->set_request(10);
  relay_.ask(cancel);
  board_.run_for(5ms);
  EXPECT_THAT(relay_.outcomes(), ElementsAre(Answer::CANCELLED));
  relay_.ask(11);
  relay_.ask(cancel);
  board_.run_for(440ms);
  EXPECT_EQ(host_.running.size(), 1);
  board_.run_for(20ms);
  EXPECT_THAT(host_.running, IsEmpty());
}

// As with stock openpi, whose handshake after one call waits for the whole of the next.
TEST(Server, AnswersThatWaitForEachOtherShowNoSecondSlot) {
  rig::Switchboard board;
  PuppetRelay relay(board, "relay", 8);
  rig::TestServer host(board, {.name = "server", .relays = {"relay"}, .slots = 2});
  host.warm_up();
  board.run_for(1s);
  int rounds_of_one = 0;
  for (int round = 0, frame = 0; round < 200; ++round) {
    const int slots = host.server.view().slots;
    rounds_of_one += slots == 1 ? 1 : 0;
    host.latency = slots * 150ms;
    for (int slot = 0; slot < slots; ++slot) relay.ask(++frame);
    board.run_for(145ms);
    ASSERT_EQ(host.running.size(), slots);
    host.listener->on_model_replied(board.now(), host.running.begin()->first);
    board.run_for(host.latency - 135ms);
  }
  EXPECT_GT(rounds_of_one, 150);
}

// Each answer's handshake waits for the next call, which has the model to itself.
TEST(Server, AnAnswerThatWaitsIsInNoLaterCallsCrowd) {
  rig::Switchboard board;
  PuppetRelay relay(board, "relay", 8);
  rig::TestServer host(board, {.name = "server", .relays = {"relay"}, .slots = 2});
  host.warm_up();
  board.run_for(1s);
  const auto reply = [&](Duration ago) {
    host.listener->on_model_replied(board.now() - ago, host.running.begin()->first);
  };
  int frame = 0;
  host.latency = 310ms;
  for (int call = 0; call <= 40; ++call) {
    if (call < 40) relay.ask(++frame);
    board.run_for(145ms);
    if (call > 0) reply(155ms);
    board.run_for(15ms);
  }
  // Nothing has shown a second slot, so three calls that really wait behind another are enough.
  host.latency = 300ms;
  for (int round = 0; round < 3; ++round) {
    relay.ask(++frame);
    relay.ask(++frame);
    board.run_for(150ms);
    reply(0ms);
    board.run_for(160ms);
  }
  EXPECT_EQ(host.server.view().slots, 1);
}

TEST_F(ServerTest, ADoubledRequestRunsOnce) {
  for (int i = 0; i < 3; ++i, board_.run_for(200ms)) relay_.ask(10);
  EXPECT_THAT(host_.frames, ElementsAre(10));
  EXPECT_THAT(relay_.outcomes(), ElementsAre(Answer::ANSWERED));
}

TEST_F(ServerTest, AnOvertakenRequestStillRunsAndOnlyOnce) {
  for (const int frame : {11, 10, 10, 11}) {
    relay_.ask(frame);
    board_.run_for(310ms);
  }
  EXPECT_THAT(host_.frames, ElementsAre(11, 10));
  EXPECT_THAT(relay_.outcomes(), ElementsAre(Answer::ANSWERED, Answer::ANSWERED));
  EXPECT_EQ(relay_.offer.last_request(), 11);
}

TEST_F(ServerTest, ADoubleFromLongAgoDoesNotRunAgain) {
  host_.latency = 1ms;
  for (int frame = 1; frame <= 1000; ++frame, board_.run_for(5ms)) relay_.ask(frame);
  relay_.ask(7);
  board_.run_for(5ms);
  EXPECT_EQ(host_.frames.size(), 1000);
}

TEST_F(ServerTest, TakesOnlyTheGoalThatTheObservationNames) {
  std::uint64_t frame = 0;
  for (const char* goal : {"dock", "", "shelf"}) {
    wire::Envelope message = PuppetRelay::request(++frame);
    wire::Observation observation;
    observation.add_images("image");
    observation.set_goal_digest(wire::goal_digest("shelf"));
    message.mutable_request()->set_observation(observation.SerializeAsString());
    message.mutable_request()->set_goal(goal);
    relay_.ask(message);
    board_.run_for(310ms);
  }
  EXPECT_THAT(relay_.outcomes(), ElementsAre(Answer::REFUSED, Answer::REFUSED, Answer::ANSWERED));
  EXPECT_EQ(host_.last_seen.goal(), "shelf");
}

TEST_F(ServerTest, RefusesWhatItsModelShouldNotSee) {
  wire::Envelope garbled = PuppetRelay::request(10);
  garbled.mutable_request()->set_observation("\xff\xff");
  relay_.ask(garbled);
  wire::Envelope pinned = PuppetRelay::request(11);
  pinned.mutable_request()->set_model_version("v2");
  relay_.ask(pinned);
  relay_.ask(wire::Envelope());
  relay_.ask(12);
  board_.run_for(400ms);
  EXPECT_THAT(relay_.outcomes(), ElementsAre(Answer::REFUSED, Answer::REFUSED, Answer::ANSWERED));
  EXPECT_EQ(host_.server.view().malformed, 1);
}

TEST_F(ServerTest, AFailedCallIsReportedAndFreesTheSlot) {
  host_.output = [](std::uint64_t) { return fail("out of memory"); };
  relay_.ask(10);
  board_.run_for(310ms);
  EXPECT_THAT(relay_.outcomes(), ElementsAre(Answer::FAILED));
  EXPECT_EQ(relay_.offer.free(), 1);
}

TEST_F(ServerTest, TellsARejectedRequestFromAFailureOfTheModel) {
  std::uint64_t frame = 0;
  for (const Failure::Kind kind : {Failure::kError, Failure::kRejected, Failure::kFault}) {
    host_.output = [kind](std::uint64_t) {
      return tl::unexpected(Failure({"no such dock"}, kind));
    };
    relay_.ask(++frame);
    board_.run_for(310ms);
    EXPECT_EQ(relay_.answers.back().outcome(), Answer::FAILED);
    EXPECT_EQ(relay_.answers.back().rejected(), kind == Failure::kRejected);
    EXPECT_EQ(relay_.answers.back().reason(), "no such dock");
  }
}

TEST_F(ServerTest, LeavesThePoolWithItsModelAndRejoinsUnderTheNewVersion) {
  host_.listener->on_model_lost(board_.now());
  relay_.ask(10);
  board_.run_for(5ms);
  EXPECT_EQ(relay_.offer.lent(), 0);
  EXPECT_THAT(relay_.outcomes(), ElementsAre(Answer::REFUSED));
  host_.warm_up("v2");
  board_.run_for(200ms);
  EXPECT_EQ(relay_.offer.free(), 1);
  EXPECT_EQ(relay_.offer.model_version(), "v2");
}

TEST_F(ServerTest, DrainingFinishesRunningWorkAndTakesNoMore) {
  relay_.ask(10);
  board_.run_for(100ms);
  host_.server.drain(board_.now());
  EXPECT_FALSE(host_.server.drained());
  board_.run_for(210ms);
  EXPECT_TRUE(host_.server.drained());
  relay_.ask(11);
  board_.run_for(5ms);
  EXPECT_THAT(relay_.outcomes(), ElementsAre(Answer::ANSWERED, Answer::REFUSED));
}

TEST_F(ServerTest, ADrainIsRepeatedUntilTheRelayKnows) {
  relay_.offers_lost = 3;
  host_.server.drain(board_.now());
  EXPECT_TRUE(board_.run_until([&] { return host_.server.drained(); }, 400ms));
  EXPECT_TRUE(relay_.offer.leaving());
}

TEST_F(ServerTest, NamesItsBootOnANewLink) { EXPECT_NE(relay_.boot, 0); }

TEST_F(ServerTest, AHungModelCannotHoldUpADrain) {
  host_.can_cancel = false;
  host_.latency = 1h;
  relay_.ask(10);
  board_.run_for(5ms);
  host_.server.drain(board_.now());
  EXPECT_TRUE(board_.run_until([&] { return host_.server.drained(); }, 1s));
}

class BatchTest : public testing::Test {
 protected:
  BatchTest() {
    host_.latency = 100ms;
    host_.row_time = 20ms;
    host_.output = [](std::uint64_t frame) -> Result<wire::ModelOutput> {
      if (frame == 13) return fail("a bad frame");
      return rig::straight_ahead(static_cast<float>(frame));
    };
    host_.warm_up();
    board_.run_for(1s);
    // Its first frames become the examples with which it proves each size.
    for (int frame = 1; frame <= 4; ++frame, board_.run_for(700ms)) relay_.ask(frame);
    EXPECT_TRUE(board_.run_until([&] { return relay_.offer.call_us_size() == 4; }, 15s));
    relay_.answers.clear();
    host_.frames.clear();
  }

  // Sends one row of the call whose first request is 10.
  void ask(std::uint64_t frame, int rows, Duration budget = 450ms) {
    wire::Envelope message = PuppetRelay::request(frame);
    message.mutable_request()->set_call(10);
    message.mutable_request()->set_rows(rows);
    message.mutable_request()->set_budget_us(budget.count());
    relay_.ask(message);
  }

  void cancel(std::uint64_t frame) {
    wire::Envelope message;
    message.mutable_cancel()->set_request(frame);
    relay_.ask(message);
    board_.run_for(5ms);
  }

  rig::Switchboard board_;
  PuppetRelay relay_{board_, "relay", 1};
  rig::TestServer host_{board_, {.name = "server", .relays = {"relay"}, .max_batch = 5}};
};

TEST_F(BatchTest, ARetestThatTakesTooLongGivesItsSlotBack) {
  host_.latency = 1h;
  for (int step = 0; step < 700 && host_.running.empty(); ++step) board_.run_for(100ms);
  ASSERT_EQ(host_.running.size(), 1U);
  const CallId trial = host_.running.begin()->first;
  host_.latency = 100ms;
  board_.run_for(300ms);
  EXPECT_TRUE(host_.running.contains(trial));
  board_.run_for(300ms);
  EXPECT_FALSE(host_.running.contains(trial));
  board_.run_for(2s);
  for (const std::uint64_t frame : {10, 11, 12, 14}) ask(frame, 4);
  board_.run_for(500ms);
  EXPECT_THAT(relay_.outcomes(),
              testing::AllOf(testing::SizeIs(4), testing::Each(Answer::ANSWERED)));
}

TEST_F(BatchTest, KnowsItsCurveBeforeAnyBatch) {
  ASSERT_EQ(relay_.offer.call_us_size(), 4);
  // A batch holds a known row too.
  for (const auto& [i, us] : {std::pair{0, 100'000}, {1, 140'000}, {2, 160'000}, {3, 180'000}}) {
    EXPECT_NEAR(relay_.offer.call_us(i), us, 4'000);
  }
}

TEST_F(BatchTest, RowsShareOneCallInAnyOrderAndEachGetsItsOwnAnswer) {
  for (const int frame : {12, 10, 13, 10, 11}) ask(frame, 4);
  board_.run_for(170ms);
  EXPECT_EQ(host_.running.size(), 1);
  EXPECT_THAT(relay_.offer.running(), ElementsAre(12, 10, 13, 11));
  board_.run_for(15ms);
  ASSERT_THAT(relay_.outcomes(),
              ElementsAre(Answer::ANSWERED, Answer::ANSWERED, Answer::FAILED, Answer::ANSWERED));
  for (const Answer& answer : relay_.answers) {
    const std::uint64_t frame = answer.request();
    EXPECT_EQ(answer.frame().number(), frame);
    EXPECT_EQ(answer.checksum(),
              wire::checksum(PuppetRelay::request(frame).request().observation()));
    if (frame == 13) continue;
    EXPECT_EQ(answer.output().values(0), frame);
  }
  EXPECT_EQ(relay_.offer.free(), 1);
}

TEST_F(BatchTest, StartsWithoutALostRowAndRefusesItIfItComesLate) {
  ask(11, 3);
  ask(12, 3);
  board_.run_for(6ms);
  EXPECT_THAT(host_.frames, ElementsAre(11, 12));
  ask(10, 3);
  board_.run_for(150ms);
  EXPECT_THAT(relay_.outcomes(), ElementsAre(Answer::REFUSED, Answer::ANSWERED, Answer::ANSWERED));
}

TEST_F(BatchTest, NeverGivesTheModelMoreRowsThanItTakes) {
  for (int frame = 20; frame < 26; ++frame) ask(frame, 6);
  board_.run_for(10ms);
  EXPECT_THAT(host_.frames, ElementsAre(20, 21, 22, 23));
  EXPECT_THAT(relay_.outcomes(), ElementsAre(Answer::REFUSED, Answer::REFUSED));
}

TEST_F(BatchTest, RunsWhileAnyRowIsWanted) {
  ask(10, 3, 50ms);
  ask(11, 3);
  ask(12, 3);
  cancel(11);
  board_.run_for(170ms);
  EXPECT_THAT(relay_.outcomes(),
              ElementsAre(Answer::CANCELLED, Answer::CANCELLED, Answer::ANSWERED));
}

TEST_F(BatchTest, IsCancelledWithItsLastRow) {
  ask(10, 2);
  ask(11, 2);
  cancel(10);
  EXPECT_EQ(host_.running.size(), 1);
  cancel(11);
  EXPECT_THAT(host_.running, IsEmpty());
}

TEST_F(BatchTest, AReplyWithTheWrongNumberOfRowsDrivesNobody) {
  ask(10, 2);
  ask(11, 2);
  board_.run_for(10ms);
  host_.listener->on_model_done(board_.now(), host_.running.begin()->first,
                                {rig::straight_ahead()});
  board_.run_for(200ms);
  EXPECT_THAT(relay_.outcomes(), ElementsAre(Answer::FAILED, Answer::FAILED));
}

class LendingTest : public testing::Test {
 protected:
  LendingTest() {
    host_.warm_up();
    board_.run_for(10s);
  }

  rig::Switchboard board_;
  PuppetRelay busy_{board_, "busy", 30};
  PuppetRelay calm_{board_, "calm", 10};
  rig::TestServer host_{board_, {.name = "server", .relays = {"busy", "calm"}, .slots = 40}};
};

TEST_F(LendingTest, SlotsFollowTheRobots) {
  EXPECT_NEAR(busy_.offer.lent(), 30, 2);
  std::swap(busy_.robots, calm_.robots);
  board_.run_for(1s);
  EXPECT_NEAR(busy_.offer.lent(), 10, 2);
  EXPECT_NEAR(calm_.offer.lent(), 30, 2);
}

TEST_F(LendingTest, ADeadRelaysSlotsMoveWithinHalfASecond) {
  busy_.port.unplug();
  EXPECT_TRUE(board_.run_until([&] { return calm_.offer.lent() == 40; }, 500ms));
}

TEST_F(LendingTest, ADrainingRelaysSlotsMove) {
  busy_.closed = true;
  EXPECT_TRUE(board_.run_until([&] { return calm_.offer.lent() == 40; }, 500ms));
}

TEST_F(LendingTest, ASlotThatMovesIsNotFreeUntilItsWorkHasEnded) {
  host_.can_cancel = false;
  host_.latency = 2s;
  busy_.ask(10);
  busy_.port.unplug();
  board_.run_for(1s);
  EXPECT_EQ(calm_.offer.free(), 39);
  board_.run_for(1010ms);
  EXPECT_EQ(calm_.offer.free(), 40);
}

TEST_F(LendingTest, TheStandbyRelayGetsACopyOfTheAnswer) {
  wire::Envelope message = PuppetRelay::request(10);
  message.mutable_request()->set_standby("calm");
  busy_.ask(message);
  busy_.port.unplug();
  board_.run_for(310ms);
  ASSERT_THAT(calm_.outcomes(), ElementsAre(Answer::ANSWERED));
  EXPECT_EQ(calm_.answers[0].frame().number(), 10);
}

}  // namespace
}  // namespace leash::server
