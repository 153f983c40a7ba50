// Batches, with a model that is reloaded, or that is several replicas behind one address.
#include <gmock/gmock.h>

#include <cmath>

#include "server/measured_model.h"

namespace leash::server {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr int kFleet = 41;
constexpr int kMostRows = 6;

struct Replica {
  std::string load;
  bool trades_middle = false;  // No known row shows that.
  float weight = 1;
  bool forks = false;  // It swerves left or right at random.
  bool reverses = false;
};

// One slot, kept busy with the largest calls that the server offers.
class Served final : private Model, private ModelListener {
 public:
  Served(std::vector<Replica> first, std::uint64_t seed)
      : replicas(std::move(first)),
        random_(seed),
        measured_(*this, *this, {1, kMostRows}, seed,
                  [this](const std::string& warning) { warnings.push_back(warning); }) {}

  void work_for(Duration time) {
    for (const Instant end = now_ + time; now_ < end;) {
      std::vector<ModelRow> rows;
      frames_.assign(measured_.capacity().rows, {});
      names_.resize(frames_.size());
      if (measured_.start_trial(now_, {})) frames_.clear();
      for (std::size_t row = 0; row < frames_.size(); ++row) {
        // Plans jump about, so no robot's last one says whose a plan is.
        frames_[row].add_state(static_cast<float>(random_.uniform(-3, 3)));
        rows.push_back({.robot = names_[row] = std::to_string(robot_++ % kFleet),
                        .observation = frames_[row]});
      }
      if (!rows.empty()) measured_.start(now_, {.rows = rows, .budget = 1min});
      while (running_) {
        auto [call, outputs] = *std::exchange(running_, std::nullopt);
        measured_.on_model_done(now_ += 60ms, call, std::move(outputs));
      }
    }
  }

  // Rows that got an answer in each second.
  double pace_over(Duration time) {
    answered_ = 0;
    work_for(time);
    return answered_ / static_cast<double>(time / 1s);
  }

  std::vector<Replica> replicas;
  bool by_turns = true;  // Otherwise each call goes to any.
  std::vector<std::string> warnings;
  int wrong = 0;
  int wrong_calls = 0;

 private:
  void open(Instant, ModelListener&) override {}
  void cancel(Instant, CallId) override {}
  void start(Instant, const ModelCall& call) override {
    const Replica& replica = replicas[(by_turns ? turn_++ : random_()) % replicas.size()];
    ModelOutputs outputs;
    for (const ModelRow& row : call.rows) {
      wire::ModelOutput& output = *outputs.emplace_back();
      const float state = row.observation.state(0);
      output.add_values(replica.forks ? 1 : replica.weight * std::cos(state));
      output.add_values(replica.forks ? (random_.chance(0.5) ? 1.F : -1.F) : std::sin(state));
      output.set_linear_scale(1);
      output.set_angular_scale(1);
      output.mutable_version()->set_name("nav");
      output.mutable_version()->set_load(replica.load);
    }
    if (replica.trades_middle && outputs.size() > 3) std::swap(outputs[0], outputs[1]);
    if (replica.reverses) std::ranges::reverse(outputs);
    running_ = {call.id, std::move(outputs)};
  }

  void on_model_ready(Instant, const std::string&) override {}
  void on_model_lost(Instant) override {}
  void on_model_done(Instant, CallId, ModelOutputs outputs) override {
    const int before = wrong;
    for (std::size_t row = 0; row < outputs.size(); ++row) {
      if (!outputs[row]) continue;
      ++answered_;
      if (outputs[row]->values(1) != std::sin(frames_[row].state(0))) ++wrong;
    }
    wrong_calls += wrong > before ? 1 : 0;
  }

  Random random_;
  MeasuredModel measured_;
  Instant now_;
  std::vector<wire::Observation> frames_;
  std::vector<std::string> names_;
  std::optional<std::pair<CallId, ModelOutputs>> running_;
  std::uint64_t turn_ = 0;
  int robot_ = 0;
  int answered_ = 0;
};

constexpr int kDraws = 20;
constexpr double kSinglesPace = 1 / 0.06;
constexpr double kFullPace = (kMostRows - 1) * kSinglesPace;

TEST(Loads, AReloadUnderTheSameVersionIsProvedAnew) {
  int wrong_if_unnamed = 0;
  for (int seed = 0; seed < kDraws; ++seed) {
    for (const bool is_named : {true, false}) {
      Served served({{.load = is_named ? "first" : ""}}, seed);
      served.work_for(15s);
      ASSERT_GT(served.pace_over(5s), 0.8 * kFullPace);
      served.replicas = {{.load = is_named ? "second" : "", .trades_middle = true}};
      EXPECT_GT(served.pace_over(60s), 0.5 * kSinglesPace);
      if (is_named) {
        EXPECT_EQ(served.wrong, 0) << seed;
      } else {
        wrong_if_unnamed += served.wrong;
      }
    }
  }
  EXPECT_GT(wrong_if_unnamed, 0) << "the flaw is one that only a load's name shows";
}

TEST(Loads, NewWeightsUnderTheSameVersionAreNoFlaw) {
  for (int seed = 0; seed < kDraws; ++seed) {
    Served served({{.load = "0"}}, seed);
    for (int reloads = 1; reloads < 40; ++reloads) {
      served.work_for(5s);
      ASSERT_GT(served.pace_over(3s), 0.7 * kFullPace) << seed << " " << reloads;
      served.replicas = {
          {.load = std::to_string(reloads), .weight = reloads % 2 == 0 ? 1.F : -1.F}};
    }
    EXPECT_THAT(served.warnings, testing::IsEmpty());
    EXPECT_EQ(served.wrong, 0);
  }
}

TEST(Loads, ReplicasBehindOneAddressAllBatchAndAFlawedNewcomerDrivesNobodyWrong) {
  for (int seed = 0; seed < kDraws; ++seed) {
    for (const int count : {2, 4, 8}) {
      for (const bool by_turns : {true, false}) {
        SCOPED_TRACE(testing::Message() << seed << " " << count << " " << by_turns);
        Served served({}, seed);
        for (int i = 0; i < count; ++i) served.replicas.push_back({.load = std::to_string(i)});
        served.by_turns = by_turns;
        served.work_for(count * (by_turns ? 5s : count * 5s));
        const double pace = served.pace_over(120s);
        EXPECT_GT(pace, (by_turns ? 0.8 : 0.5) * kFullPace);
        served.replicas.back() = {.load = "new", .trades_middle = true};
        EXPECT_GT(served.pace_over(60s), 0.5 * kSinglesPace);
        EXPECT_EQ(served.wrong, 0);
      }
    }
  }
}

TEST(Loads, AReplicaThatChangesUnderItsNameDrivesNobodyWrong) {
  for (int seed = 0; seed < 2 * kDraws; ++seed) {
    Served served({{.load = "a"}, {.load = "b"}, {.load = "c"}, {.load = "d"}}, seed);
    served.by_turns = false;
    served.work_for(80s);
    ASSERT_GT(served.pace_over(20s), 0.5 * kFullPace) << seed;
    served.replicas.back().reverses = true;
    served.work_for(30s);
    EXPECT_EQ(served.wrong_calls, 0) << seed;
  }
}

TEST(Loads, MiddleRowsThatBeginToTradeWithinALoadAreCaughtWithin64Batches) {
  for (int seed = 0; seed < 2 * kDraws; ++seed) {
    Served served({{.load = "a"}}, seed);
    served.work_for(20s + seed * 100ms);
    ASSERT_GT(served.pace_over(5s), 0.8 * kFullPace) << seed;
    served.replicas.back().trades_middle = true;
    EXPECT_GT(served.pace_over(2min), 0.5 * kSinglesPace);
    EXPECT_LE(served.wrong_calls, 64) << seed;
  }
}

TEST(Loads, AModelThatStartsOrStopsNamingItsLoadIsProvedAnew) {
  for (int seed = 0; seed < kDraws; ++seed) {
    for (const auto& [before, after] : {std::pair{"named", ""}, {"", "named"}}) {
      Served served({{.load = before}}, seed);
      served.work_for(seed * 500ms);  // The first few change in mid-proof.
      served.replicas = {{.load = after, .trades_middle = true}};
      EXPECT_GT(served.pace_over(20s), 0.5 * kSinglesPace) << seed;
      EXPECT_EQ(served.wrong, 0) << seed;
    }
  }
}

TEST(Loads, AModelThatPicksASideAtRandomIsNotSaidToHaveMixedUpRows) {
  std::vector<std::string> all;
  for (int seed = 0; seed < kDraws; ++seed) {
    Served served({{.load = "0", .forks = true}}, seed);
    EXPECT_GT(served.pace_over(60s), 0.5 * kSinglesPace);
    all.insert(all.end(), served.warnings.begin(), served.warnings.end());
  }
  EXPECT_THAT(all, Contains(HasSubstr("another row's")));
  EXPECT_THAT(all, Contains(HasSubstr("no mix-up of rows was shown")));
  EXPECT_THAT(all, testing::Each(testing::AnyOf(testing::Not(HasSubstr("another row's")),
                                                HasSubstr("or answers at random"))));
}

TEST(SlotLimit, AStatedWidthStandsWhateverTheCallsTimes) {
  SlotLimit limit(16);
  limit.state(4);
  Instant now;
  // As under a quota of processor time, where calls end together.
  for (int call = 0; call < 1000; ++call) {
    if (call % 4 == 0) now += 100ms;
    limit.add({.ended = now, .took = 250ms + call % 4 * 25ms, .crowd = 4});
    limit.on_busy(4);
    ASSERT_EQ(limit.slots(), 4);
  }
  limit.state(64);
  EXPECT_EQ(limit.slots(), 16);
}

}  // namespace
}  // namespace leash::server
