#include "server/measured_model.h"

#include <gmock/gmock.h>

#include <ostream>

#include "base/time.h"
#include "lab/world/fake_model.h"
#include "lab/world/motion.h"

namespace leash::server {

std::ostream& operator<<(std::ostream& out, const Shape& shape) {
  return out << shape.slots << " slots of " << shape.rows << (shape.fan_out ? ", fanned out" : "");
}

namespace {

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
  [[nodiscard]] Duration elapsed() const { return now_ - lab::SkewedClock::kStart; }

 private:
  void step() {
    if (!refused_.empty()) {
      const auto [id, rows] = refused_.back();
      refused_.pop_back();
      return model.on_model_done(now_, id, ModelOutputs(rows, fail("too many rows")));
    }
    now_ = fake_.next_timer();
    fake_.on_timer(now_);
  }

  void open(Instant /*now*/, ModelListener& /*listener*/) override {}
  void start(Instant now, const ModelCall& call) override {
    if (call.rows.size() <= takes_rows) return fake_.start(now, call);
    refused_.emplace_back(call.id, call.rows.size());
  }
  void cancel(Instant /*now*/, CallId /*call*/) override {}

  void on_model_ready(Instant /*now*/, const std::string& /*version*/) override { ready_ = true; }
  void on_model_lost(Instant /*now*/) override { ready_ = false; }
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
};

struct Kind {
  std::string keys;
  Shape shape;
  Duration usual_survey;
};

TEST(Survey, TellsEachKindOfModelFromTheOthers) {
  constexpr int kSeeds = 200;
  const std::string noisy = ", sigma = 0.4, tail_share = 0.1";
  const std::string batcher = "slots = 16, median_ms = 72, tail_from_ms = 93, dynamic_batch = 16";
  for (const Kind& kind : std::vector<Kind>{
           {"slots = 2", {2}, 2s},
           {"slots = 8", {8}, 2500ms},
           {"slots = 64", {64}, 4s},
           {"slots = 8, sigma = 0, tail_share = 0", {8}, 1500ms},
           {"slots = 2" + noisy, {2}, 4s},
           {"slots = 16" + noisy, {16}, 9s},
           {"slots = 2, runs_at_once = 1", {1}, 8s},
           {"slots = 8, runs_at_once = 1", {1}, 5s},
           {"slots = 64, runs_at_once = 1", {1}, 5s},
           {"slots = 8, runs_at_once = 1" + noisy, {1}, 15s},
           {"slots = 8, runs_at_once = 2", {2}, 8s},
           {"slots = 16, runs_at_once = 4", {4}, 6s},
           {batcher, {1, 16, true}, 2s},
           {batcher + ", queue_delay_ms = 5, batch_cost = 0.13", {1, 16, true}, 2s},
           {batcher + ", batch = 16", {1, 16, false}, 3s},
           {"slots = 4, batch = 8, median_ms = 72, tail_from_ms = 93", {4, 8}, 1500ms}}) {
    int right = 0;
    Duration spent{};
    for (int seed = 0; seed < kSeeds; ++seed) {
      Measured measured(kind.keys, seed);
      measured.survey();
      spent += measured.elapsed();
      if (measured.model.shape() != kind.shape) measured.work_for(30s);
      right += measured.survey() == kind.shape;
    }
    EXPECT_GE(right, 0.95 * kSeeds) << kind.keys;
    EXPECT_LT(spent / kSeeds, kind.usual_survey) << kind.keys;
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
  Measured measured("batch = 16, median_ms = 72", 1);
  EXPECT_EQ(measured.survey().rows, 16);
  measured.work_for(3s, 16);
  measured.takes_rows = 1;
  measured.work_for(3s, 16);
  EXPECT_EQ(measured.survey().rows, 1);
}

TEST(Survey, AParallelModelThatSlowsKeepsItsSlots) {
  Measured measured("slots = 8, median_ms = 100", 1,
                    "{at_s = 10, kind = 'slow', factor = 2, target = 'pool'}");
  measured.work_for(30s);
  EXPECT_EQ(measured.survey().slots, 8);
  EXPECT_GT(measured.answered, 0.8 * 8 * (10 / 0.1 + 20 / 0.2) * 100 / 120);
}

TEST(Curve, LearnsEverySizeAndFollowsAModelThatSlows) {
  Measured measured("batch = 16, batch_cost = 0.13, median_ms = 72, tail_from_ms = 93", 1,
                    "{at_s = 31, kind = 'slow', factor = 3, target = 'pool'}");
  measured.work_for(30s, 16);
  for (const int rows : {1, 3, 8, 16}) {
    EXPECT_NEAR(measured.ms(rows) / (72 * (1 + 0.13 * (rows - 1))), 1, 0.1) << rows;
  }
  measured.work_for(10s);
  EXPECT_NEAR(measured.ms(1) / (3 * 72), 1, 0.1);
  EXPECT_NEAR(measured.ms(16) / (3 * 72 * 2.95), 1, 0.15);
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
