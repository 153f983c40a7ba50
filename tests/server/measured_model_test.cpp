#include "server/measured_model.h"

#include <gmock/gmock.h>

#include <ostream>

#include "base/time.h"
#include "lab/world/fake_model.h"
#include "lab/world/motion.h"

namespace leash::server {

std::ostream& operator<<(std::ostream& out, const Shape& shape) {
  return out << shape.slots << " slots of " << shape.rows << (shape.fan_out ? ", fanned out" : "")
             << (shape.overlap ? ", overlapping" : "");
}

namespace {

constexpr int kSeeds = 50;

// The fake model of a scenario's one server, measured.
class Measured final : private ModelListener, private Model {
 public:
  Measured(const std::string& keys, std::uint64_t seed, const std::string& faults = "")
      : scenario_(lab::parse_scenario("robots = [{count = 1}]\nservers = [{count = 1, " + keys +
                                      "}]\nfaults = [" + faults + "]")
                      .value()),
        fake_(scenario_, scenario_.nodes.size() - 1, seed),
        model(*this, *this, scenario_.servers[0].slots, scenario_.servers[0].batch) {
    fake_.open(now_, model);
  }

  Shape survey() {
    while (!ready_) step();
    return model.shape();
  }

  // Keeps every slot busy, with calls of up to `rows` rows.
  void work_for(Duration time, int rows = 1) {
    wire::Observation observation;
    observation.set_instruction(lab::instruction_for(1, {3, 4}));
    observation.mutable_state()->Resize(5, 0);
    for (const Instant end = now_ + time; now_ < end; step()) {
      for (; ready_ && running_ < model.shape().slots; ++running_) {
        const std::vector all(1 + ++calls_ * 7 % std::min(rows, model.shape().rows),
                              ModelRow{.observation = observation});
        model.start(now_, {.id = CallId{calls_}, .rows = all});
      }
    }
  }

  [[nodiscard]] double ms(int rows) const {
    return 1e3 * to_seconds(model.call_times().at(rows - 1));
  }
  [[nodiscard]] int most_slots() const { return scenario_.servers[0].slots; }
  [[nodiscard]] Duration elapsed() const { return now_ - lab::SkewedClock::kStart; }

 private:
  void step() {
    if (!refused_.empty()) {
      const auto [id, rows] = refused_.back();
      refused_.pop_back();
      return model.on_model_done(now_, id, ModelOutputs(rows, fail("too many rows")));
    }
    now_ = std::min(fake_.next_timer(), now_ + 100ms);
    model.on_timer(now_);
    fake_.on_timer(now_);
  }

  void open(Instant /*now*/, ModelListener& /*listener*/) override {}
  void start(Instant now, const ModelCall& call) override {
    if (call.rows.size() <= takes_rows) return fake_.start(now, call);
    refused_.emplace_back(call.id, call.rows.size());
  }
  void cancel(Instant /*now*/, CallId /*call*/) override {}

  void on_model_ready(Instant /*now*/, const std::string& /*version*/) override { ready_ = true; }
  void on_model_lost(Instant /*now*/) override {
    ready_ = false;
    ++outages;
  }
  void on_model_done(Instant /*now*/, CallId /*call*/, ModelOutputs outputs) override {
    --running_;
    answered +=
        static_cast<int>(std::ranges::count(outputs, true, &ModelOutputs::value_type::has_value));
  }

  lab::Scenario scenario_;
  lab::FakeModel fake_;
  std::vector<std::pair<CallId, std::size_t>> refused_;
  Instant now_ = lab::SkewedClock::kStart;
  std::uint64_t calls_ = 0;
  int running_ = 0;
  bool ready_ = false;

 public:
  MeasuredModel model;
  std::size_t takes_rows = kMaxBatch;
  int answered = 0;
  int outages = 0;
};

TEST(Survey, AParallelModelServesAtOnceAndIsLeftAloneHoweverNoisy) {
  for (const char* keys :
       {"slots = 2", "slots = 16", "slots = 8, sigma = 0, tail_share = 0",
        "slots = 4, sigma = 0.3, tail_share = 0.1", "slots = 16, sigma = 0.4, tail_share = 0.1",
        "slots = 16, median_ms = 100, tail_share = 0.2",
        "slots = 4, batch = 8, median_ms = 150, tail_from_ms = 200"}) {
    int undisturbed = 0;
    int whole = 0;
    for (int seed = 0; seed < kSeeds; ++seed) {
      Measured measured(keys, seed);
      measured.survey();
      const bool prompt = measured.elapsed() <= 1500ms;
      measured.work_for(10s, 8);
      undisturbed += prompt && measured.outages == 0;
      whole += measured.survey().slots >= measured.most_slots() - 1;
    }
    EXPECT_GE(undisturbed, 0.8 * kSeeds) << keys;
    EXPECT_GE(whole, 0.96 * kSeeds) << keys;
  }
}

TEST(Survey, FindsWhatAModelThatQueuesCanDo) {
  const std::string batcher = "slots = 16, median_ms = 72, tail_from_ms = 93, dynamic_batch = 16";
  for (const auto& [keys, shape, time] : std::vector<std::tuple<std::string, Shape, Duration>>{
           {"slots = 2, runs_at_once = 1", {1}, 15s},
           {"slots = 8, runs_at_once = 1", {1}, 10s},
           {"slots = 8, runs_at_once = 1, sigma = 0.4, tail_share = 0.1", {1}, 40s},
           {"slots = 8, runs_at_once = 2", {2}, 15s},
           {"slots = 16, runs_at_once = 4", {4}, 15s},
           {batcher, {1, 8, true, true}, 3s},
           {batcher + ", queue_delay_ms = 5, batch_cost = 0.13", {1, 16, true}, 3s},
           {batcher + ", batch = 16", {1, 16, false}, 5s}}) {
    int right = 0;
    for (int seed = 0; seed < kSeeds; ++seed) {
      Measured measured(keys, seed);
      while (measured.elapsed() < time && measured.model.shape() != shape) measured.work_for(100ms);
      right += measured.survey() == shape;
    }
    EXPECT_GE(right, 0.8 * kSeeds) << keys;
  }
}

TEST(Survey, IsSkippedWhenThereIsNothingToFindOut) {
  Measured measured("slots = 1", 1);
  EXPECT_EQ(measured.survey(), Shape());
  EXPECT_EQ(measured.elapsed(), 0s);
  EXPECT_EQ(measured.ms(1), 0);
  measured.work_for(10s);
  EXPECT_NEAR(measured.ms(1), 350, 35);
}

TEST(Survey, FindsHowManyRowsTheModelTakes) {
  for (const int rows : {1, 2, 4, 8, 16}) {
    Measured measured("batch = 64, median_ms = 20, tail_share = 0", 1);
    measured.takes_rows = rows;
    EXPECT_EQ(measured.survey().rows, rows);
  }
}

TEST(Survey, IsRepeatedWhenTheModelStopsTakingBatches) {
  int prompt = 0;
  for (int seed = 0; seed < kSeeds; ++seed) {
    Measured measured("batch = 16, median_ms = 72", seed);
    EXPECT_EQ(measured.survey().rows, 16) << seed;
    measured.work_for(3s, 16);
    measured.takes_rows = 1;
    measured.work_for(3s, 16);
    prompt += measured.survey().rows == 1;
    // Earlier surveys may have put the next one off.
    while (measured.survey().rows != 1 && measured.elapsed() < 11min) measured.work_for(1s, 16);
    EXPECT_EQ(measured.survey().rows, 1) << seed;
  }
  EXPECT_GE(prompt, 0.8 * kSeeds);
}

TEST(Survey, AParallelModelThatSlowsKeepsItsSlots) {
  int kept = 0;
  int answered = 0;
  for (int seed = 0; seed < kSeeds; ++seed) {
    Measured measured("slots = 8, median_ms = 100", seed,
                      "{at_s = 10, kind = 'slow', factor = 2, target = 'pool'}");
    measured.work_for(30s);
    kept += measured.survey().slots == 8;
    answered += measured.answered;
  }
  EXPECT_GE(kept, 0.96 * kSeeds);
  EXPECT_GT(answered / kSeeds, 0.8 * 8 * (10 / 0.1 + 20 / 0.2) * 100 / 120);
}

TEST(Curve, LearnsEverySizeAndFollowsAModelThatSlows) {
  int right = 0;
  for (int seed = 0; seed < kSeeds; ++seed) {
    Measured measured("batch = 16, batch_cost = 0.13, median_ms = 72, tail_from_ms = 93", seed,
                      "{at_s = 31, kind = 'slow', factor = 3, target = 'pool'}");
    const auto near = [&](int rows, double factor, double tolerance) {
      return std::abs(measured.ms(rows) / (factor * 72 * (1 + 0.13 * (rows - 1))) - 1) <= tolerance;
    };
    measured.work_for(30s, 16);
    const bool learnt = near(1, 1, 0.1) && near(3, 1, 0.1) && near(8, 1, 0.1) && near(16, 1, 0.1);
    measured.work_for(10s);
    right += learnt && near(1, 3, 0.1) && near(16, 3, 0.15);
  }
  EXPECT_GE(right, 0.86 * kSeeds);
}

TEST(Curve, ACallThatWasCutShortCountsAsAtLeastThatLong) {
  Curve curve;
  for (const int ms : {300, 310, 320}) curve.add({{}, 1, std::chrono::milliseconds(ms)});
  for (int i = 0; i < 10; ++i) curve.add({{}, 1, 35ms, true});
  EXPECT_EQ(curve.median(1), 310ms);
  for (int i = 0; i < 6; ++i) curve.add({{}, 1, 490ms, true});
  EXPECT_EQ(curve.median(1), 490ms);
}

}  // namespace
}  // namespace leash::server
