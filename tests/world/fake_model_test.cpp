#include "lab/world/fake_model.h"

#include <gmock/gmock.h>

#include "base/time.h"
#include "lab/world/motion.h"

namespace leash::lab {
namespace {

wire::Observation at_rest_seeking(Point goal) {
  wire::Observation observation;
  observation.set_instruction(instruction_for(1, goal));
  observation.mutable_state()->Resize(5, 0);
  return observation;
}

TEST(FakePolicy, DrawsALognormalBodyAndACappedTail) {
  const ServerGroup group;
  FakePolicy policy(group, {}, 1);
  std::vector<double> times(200'000);
  for (double& time : times) time = to_seconds(policy.draw_latency());
  std::ranges::sort(times);
  EXPECT_NEAR(times[100'000], 0.351, 0.001);
  EXPECT_NEAR(times[31'100], 0.350 * std::exp(-0.12), 0.001);
  // Past 900 ms there is only the tail: 2% times 2^-1.6.
  EXPECT_NEAR(times.end() - std::ranges::upper_bound(times, 0.9), 1320, 120);
  EXPECT_EQ(times.back(), 5);
}

TEST(FakePolicy, DrawsMeasuredLatenciesInPlaceOfTheCurve) {
  const Scenario scenario = parse_scenario("[[servers]]\nlatencies_ms = [90, 90, 90, 700]").value();
  FakePolicy policy(scenario.servers[0], {}, 1);
  std::vector<Duration> times(4000);
  for (Duration& time : times) time = policy.draw_latency();
  EXPECT_THAT(times, testing::Each(testing::AnyOf(90ms, 700ms)));
  EXPECT_NEAR(std::ranges::count(times, 700ms), 1000, 100);
  EXPECT_FALSE(parse_scenario("[[servers]]\nlatencies_ms = []"));
  EXPECT_FALSE(parse_scenario("[[servers]]\nlatencies_ms = [90]\nsigma = 0.2"));
}

TEST(FakePolicy, SteersToTheGoalInTwentySteps) {
  const ServerGroup group;
  FakePolicy policy(group, {}, 1);
  const wire::ModelOutput ahead = policy.answer(at_rest_seeking({10, 0})).value();
  ASSERT_EQ(ahead.values_size(), 40);
  EXPECT_EQ(ahead.step_us(), 100'000);
  EXPECT_EQ(ahead.values(0), 1);
  EXPECT_EQ(ahead.values(1), 0);
  const wire::ModelOutput behind_on_the_left = policy.answer(at_rest_seeking({-10, 1})).value();
  EXPECT_EQ(behind_on_the_left.values(0), 0);
  EXPECT_EQ(behind_on_the_left.values(1), 1.5);
  EXPECT_FALSE(policy.answer({}));
}

TEST(FakePolicy, SpoilsItsShareOfAnswers) {
  const ServerGroup group{.bad_share = 0.25};
  FakePolicy policy(group, {}, 1);
  int spoilt = 0;
  for (int i = 0; i < 2000; ++i) spoilt += is_spoilt(*policy.answer(at_rest_seeking({3, 4})), {});
  EXPECT_NEAR(spoilt, 500, 60);
}

TEST(FakePolicy, ASpoiltValueIsTooFastForAGroupThatIsFasterThanTheFleet) {
  const Scenario scenario = parse_scenario(R"(limits = {max_speed = 0.5}
      robots = [{limits = {max_speed = 1}}]
      servers = [{bad_share = 1}])")
                                .value();
  FakePolicy policy(scenario.servers[0], scenario.limits, 1, too_fast_for_all(scenario));
  float fastest = 0;
  for (int i = 0; i < 200; ++i) {
    const wire::ModelOutput output = policy.answer(at_rest_seeking({3, 4})).value();
    for (int at = 0; at < output.values_size(); at += 2)
      fastest = std::max(fastest, output.values(at));
  }
  EXPECT_EQ(fastest, 3);
}

// How long a call lasts, and whether it is answered, if it is cancelled after 80 ms.
std::pair<Duration, bool> cancelled_call(const std::string& text) {
  struct Listener : server::ModelListener {
    void on_model_ready(Instant /*now*/, const std::string& /*version*/) override {}
    void on_model_lost(Instant /*now*/) override {}
    void on_model_done(Instant /*now*/, server::CallId /*call*/,
                       server::ModelOutputs outputs) override {
      answered = outputs.front().has_value();
    }
    bool answered = false;
  } listener;
  const Scenario scenario = parse_scenario(text).value();
  FakeModel model(scenario, scenario.nodes.size() - 1, 1);
  const Instant start = SkewedClock::kStart + 1s;
  model.open(start, listener);
  model.on_timer(start);
  const wire::Observation observation = at_rest_seeking({3, 4});
  const server::ModelRow row{.observation = observation};
  model.start(start, {.id = server::CallId{1}, .rows = {&row, 1}});
  model.cancel(start + 80ms, server::CallId{1});
  const Instant end = model.next_timer();
  model.on_timer(end);
  return {end - start, listener.answered};
}

TEST(FakeModel, StopsOnlyAtAWholeStep) {
  EXPECT_EQ(cancelled_call("servers = [{sigma = 0, tail_share = 0}]"),
            std::pair(Duration(105ms), false));
  EXPECT_EQ(cancelled_call("servers = [{sigma = 0, tail_share = 0, cancel_step_ms = 0}]"),
            std::pair(Duration(350ms), true));
}

TEST(FakeModel, IsSlowedInAllItsTimes) {
  const std::string slow = "faults = [{at_s = 0, kind = 'slow', factor = 2, target = 'pool'}]\n";
  EXPECT_EQ(cancelled_call(slow + "servers = [{sigma = 0, tail_share = 0}]").first, 140ms);
  EXPECT_EQ(
      cancelled_call(slow + "servers = [{sigma = 0, tail_share = 0, cancel_step_ms = 0}]").first,
      700ms);
}

// When calls of so many rows end, in ms, if they come 1 ms apart to a model of 100 ms.
std::vector<std::int64_t> ends(const std::string& keys, const std::vector<int>& calls) {
  const ServerGroup group = parse_scenario("[[servers]]\n" + keys).value().servers[0];
  Accelerator accelerator(
      group, [] { return 100ms; }, [](Instant) { return 1.0; });
  std::vector<std::int64_t> ends(calls.size());
  for (std::size_t call = 0; call < calls.size(); ++call) {
    accelerator.submit(Instant(call * 1ms), call, calls[call]);
  }
  for (Instant now; (now = accelerator.next_timer()) != kNever;) {
    while (const auto ended = accelerator.advance(now)) ends[ended->call] = (now - Instant()) / 1ms;
  }
  return ends;
}

TEST(Accelerator, BatchesQueuesAndMergesAsItsKeysSay) {
  using testing::ElementsAre;
  EXPECT_THAT(ends("batch = 4", {1, 4}), ElementsAre(100, 179));
  EXPECT_THAT(ends("batch_curve = [2, 3]", {1, 2}), ElementsAre(100, 151));
  EXPECT_THAT(ends("runs_at_once = 2", {1, 1, 1}), ElementsAre(100, 101, 200));
  EXPECT_THAT(ends("dynamic_batch = 2", {1, 1, 1, 1}), ElementsAre(100, 226, 226, 326));
  EXPECT_THAT(ends("dynamic_batch = 4\nqueue_delay_ms = 10", {1, 1}), ElementsAre(136, 136));
  EXPECT_THAT(ends("dynamic_batch = 2\nqueue_delay_ms = 10", {1, 1}), ElementsAre(127, 127));
}

}  // namespace
}  // namespace leash::lab
