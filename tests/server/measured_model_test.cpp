#include "server/measured_model.h"

#include <gmock/gmock.h>

#include <ostream>
#include <ranges>

#include "base/time.h"
#include "lab/world/fake_model.h"
#include "lab/world/motion.h"

namespace leash::server {

std::ostream& operator<<(std::ostream& out, const Capacity& found) {
  return out << found.slots << " slots of " << found.rows << (found.fan_out ? ", fanned out" : "")
             << (found.overlap ? ", overlapping" : "");
}

namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr int kSeeds = 200;
constexpr int kRobots = 40;

// The fake model of a scenario's one server, measured while it is kept busy.
class Measured final : private ModelListener {
 public:
  Measured(const std::string& keys, std::uint64_t seed, const std::string& faults = "")
      : scenario_(lab::parse_scenario("robots = [{count = 1}]\nservers = [{count = 1, "
                                      "clock_offset_ms = 0, clock_drift_ppm = 0, " +
                                      keys + "}]\nfaults = [" + faults + "]")
                      .value()),
        fake_(scenario_, scenario_.nodes.size() - 1, seed),
        random_(seed),
        model(fake_, *this, {scenario_.servers[0].slots, scenario_.servers[0].batch}, seed,
              [this](const std::string& warning) { warnings.push_back(warning); }) {
    lab::FakePolicy policy(scenario_.servers[0], scenario_.limits, seed);
    for (int robot = 0; robot < kRobots; ++robot) {
      wire::Observation& frame = frames.emplace_back();
      frame.set_instruction(lab::instruction_for(1, {9 * std::cos(robot), 9 * std::sin(robot)}));
      frame.mutable_state()->Resize(5, 0);
      plans_.push_back(policy.answer(frame, false).value());
      names_.push_back(std::to_string(robot));
    }
    fake_.open(now_, model);
  }

  // Fills each idle slot within 2 ms, as a relay would, with calls of every size.
  void work_for(Duration time) {
    for (const Instant end = now_ + time; now_ < end;) {
      const bool has_room = ready_ && std::ssize(running_) < model.capacity().slots;
      const Instant next = has_room ? now_ + from_seconds(random_.uniform(0, 0.002)) : end;
      now_ = std::min(next, fake_.next_timer());
      has_room&& now_ == next ? start() : fake_.on_timer(now_);
    }
  }

  // The share of that time for which the capacity was this one.
  double share_at(const Capacity& capacity, Duration time) {
    int right = 0;
    for (int i = 0; i < time / 100ms; ++i, work_for(100ms)) right += model.capacity() == capacity;
    return right / static_cast<double>(time / 100ms);
  }

  [[nodiscard]] double ms(int rows) const {
    return 1e3 * to_seconds(model.call_times().at(rows - 1));
  }
  [[nodiscard]] int rows() const { return model.capacity().rows; }

 private:
  void start() {
    const CallId call{++calls_};
    std::vector<int>& robots = running_[call];
    if (model.start_trial(now_, call)) return;
    std::vector<ModelRow> rows;
    for (int left = 1 + static_cast<int>(random_() % std::min(this->rows(), largest_call));
         left > 0; --left) {
      const int robot = robots.emplace_back(next_robot_++ % kRobots);
      rows.push_back({.robot = names_[robot], .observation = frames[robot]});
    }
    model.start(now_, {.id = call, .rows = rows, .budget = 1min});
  }

  void on_model_ready(Instant /*now*/, const std::string& /*version*/) override { ready_ = true; }
  void on_model_lost(Instant /*now*/) override { ADD_FAILURE() << "it left the pool"; }
  void on_model_done(Instant /*now*/, CallId call, ModelOutputs outputs) override {
    const std::vector<int> robots = running_.extract(call).mapped();
    ASSERT_EQ(outputs.size(), robots.size());
    for (std::size_t row = 0; row < robots.size(); ++row) {
      if (!outputs[row]) continue;
      ++answered;
      wrong += !std::ranges::equal(outputs[row]->values(), plans_[robots[row]].values());
    }
  }

  lab::Scenario scenario_;
  lab::FakeModel fake_;
  Random random_;
  std::vector<wire::ModelOutput> plans_;
  std::vector<std::string> names_;
  std::map<CallId, std::vector<int>> running_;
  Instant now_ = lab::SkewedClock::kStart;
  std::uint64_t calls_ = 0;
  int next_robot_ = 0;
  bool ready_ = false;

 public:
  MeasuredModel model;
  std::vector<wire::Observation> frames;
  std::vector<std::string> warnings;
  int largest_call = kMaxBatch;
  int answered = 0;
  int wrong = 0;
};

std::string quick(const std::string& keys) {
  return "median_ms = 72, tail_from_ms = 93, batch_cost = 0.13, " + keys;
}

std::string unnamed(const std::string& keys) { return quick("names_loads = false, " + keys); }

struct Kind {
  std::string keys;
  Capacity capacity;
  Duration usual_time{};  // To find that.
};

std::ostream& operator<<(std::ostream& out, const Kind& kind) { return out << kind.keys; }

class KindOfModel : public testing::TestWithParam<Kind> {};

// A try of one more slot now and then is no error, so the capacity need only be right for most of
// the time.
TEST_P(KindOfModel, IsToldFromTheOthers) {
  const Kind& kind = GetParam();
  int right = 0;
  Duration spent{};
  for (int seed = 0; seed < kSeeds; ++seed) {
    Measured measured(kind.keys, seed);
    Duration time{};
    for (; time < 20s && measured.model.capacity() != kind.capacity; time += 100ms) {
      measured.work_for(100ms);
    }
    spent += time;
    measured.work_for(20s - time);
    right += measured.share_at(kind.capacity, 10s) > 0.5;
  }
  EXPECT_GE(right, 0.95 * kSeeds);
  EXPECT_LE(spent / kSeeds, kind.usual_time);
}

std::vector<Kind> kinds() {
  const std::string noisy = ", sigma = 0.4, tail_share = 0.1";
  const std::string batcher = "slots = 16, median_ms = 72, tail_from_ms = 93, dynamic_batch = 16";
  return {{"slots = 2", {2}},
          {"slots = 8", {8}},
          {"slots = 64", {64}},
          {"slots = 8, sigma = 0, tail_share = 0", {8}},
          {"slots = 2" + noisy, {2}},
          {"slots = 16" + noisy, {16}},
          {"slots = 16, median_ms = 100, tail_share = 0.2", {16}},
          {"slots = 2, runs_at_once = 1", {1}, 8s},
          {"slots = 8, runs_at_once = 1", {1}, 5s},
          {"slots = 64, runs_at_once = 1", {1}, 5s},
          {"slots = 8, runs_at_once = 1" + noisy, {1}, 15s},
          {"slots = 8, runs_at_once = 2", {2}, 8s},
          {"slots = 16, runs_at_once = 4", {4}, 6s},
          {batcher, {1, 8, true, true}, 2s},
          {batcher + ", queue_delay_ms = 5, batch_cost = 0.13", {1, 16, true}, 2s},
          {batcher + ", batch = 16, names_loads = false", {1, 15}, 11s},
          {unnamed("slots = 4, batch = 8"), {4, 7}, 5s},
          {quick("slots = 4, batch = 8"), {4, 7}, 5s}};
}

INSTANTIATE_TEST_SUITE_P(Each, KindOfModel, testing::ValuesIn(kinds()));

TEST(MeasuredModel, AParallelModelThatSlowsKeepsItsSlots) {
  for (int seed = 0; seed < kSeeds; ++seed) {
    Measured measured("slots = 8, median_ms = 100", seed,
                      "{at_s = 10, kind = 'slow', factor = 2, target = 'pool'}");
    measured.work_for(30s);
    EXPECT_EQ(measured.model.capacity().slots, 8) << seed;
    EXPECT_GT(measured.answered, 0.8 * 8 * (10 / 0.1 + 20 / 0.2) * 100 / 120) << seed;
  }
}

// Calls that take longer also crowd the model, so in a spell there are no others.
TEST(SlotLimit, ASlowSpellIsNotTakenForAQueue) {
  SlotLimit limit(8);
  for (int call = 0; call < 20'000; ++call) {
    const bool is_slow = call % 210 >= 160;
    const int crowd = is_slow ? 7 + call % 2 : 8 - call % 8;
    limit.add({Instant(call * 50ms), is_slow ? 300ms : 100ms, 1, crowd});
    if (call > 2000) {
      ASSERT_EQ(limit.slots(), 8) << call;
    }
  }
}

TEST(SlotLimit, AFirstCallFromTheTailHidesNoQueue) {
  SlotLimit limit(8);
  for (int crowd = 1; crowd <= 8; ++crowd) {
    const Duration took = 5s + (crowd - 1) * 350ms;
    limit.add({Instant(took), took, 1, crowd});
  }
  EXPECT_EQ(limit.slots(), 1);
}

TEST(SlotLimit, ALimitThatFellTooLittleFallsFurther) {
  SlotLimit limit(8);
  Instant now;
  const auto add = [&](int crowd, int ms) { limit.add({now += 150ms, ms * 1ms, 1, crowd}); };
  int crowd = 0;
  for (const int ms : {503, 419, 584, 696, 853, 1024, 1140, 1306}) add(++crowd, ms);
  ASSERT_EQ(limit.slots(), 2);
  for (int call = 0; call < 40; ++call) add(limit.slots(), 150 * limit.slots());
  EXPECT_EQ(limit.slots(), 1);
}

TEST(SlotLimit, AQueueThatShowedInASmallCrowdMayStillBeABatcher) {
  SlotLimit limit(32);
  Instant now;
  const auto add = [&](int crowd) { limit.add({now += 72ms, crowd * 72ms, 1, crowd}); };
  for (const int crowd : {1, 2, 3}) add(crowd);
  ASSERT_EQ(limit.slots(), 1);
  for (int call = 0; call < 8; ++call) add(1);
  EXPECT_EQ(limit.slots(), 32);
}

TEST(SlotLimit, ABurstOnAParallelModelIsNoBatcher) {
  for (int seed = 0; seed < kSeeds; ++seed) {
    Random random(seed);
    std::vector<SlotLimit::Sample> burst;
    for (int crowd = 1; crowd <= 64; ++crowd) {
      const Duration took = from_seconds(random.uniform(0.29, 0.41));
      burst.push_back({Instant(crowd * 1ms + took), took, 1, crowd});
    }
    std::ranges::sort(burst, {}, &SlotLimit::Sample::ended);
    SlotLimit limit(64);
    for (const SlotLimit::Sample& sample : burst) limit.add(sample);
    EXPECT_FALSE(limit.merges()) << seed;
  }
}

// The model runs for only the first 20 ms of each 100, so calls that finish in between end
// together.
TEST(SlotLimit, AQuotaOfProcessorTimeIsNoBatcher) {
  for (int seed = 0; seed < 20; ++seed) {
    Random random(seed);
    SlotLimit limit(16);
    for (Duration began{}; began < 30s; began += from_seconds(random.uniform(0, 0.06))) {
      const Duration done = began + 250ms;
      const Duration ended = done % 100ms < 20ms ? done : done - done % 100ms + 100ms;
      limit.add({Instant(ended), ended - began, 1, 8 + static_cast<int>(random() % 4)});
      ASSERT_GE(limit.slots(), 11) << seed;
    }
  }
}

// The robots' frames keep their phases, so some of the quota's periods end no call.
TEST(SlotLimit, AQuotaIsNoBatcherUnderAFewSteadyRobots) {
  for (int seed = 0; seed < 50; ++seed) {
    Random random(seed);
    std::multimap<Duration, Duration> starts_by_end;
    for (int robot = 0; robot < 4; ++robot) {
      for (Duration began = from_seconds(random.uniform(0, 0.2)); began < 10s; began += 200ms) {
        const Duration done = began + 250ms;
        starts_by_end.emplace(done % 100ms < 20ms ? done : done - done % 100ms + 100ms, began);
      }
    }
    SlotLimit limit(16);
    for (const auto& [ended, began] : starts_by_end) {
      limit.add({Instant(ended), ended - began, 1, 6});
      ASSERT_FALSE(limit.merges()) << seed;
      ASSERT_GE(limit.slots(), 8) << seed;  // Each robot has up to two calls under way.
    }
  }
}

TEST(SlotLimit, OneStallOfTheHostIsNoBatcher) {
  SlotLimit limit(32);
  for (int call = 0; call < 32; ++call) limit.add({Instant(1s), 900ms - call * 3ms, 1, 32});
  EXPECT_FALSE(limit.merges());
}

// Feeds it a 300 ms model that runs calls side by side, and gets one every 17 ms while it has room.
void run_parallel_model(SlotLimit& limit, Random& random, Instant from, Instant until,
                        Duration pause = {}) {
  const Instant paused = from + 10s;
  std::multimap<Instant, SlotLimit::Sample> running;
  for (Instant now = from; now < until; now += 17ms) {
    while (!running.empty() && running.begin()->first <= now) {
      limit.add(running.extract(running.begin()).mapped());
    }
    if (std::ssize(running) >= limit.slots()) continue;
    Instant ends = now + from_seconds(random.uniform(0.3, 0.301));
    if (ends > paused && now < paused + pause) {
      const Duration after = now < paused ? 0ms : 300ms;
      ends = paused + pause + after + from_seconds(random.uniform(0, 0.03));
    }
    running.emplace(ends,
                    SlotLimit::Sample{ends, ends - now, 1, 1 + static_cast<int>(running.size())});
  }
}

TEST(SlotLimit, APauseOfAParallelModelCostsItNoSlots) {
  for (const Duration pause : {700ms, 1500ms}) {
    for (int seed = 0; seed < 20; ++seed) {
      Random random(seed);
      SlotLimit limit(32);
      run_parallel_model(limit, random, Instant(0s), Instant(15s), pause);
      EXPECT_GE(limit.slots(), 18) << seed;
    }
  }
}

TEST(SlotLimit, NorDoesOneAfterWhichTheNewestCallEndsFirst) {
  SlotLimit limit(32);
  Random random(1);
  run_parallel_model(limit, random, Instant(0s), Instant(5s));
  // That call began after the last one had ended. Threads on a busy host wake a few at a time.
  for (int call = 0; call < 18; ++call) {
    const Instant began = Instant(5s) - call * 17ms;
    const Instant ended = Instant(6500ms) + call * 1ms + call / 6 * 10ms;
    limit.add({ended, ended - began, 1, 18});
  }
  EXPECT_EQ(limit.slots(), 32);
}

TEST(SlotLimit, AModelThatWasTakenForABatcherIsTestedAgain) {
  SlotLimit limit(32);
  Instant now;
  for (int run = 0; run < 4; ++run) {
    now += 400ms;
    for (int call = 0; call < 8; ++call) limit.add({now, 300ms - call * 10ms, 1, 8});
  }
  ASSERT_TRUE(limit.merges());
  for (; now < Instant(62s) && limit.merges(); now += 300ms) {
    for (int call = 0; call < 4 && limit.merges(); ++call) limit.add({now, 300ms, 1, call + 1});
  }
  Random random(1);
  run_parallel_model(limit, random, now, now + 5s);
  EXPECT_EQ(limit.slots(), 32);
}

TEST(SlotLimit, ALimitThatFellWronglyIsSoonTriedAgain) {
  SlotLimit limit(8);
  Instant now;
  for (int call = 0; call < 64; ++call) {
    const int crowd = 1 + call % 8;
    limit.add({now += 100ms, crowd * 100ms, 1, crowd});
  }
  ASSERT_EQ(limit.slots(), 1);
  for (int call = 0; call < 400; ++call) limit.add({now += 100ms, 100ms, 1, limit.slots()});
  EXPECT_EQ(limit.slots(), 8);
}

TEST(SlotLimit, AModelThatTurnsCallsAwayGetsFewerForAWhile) {
  SlotLimit limit(8);
  for (int call = 0; call < 6; ++call) limit.on_busy(3);
  EXPECT_EQ(limit.slots(), 2);
  for (int call = 0; call < 1000; ++call) {
    limit.add({Instant(call * 50ms), 100ms, 1, limit.slots()});
  }
  EXPECT_EQ(limit.slots(), 8);
}

// Its connections die one by one, and each holds its call until the model is back.
TEST(MeasuredModel, CallsThatARestartHeldUpAreNoQueue) {
  struct Ends final : Model, ModelListener {
    void open(Instant /*now*/, ModelListener& /*listener*/) override {}
    void start(Instant /*now*/, const ModelCall& call) override { started.push_back(call.id); }
    void cancel(Instant /*now*/, CallId /*call*/) override {}
    void on_model_ready(Instant /*now*/, const std::string& /*version*/) override {}
    void on_model_lost(Instant /*now*/) override {}
    void on_model_done(Instant /*now*/, CallId /*call*/, ModelOutputs /*outputs*/) override {}
    std::vector<CallId> started;
  };
  const auto slots_after = [](bool held) {
    Ends ends;
    MeasuredModel model(ends, ends, {8, 1}, 1, {});
    const wire::Observation frame;
    const std::vector<ModelRow> rows{{.robot = "r", .observation = frame}};
    Instant now;
    for (std::uint64_t call = 1; call <= 20; ++call) {
      model.start(now, {.id = CallId{call}, .rows = rows, .budget = 480ms});
      if (call <= 12) model.on_model_done(now += 350ms, ends.started.back(), {wire::ModelOutput()});
    }
    Failure lost({"the connection ended"});
    lost.held = held;
    for (const CallId call : std::span(ends.started).last(8)) {
      model.on_model_done(now += 500ms, call, {tl::unexpected(lost)});
    }
    return model.capacity().slots;
  };
  EXPECT_EQ(slots_after(true), 8);
  EXPECT_LT(slots_after(false), 8);
}

TEST(MeasuredModel, FindsHowManyRowsTheModelTakes) {
  for (const int rows : {1, 2, 3, 5, 8, 16, 64}) {
    Measured measured(
        fmt::format("batch = 64, median_ms = 20, tail_share = 0, fails_over_rows = {}", rows), 1);
    measured.work_for(1min);
    // A batch that holds every robot's frame holds the known one too, and so needs a second.
    EXPECT_EQ(measured.rows(), std::max(1, rows - (rows > kRobots ? 2 : 1)));
    EXPECT_EQ(measured.warnings.size(), rows < 64 ? 1 : 0);
  }
}

TEST(MeasuredModel, ProvesAndCompilesAllSizesBeforeItJoins) {
  for (int seed = 0; seed < 20; ++seed) {
    Measured measured(quick("batch = 16, compile_ms = 1000, tail_share = 0"), seed);
    measured.largest_call = 2;
    measured.work_for(16s);
    EXPECT_EQ(measured.answered, 0);
    for (int step = 0; step < 200 && measured.answered == 0; ++step) measured.work_for(100ms);
    EXPECT_EQ(measured.rows(), 1) << "made-up frames alone prove nothing";
    measured.work_for(3s);
    EXPECT_GE(measured.rows(), 14) << seed;
  }
}

TEST(MeasuredModel, SizesThatNobodyAsksForAreTriedOnlyNowAndThenAfterAReload) {
  Measured measured(unnamed("batch = 32, reloaded_version = 'b', reload_at_s = 15"), 1);
  measured.largest_call = 5;
  measured.work_for(45s);
  EXPECT_EQ(measured.rows(), 7);
  measured.largest_call = 8;
  measured.work_for(10s);
  EXPECT_EQ(measured.rows(), 15);
  measured.work_for(15min);
  EXPECT_EQ(measured.rows(), 31);
}

TEST(MeasuredModel, BacksOffWhileBatchesFailAndThenComesBack) {
  for (int seed = 0; seed < kSeeds; ++seed) {
    Measured measured(
        unnamed("batch = 16, tail_cap_ms = 1000, fails_over_rows = 1, failing_from_s = "
                "15, failing_for_s = 5"),
        seed);
    measured.work_for(15s);
    EXPECT_EQ(measured.rows(), 15) << seed;
    measured.work_for(3s);
    EXPECT_EQ(measured.rows(), 1) << seed;
    measured.work_for(22s);
    EXPECT_EQ(measured.rows(), 15) << seed;
  }
}

TEST(MeasuredModel, TheTimeToCompileASizeIsNotTakenForItsCost) {
  Measured measured(unnamed("batch = 16, compile_ms = 500"), 1);
  measured.work_for(30s);
  ASSERT_EQ(measured.rows(), 15);
  EXPECT_NEAR(measured.ms(15) / (72 * 2.95), 1, 0.1);
}

TEST(MeasuredModel, UsesOnlySizesInWhichEachRowGetsItsOwnAnswer) {
  for (const auto& [flaw, rows] :
       {std::pair{"computes_rows = 1", 1}, {"computes_rows = 5", 5}, {"reverses_rows = true", 1}}) {
    for (const char* when : {"", ", reloaded_version = 'b', reload_at_s = 15",
                             ", reloaded_version = 'fake-1', reload_at_s = 15"}) {
      for (int seed = 0; seed < 20; ++seed) {
        Measured measured(quick(fmt::format("slots = 2, batch = 16, {}{}", flaw, when)), seed);
        measured.work_for(40s);
        EXPECT_EQ(measured.rows(), std::max(1, rows - 1)) << flaw << when;
        EXPECT_EQ(measured.wrong, 0) << flaw << when;
        EXPECT_GT(measured.answered, 500) << flaw << when;
        EXPECT_THAT(measured.warnings, Contains(HasSubstr(fmt::format("at most {} of 16", rows))));
      }
    }
  }
}

TEST(BatchProof, FreakAnswersHideNoFlaw) {
  for (int seed = 0; seed < 1000; ++seed) {
    Random random(seed);
    BatchProof proof(seed);
    // The model reverses its rows. Most frames get the same plan.
    const auto answer = [&](std::span<const ModelRow> rows) {
      ModelOutputs outputs;
      for (const ModelRow& row : rows | std::views::reverse) {
        wire::ModelOutput& output = *outputs.emplace_back();
        output.set_linear_scale(1);
        output.set_angular_scale(1);
        output.add_values(random.chance(0.05) ? std::exp(static_cast<float>(random.uniform(1, 20)))
                                              : 1);
        output.add_values(row.observation.state(0));
      }
      return outputs;
    };
    int answered = 0;
    for (int call = 0; call < 200; ++call) {
      std::array<wire::Observation, 2> frames;
      for (wire::Observation& frame : frames) frame.add_state(random.chance(0.1) ? 1 : 0);
      const std::array both{ModelRow{.observation = frames[0]}, ModelRow{.observation = frames[1]}};
      const auto rows = std::span(both).first(proof.rows() > 1 ? 2 : 1);
      std::vector<ModelRow> all(rows.begin(), rows.end());
      const Known known = rows.size() > 1 ? proof.sentinel().known_for(rows) : Known();
      if (known.last) all.push_back({.observation = known.last->observation});
      const ModelOutputs outputs = answer(all);
      if (!known.last) proof.take_single(rows[0], outputs[0]);
      if (!known.last || proof.admit(rows, known, outputs) == true) {
        ++answered;
        ASSERT_EQ(outputs[0]->values(1), frames[0].state(0)) << seed;
      }
      if (proof.size() == 4) continue;
      const std::vector trial = proof.next_trial(proof.size() + 1);
      if (!trial.empty()) std::ignore = proof.judge(answer(trial));
    }
    EXPECT_GT(answered, 190);
  }
}

TEST(MeasuredModel, AnswersThatWereAllAlikeProveNoOrder) {
  Measured measured(quick("batch = 8, reverses_rows = true"), 1);
  const std::vector<wire::Observation> varied = measured.frames;
  std::ranges::fill(measured.frames, varied.front());
  measured.work_for(15s);
  EXPECT_EQ(measured.rows(), 1);
  std::ranges::copy(varied, measured.frames.begin());
  measured.work_for(400ms);
  measured.wrong = 0;
  EXPECT_EQ(measured.rows(), 1);
  measured.work_for(30s);
  EXPECT_EQ(measured.wrong, 0);
}

TEST(MeasuredModel, AModelThatChangesWithoutAWordDrivesNobodyWrong) {
  Measured measured(
      quick("batch = 8, reverses_rows = true, model_version = 'a', reloaded_version = 'a', "
            "reload_at_s = 15, names_loads = false"),
      1);
  measured.work_for(15s);
  EXPECT_EQ(measured.rows(), 7);
  measured.work_for(1min);
  EXPECT_EQ(measured.rows(), 1);
  EXPECT_EQ(measured.wrong, 0);
}

TEST(MeasuredModel, AnOrderThatTheModelRejectsCostsNoSize) {
  Measured measured(quick("batch = 16"), 1);
  measured.frames[7].set_instruction("dance");
  measured.work_for(15s);
  EXPECT_EQ(measured.share_at({1, 15}, 60s), 1);
}

TEST(Curve, LearnsEverySizeAndFollowsAModelThatSlows) {
  int right = 0;
  for (int seed = 0; seed < kSeeds; ++seed) {
    Measured measured(quick("batch = 16"), seed,
                      "{at_s = 31, kind = 'slow', factor = 3, target = 'pool'}");
    const auto near = [&](int rows, double factor, double tolerance) {
      const int size = rows > 1 ? rows + 1 : 1;  // With the known row.
      return std::abs(measured.ms(rows) / (factor * 72 * (1 + 0.13 * (size - 1))) - 1) <= tolerance;
    };
    measured.work_for(30s);
    const bool learnt = near(1, 1, 0.1) && near(3, 1, 0.1) && near(8, 1, 0.1) && near(15, 1, 0.1);
    measured.work_for(10s);
    const bool follows = near(1, 3, 0.1) && near(15, 3, 0.15);
    right += learnt && follows;
  }
  EXPECT_GE(right, 0.95 * kSeeds);
}

TEST(Curve, ThePriceOfASizeThatIsNeverRunExpires) {
  Curve curve(/*hopeful=*/true);
  for (int call = 0; call < 3; ++call) curve.add({}, 1, 72ms);
  curve.add({}, 8, 900ms);
  ASSERT_GT(curve.median(8), 300ms);
  for (int call = 0; call < 400; ++call) curve.add({}, 1, 72ms);
  EXPECT_LT(curve.median(8), 150ms);
}

TEST(Curve, ACallThatWasCutShortCountsAsAtLeastThatLong) {
  Curve curve;
  for (const int ms : {300, 310, 320}) curve.add({}, 1, std::chrono::milliseconds(ms));
  for (int i = 0; i < 10; ++i) curve.add({}, 1, 35ms, true);
  EXPECT_NEAR(to_seconds(curve.median(1)), 0.31, 0.001);
  for (int i = 0; i < 6; ++i) curve.add({}, 1, 490ms, true);
  EXPECT_EQ(curve.median(1), 490ms);
}

}  // namespace
}  // namespace leash::server
