// Models that mix their rows up in ways that a few trials can miss.
#include <gmock/gmock.h>

#include <cmath>
#include <deque>

#include "rig/steady_output.h"
#include "server/measured_model.h"

namespace leash::server {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr int kTries = 20;
constexpr Duration kCallTime = 70ms;

// A frame's state is its robot's number, a phase that changes with each frame, and the `stage`.
class Yard final : private Model, private ModelListener {
 public:
  Yard(int max_batch, std::uint64_t seed)
      : random(seed), model(*this, *this, {1, max_batch}, seed, [this](const std::string& warning) {
          warnings.push_back(warning);
        }) {
    model.on_model_ready(now, version);
  }

  void work_for(Duration time) {
    for (const Instant end = now + time; now < end;) {
      if (running_.empty() && !model.start_trial(now, {})) start_real_call();
      while (!running_.empty()) {
        auto [id, outputs] = std::move(running_.front());
        running_.pop_front();
        const bool is_lost = !outputs.front() && outputs.front().error().lost;
        if (is_lost) model.on_model_lost(now);
        model.on_model_done(now += kCallTime, id, std::move(outputs));
        if (is_lost) model.on_model_ready(now += 3s, version);
      }
    }
  }

  // The model starts again under that load, and rehearses.
  void restart_as(const std::string& new_load) {
    load = new_load;
    makes_up_frames = true;
    model.on_model_lost(now);
    model.on_model_ready(now, version);
  }

  [[nodiscard]] int rows() const { return model.capacity().rows; }

  static wire::ModelOutput steer(const wire::Observation& frame, const std::string& instruction) {
    const float side = instruction.starts_with("right") ? -1 : 1;
    return rig::steady_output(0.5F + 0.3F * std::sin(frame.state(1)),
                              side * (0.6F + 0.3F * std::cos(frame.state(1))));
  }

  static void name(wire::ModelOutput& output, const std::string& name, double value) {
    wire::NamedValue& named = *output.add_named();
    named.set_name(name);
    named.set_value(value);
  }

  Random random;
  Instant now;
  std::string version = "v1";
  std::string load;
  bool makes_up_frames = false;
  std::vector<std::string> instructions = std::vector<std::string>(10, "left");  // Of each robot.
  std::function<wire::ModelOutput(const wire::Observation&)> policy = [](const auto& frame) {
    return steer(frame, frame.instruction());
  };
  std::function<void(const ModelCall&, ModelOutputs&)> flaw = [](const auto&, auto&) {};
  std::vector<std::uint64_t> goals = std::vector<std::uint64_t>(10);  // Their digests.
  double noise = 0;
  float stage = 0;
  bool has_namesakes = false;  // Each robot is the picker-1 of another site.
  bool has_newcomers = false;  // Each frame is of a robot that has not been here before.

  std::vector<std::string> warnings;
  int answered = 0;
  int batched = 0;
  int wrong = 0;
  int rows_on_joining = 0;
  MeasuredModel model;

 private:
  void start_real_call() {
    frames_.clear();
    std::vector<ModelRow> call;
    const auto most = std::min<std::size_t>(rows(), instructions.size());
    for (std::size_t left = 1 + random() % most; left > 0; --left) {
      const std::size_t robot = turn_++ % instructions.size();
      wire::Observation& frame = frames_.emplace_back();
      frame.set_instruction(instructions[robot]);
      frame.set_goal_digest(goals.at(robot));
      frame.add_state(static_cast<float>(robot));
      frame.add_state(static_cast<float>(random.uniform(0, 6.3)));
      frame.add_state(stage);
      names_[robot] = has_namesakes ? "picker-1" : std::to_string(robot);
      const BootId boot{has_newcomers ? turn_ : robot};
      call.push_back({.robot = names_[robot], .boot = boot, .observation = frame});
    }
    model.start(now, {.rows = call, .budget = 450ms});
  }

  void open(Instant /*now*/, ModelListener& /*listener*/) override {}
  void cancel(Instant /*now*/, CallId /*call*/) override {}
  std::optional<wire::Observation> make_up_frame(std::size_t number) override {
    wire::Observation frame;
    frame.set_instruction(fmt::format("left {}", number));
    frame.add_state(0);
    frame.add_state(static_cast<float>(number));
    frame.add_state(0);
    return makes_up_frames ? std::optional(frame) : std::nullopt;
  }
  void start(Instant /*now*/, const ModelCall& call) override {
    ModelOutputs outputs;
    for (const ModelRow& row : call.rows) outputs.emplace_back(policy(row.observation));
    flaw(call, outputs);
    for (RowOutput& output : outputs) {
      if (!output) continue;
      output->mutable_version()->set_name(version);
      output->mutable_version()->set_load(load);
      for (float& value : *output->mutable_values()) {
        value += static_cast<float>(random.uniform(-noise, noise));
      }
    }
    running_.emplace_back(call.id, std::move(outputs));
  }

  void on_model_ready(Instant /*now*/, const std::string& /*version*/) override {
    rows_on_joining = rows();
  }
  void on_model_lost(Instant /*now*/) override {}
  void on_model_done(Instant /*now*/, CallId /*call*/, ModelOutputs outputs) override {
    for (std::size_t row = 0; row < outputs.size(); ++row) {
      if (!outputs[row]) continue;
      ++answered;
      batched += outputs.size() > 1 ? 1 : 0;
      const wire::ModelOutput own = policy(frames_.at(row));
      const auto is_near = [&](float a, float b) { return std::abs(a - b) <= 1.001 * noise; };
      const bool is_own = std::ranges::equal(outputs[row]->values(), own.values(), is_near) &&
                          std::ranges::equal(outputs[row]->named(), own.named(), {},
                                             &wire::NamedValue::value, &wire::NamedValue::value);
      wrong += is_own ? 0 : 1;
    }
  }

  std::deque<wire::Observation> frames_;
  std::map<std::size_t, std::string> names_;
  std::deque<std::pair<CallId, ModelOutputs>> running_;
  std::size_t turn_ = 0;
};

void reverse_rows(const ModelCall& /*call*/, ModelOutputs& outputs) {
  std::ranges::reverse(outputs);
}

void heed_first_instruction(const ModelCall& call, ModelOutputs& outputs) {
  for (std::size_t row = 0; row < outputs.size(); ++row) {
    outputs[row] = Yard::steer(call.rows[row].observation, call.rows[0].observation.instruction());
  }
}

void reverse_named_values(const ModelCall& /*call*/, ModelOutputs& outputs) {
  for (std::size_t row = 0; row < outputs.size() / 2; ++row) {
    outputs[row]->mutable_named()->Swap(outputs[outputs.size() - 1 - row]->mutable_named());
  }
}

// Plays `story` on a sound model, which must batch, and on one with `flaw`. Neither may drive any
// robot on an answer that is not its own.
void expect_caught(const std::function<void(const ModelCall&, ModelOutputs&)>& flaw,
                   const std::function<void(Yard&)>& story) {
  for (int seed = 0; seed < 2 * kTries; ++seed) {
    Yard sound(4, seed);
    if (seed >= kTries) sound.restart_as("named");
    story(sound);
    EXPECT_GT(sound.batched, sound.answered / 2) << seed;
    EXPECT_EQ(sound.wrong, 0) << seed;
    Yard flawed(4, seed);
    flawed.flaw = flaw;
    if (seed >= kTries) flawed.restart_as("named");
    story(flawed);
    EXPECT_GT(flawed.answered, 500) << seed;
    EXPECT_EQ(flawed.wrong, 0) << seed;
  }
}

void turn_some_right(Yard& yard) {
  for (const int robot : {1, 4, 5, 8}) yard.instructions[robot] = "right";
}

TEST(Batches, AreNotProvedForGoodOnTheFirstRobotsTask) {
  expect_caught(heed_first_instruction, [](Yard& yard) {
    yard.work_for(20s);
    turn_some_right(yard);
    yard.work_for(2min);
  });
}

TEST(Batches, ThatFailedAreNotRetriedUntilTheyPassByLuck) {
  expect_caught(heed_first_instruction, [](Yard& yard) {
    turn_some_right(yard);
    yard.work_for(5min);
  });
}

TEST(Batches, MustKeepNamedValuesToTheirRows) {
  for (const double scale : {1e-6, 1.0, 1e6}) {
    expect_caught(reverse_named_values, [&](Yard& yard) {
      yard.policy = [=](const wire::Observation& frame) {
        wire::ModelOutput output = Yard::steer(frame, "");
        Yard::name(output, "whose", scale > 1 ? scale + frame.state(0) : scale * frame.state(0));
        return output;
      };
      yard.work_for(1min);
    });
  }
}

TEST(Batches, EndNoTaskOnADoneThatNoTrialHasSeenVary) {
  expect_caught(reverse_named_values, [](Yard& yard) {
    const auto says_done = std::make_shared<bool>();
    yard.policy = [=](const wire::Observation& frame) {
      wire::ModelOutput output = Yard::steer(frame, "");
      Yard::name(output, "done", *says_done && frame.state(0) == 3 && frame.state(1) < 1 ? 1 : 0);
      return output;
    };
    yard.work_for(20s);
    *says_done = true;
    yard.work_for(2min);
  });
}

TEST(Batches, HideNoWrongTurnBesideSpeedsInMillimetres) {
  const auto reverse_turns = [](const ModelCall& /*call*/, ModelOutputs& outputs) {
    const ModelOutputs right = outputs;
    for (std::size_t row = 0; row < outputs.size(); ++row) {
      for (int i = 1; i < outputs[row]->values_size(); i += 2) {
        outputs[row]->set_values(i, right[outputs.size() - 1 - row]->values(i));
      }
    }
  };
  expect_caught(reverse_turns, [](Yard& yard) {
    yard.policy = [](const wire::Observation& frame) {
      wire::ModelOutput output = Yard::steer(frame, "");
      output.set_linear_scale(0.001F);
      for (int i = 0; i < output.values_size(); i += 2)
        output.set_values(i, 1000 * output.values(i));
      return output;
    };
    yard.work_for(1min);
  });
}

TEST(Batches, OfASamplingModelAreProvedOrNotUsed) {
  expect_caught(reverse_rows, [](Yard& yard) {
    yard.noise = 0.17;
    yard.policy = [](const wire::Observation& frame) {
      return rig::steady_output(0.5, static_cast<int>(frame.state(0)) % 2 == 0 ? 0.3F : -0.3F);
    };
    yard.work_for(2min);
  });
}

TEST(Batches, AreNotUsedWhileNoiseHidesTheirOrder) {
  Yard yard(4, 1);
  yard.noise = 3;
  yard.flaw = reverse_rows;
  yard.work_for(2min);
  EXPECT_GT(yard.answered, 1000);
  EXPECT_EQ(yard.batched, 0);
  EXPECT_THAT(yard.warnings, Contains(HasSubstr("too alike or too random")));
}

TEST(Batches, DriveNobodyWrongAfterAReloadUnderTheSameVersion) {
  const auto shift_rows = [](const ModelCall& /*call*/, ModelOutputs& outputs) {
    std::ranges::rotate(outputs, outputs.begin() + 1);
  };
  for (const auto flaw : {reverse_rows, +shift_rows, heed_first_instruction}) {
    for (int seed = 0; seed < kTries; ++seed) {
      Yard yard(8, seed);
      turn_some_right(yard);
      yard.work_for(20s);
      ASSERT_EQ(yard.rows(), 7);
      yard.flaw = flaw;
      yard.work_for(2min);
      EXPECT_EQ(yard.wrong, 0) << seed;
      EXPECT_EQ(yard.rows(), 1) << seed;
      EXPECT_GT(yard.answered, 1500) << seed;
    }
  }
}

TEST(Batches, DriveNobodyOnRowsThatAnEarlierCallLeftInTheBuffer) {
  for (int seed = 0; seed < kTries; ++seed) {
    Yard yard(6, seed);
    bool writes_all = true;
    std::map<std::size_t, ModelOutputs> buffers;
    yard.flaw = [&](const ModelCall& /*call*/, ModelOutputs& outputs) {
      ModelOutputs& buffer = buffers[outputs.size()];
      for (std::size_t row = 2; !writes_all && row < buffer.size(); ++row)
        outputs[row] = buffer[row];
      buffer = outputs;
    };
    // One example is of another task.
    yard.instructions[0] = "right";
    yard.work_for(kCallTime);
    yard.instructions[0] = "left";
    yard.work_for(20s);
    ASSERT_EQ(yard.rows(), 5);
    writes_all = false;
    yard.work_for(1min);
    EXPECT_EQ(yard.wrong, 0) << seed;
    EXPECT_GT(yard.answered, 700) << seed;
  }
}

void expect_a_trade_of_middle_rows_caught(bool has_namesakes) {
  for (int seed = 0; seed < kTries; ++seed) {
    Yard yard(8, seed);
    yard.has_namesakes = has_namesakes;
    // Each robot keeps to a course of its own.
    yard.policy = [](const wire::Observation& frame) {
      return rig::steady_output(0.5F + 0.01F * std::sin(frame.state(1)), frame.state(0) / 5 - 1);
    };
    yard.work_for(20s);
    ASSERT_EQ(yard.rows(), 7);
    yard.flaw = [](const ModelCall& /*call*/, ModelOutputs& outputs) {
      if (outputs.size() > 3) std::swap(outputs[1], outputs[2]);
    };
    yard.work_for(2s);
    EXPECT_EQ(yard.rows(), 1) << seed;
    yard.work_for(2min);
    EXPECT_EQ(yard.wrong, 0) << seed;
    EXPECT_GT(yard.answered, 1500) << seed;
  }
}

TEST(Batches, DriveNobodyOnAPlanThatTwoMiddleRowsTradedAfterAReload) {
  expect_a_trade_of_middle_rows_caught(/*has_namesakes=*/false);
}

TEST(Batches, DriveNobodyOnAPlanThatNamesakesOfTwoSitesTraded) {
  expect_a_trade_of_middle_rows_caught(/*has_namesakes=*/true);
}

TEST(Batches, LeaveOutTheRobotThatWasRejectedAndNotItsNamesake) {
  const auto count_failed_batches = [](bool has_namesakes) {
    Yard yard(8, 1);
    yard.has_namesakes = has_namesakes;
    yard.work_for(20s);
    int failed = 0;
    yard.flaw = [&](const ModelCall& call, ModelOutputs& outputs) {
      const auto is_bad = [](const ModelRow& row) { return row.boot == BootId{3}; };
      if (std::ranges::none_of(call.rows, is_bad)) return;
      failed += call.rows.size() > 1 ? 1 : 0;
      std::ranges::fill(outputs, tl::unexpected(Failure({"bad frame"}, Failure::kRejected)));
    };
    yard.work_for(1min);
    EXPECT_GT(yard.batched, 1000);
    return failed;
  };
  EXPECT_EQ(count_failed_batches(true), count_failed_batches(false));
}

TEST(Batches, OfAModelWithTwoPlansAreNeitherLostNorShiftedUnseen) {
  for (int seed = 0; seed < kTries; ++seed) {
    Yard yard(8, seed);
    yard.policy = [](const wire::Observation& frame) {
      return rig::steady_output(0.5, frame.state(1) < 3 ? 0.3F : -0.3F);
    };
    yard.work_for(20s);
    yard.answered = 0;
    yard.work_for(14s);
    EXPECT_GT(yard.answered, 550) << "200 calls, of 3.5 rows each; " << seed;
    yard.flaw = [](const ModelCall& /*call*/, ModelOutputs& outputs) {
      std::ranges::rotate(outputs, outputs.begin() + 1);
    };
    yard.work_for(10s);
    EXPECT_EQ(yard.wrong, 0) << seed;
  }
}

TEST(Batches, ShowTheOrderOfDoneBetweenEveryTwoPlaces) {
  for (int seed = 0; seed < kTries; ++seed) {
    Yard yard(8, seed);
    yard.policy = [&](const wire::Observation& frame) {
      wire::ModelOutput output = Yard::steer(frame, "");
      Yard::name(output, "done", frame.instruction() == "left, there" ? 1 : 0);
      return output;
    };
    yard.flaw = [](const ModelCall& /*call*/, ModelOutputs& outputs) {
      if (outputs.size() > 2) outputs[1]->mutable_named()->Swap(outputs[2]->mutable_named());
    };
    yard.work_for(20s);
    // A new instruction goes alone, so the first `done` comes in a single call.
    yard.instructions[3] = "left, there";
    yard.work_for(20s);
    EXPECT_EQ(yard.wrong, 0) << seed;
    EXPECT_GT(yard.answered, 500) << seed;
  }
}

TEST(Batches, ComeBackWhenAReloadOnlyChangesThePlans) {
  for (int seed = 0; seed < kTries; ++seed) {
    Yard yard(8, seed);
    yard.work_for(20s);
    yard.policy = [](const wire::Observation& frame) { return Yard::steer(frame, "right"); };
    yard.work_for(20s);
    EXPECT_EQ(yard.rows(), 7) << seed;
  }
}

TEST(Batches, OfAModelThatMixesRowsNowAndThenAreSoonGivenUp) {
  for (int seed = 0; seed < 8; ++seed) {
    Yard yard(4, seed);
    if (seed >= 4) yard.load = "named";
    yard.flaw = [&](const ModelCall& call, ModelOutputs& outputs) {
      if (yard.random.chance(0.2)) reverse_rows(call, outputs);
    };
    yard.work_for(5min);
    EXPECT_LT(yard.batched, yard.answered / 20) << seed;
    EXPECT_EQ(yard.wrong, 0) << seed;
    EXPECT_GT(yard.answered, 2500) << seed;
  }
}

// No known row shows this race, and the plans jump about.
TEST(Batches, OfAModelThatTradesTwoRowsNowAndThenNeverDriveWrongOrComeBack) {
  for (int seed = 0; seed < kTries; ++seed) {
    Yard yard(4 + seed % 5, seed);
    int batches = 0;
    yard.flaw = [&](const ModelCall& /*call*/, ModelOutputs& outputs) {
      batches += outputs.size() > 1 ? 1 : 0;
      if (outputs.size() > 1 && yard.random.chance(0.2)) std::swap(outputs[0], outputs[1]);
    };
    yard.restart_as("racing");
    yard.work_for(1min);
    batches = 0;
    yard.restart_as("racing");  // Only its connection was lost.
    yard.work_for(2min);
    EXPECT_EQ(batches, 0) << seed;
    EXPECT_EQ(yard.wrong, 0) << seed;
    EXPECT_GT(yard.answered, 2000) << seed;
    EXPECT_THAT(yard.warnings, Contains(HasSubstr("has mixed up a batch's rows"))) << seed;
  }
}

// While the stage is 0, every robot drives straight on under its own instruction.
void let_cruise(Yard& yard) {
  for (std::size_t robot = 0; robot < yard.instructions.size(); ++robot)
    yard.instructions[robot] = std::to_string(robot);
  yard.policy = [](const wire::Observation& frame) {
    const float off =
        std::stof(frame.instruction().substr(frame.instruction().rfind(' ') + 1)) - frame.state(0);
    return rig::steady_output(0.5, off / 10 + frame.state(2) * std::sin(frame.state(1)));
  };
}

TEST(Batches, OfARestartedModelAreProvedOnKeptFramesBeforeItJoins) {
  for (int seed = 0; seed < kTries; ++seed) {
    Yard yard(5, seed);
    turn_some_right(yard);
    yard.restart_as("old");
    yard.work_for(30s);
    EXPECT_EQ(yard.rows_on_joining, 1) << seed;
    yard.policy = [](const wire::Observation& frame) {
      return rig::steady_output(0.2F, Yard::steer(frame, frame.instruction()).values(1) / 2);
    };
    yard.restart_as("other weights");
    yard.work_for(10s);
    EXPECT_EQ(yard.rows_on_joining, 4) << seed;
    EXPECT_EQ(yard.wrong, 0) << seed;
  }
}

TEST(Batches, OfARestartedModelOweNothingToTheProofOfTheLast) {
  for (int seed = 0; seed < 3 * kTries; ++seed) {
    Yard yard(5, seed);
    seed % 3 == 0 ? turn_some_right(yard) : let_cruise(yard);
    yard.restart_as("sound");
    yard.work_for(30s);
    ASSERT_GT(yard.rows(), 2) << seed;
    yard.flaw = [&](const ModelCall& call, ModelOutputs& outputs) {
      if (seed % 3 == 0) return heed_first_instruction(call, outputs);
      if (seed % 3 == 1) return reverse_rows(call, outputs);
      if (outputs.size() > 3 && yard.random.chance(0.3)) std::swap(outputs[1], outputs[2]);
    };
    yard.restart_as("flawed");
    yard.work_for(10s);
    yard.stage = 1;
    yard.answered = 0;
    yard.work_for(30s);
    EXPECT_EQ(yard.wrong, 0) << seed;
    EXPECT_GT(yard.answered, 300) << seed;
  }
}

TEST(Batches, AreRetestedInFewTrialsThoughEveryRobotGetsTheSamePlan) {
  int trials = 0;
  for (int seed = 0; seed < kTries; ++seed) {
    Yard yard(5, seed);
    let_cruise(yard);
    yard.work_for(30s);
    yard.flaw = [&](const ModelCall& call, ModelOutputs&) { trials += call.trial ? 1 : 0; };
    yard.batched = 0;
    yard.work_for(1min);
    EXPECT_GT(yard.batched, 1000) << seed;
    EXPECT_EQ(yard.wrong, 0) << seed;
  }
  EXPECT_LT(trials, 60 * kTries);
}

TEST(Batches, OfRobotsThatAreNewHereGetAKnownRowUnlikeOtherRobotsPlans) {
  for (int seed = 0; seed < kTries; ++seed) {
    Yard yard(5, seed);
    let_cruise(yard);
    yard.work_for(30s);
    yard.has_newcomers = true;
    for (int look = 0; look < 20; ++look) {
      yard.work_for(1s);
      EXPECT_EQ(yard.model.known_rows(), 1) << seed;
    }
    EXPECT_EQ(yard.rows(), 4) << seed;
  }
}

TEST(Batches, HoldEachFrameTwiceAtFirstAndSoShowAFlawThatNoTrialMeets) {
  for (int seed = 0; seed < kTries; ++seed) {
    Yard yard(16, seed);
    yard.flaw = [](const ModelCall& call, ModelOutputs& outputs) {
      if (!call.trial && outputs.size() > 2) std::swap(outputs[0], outputs[1]);
    };
    yard.work_for(1min);
    EXPECT_EQ(yard.wrong, 0) << seed;
    EXPECT_EQ(yard.rows(), 1) << seed;
    EXPECT_GT(yard.answered, 700) << seed;
  }
}

TEST(Batches, HoldOnlyOneTaskUntilTheAnswersHaveFollowedTheTask) {
  expect_caught(
      [](const ModelCall& call, ModelOutputs& outputs) {
        // Only answers past the fork have a named value.
        if (outputs[0]->named().empty()) return;
        heed_first_instruction(call, outputs);
        for (RowOutput& output : outputs) Yard::name(*output, "done", 0);
      },
      [](Yard& yard) {
        turn_some_right(yard);
        yard.policy = [](const wire::Observation& frame) {
          if (frame.state(2) == 0) return Yard::steer(frame, "");
          wire::ModelOutput output = Yard::steer(frame, frame.instruction());
          Yard::name(output, "done", 0);
          return output;
        };
        yard.work_for(20s);
        EXPECT_THAT(yard.warnings, Contains(HasSubstr("model.instruction.name")));
        yard.stage = 1;
        yard.work_for(2min);
      });
}

TEST(Batches, MixNoGoalsOnTheEvidenceOfAFrameThatHasNone) {
  // Until the fork, it matters only whether a frame has a goal.
  const auto toward = [](const wire::Observation& frame, std::uint64_t goal) {
    if (frame.goal_digest() == 0) return rig::steady_output(0.1F, 0);
    return Yard::steer(frame, frame.state(2) > 0 && goal == 2 ? "right" : "left");
  };
  for (const int explorer : {0, 5}) {
    expect_caught(
        [&](const ModelCall& call, ModelOutputs& outputs) {
          for (std::size_t row = 0; row < outputs.size(); ++row) {
            outputs[row] =
                toward(call.rows[row].observation, call.rows[0].observation.goal_digest());
          }
        },
        [&](Yard& yard) {
          yard.goals = {1, 2, 1, 2, 1, 2, 1, 2, 1, 2};
          yard.goals[explorer] = 0;
          yard.policy = [&](const auto& frame) { return toward(frame, frame.goal_digest()); };
          yard.work_for(10s);
          yard.stage = 1;
          yard.work_for(40s);
        });
  }
}

TEST(Batches, FollowAFleetToItsNextTaskThoughTheModelIgnoresTasks) {
  Yard yard(8, 1);
  for (const char* task : {"left 1", "left 2", "left 3", "left 4", "left 5", "left 6"}) {
    std::ranges::fill(yard.instructions, task);
    yard.batched = yard.answered = 0;
    yard.work_for(30s);
    EXPECT_GT(yard.batched, yard.answered / 2) << task;
  }
}

TEST(Batches, WaitForARetestAfterTheModelWasLost) {
  Yard yard(4, 1);
  yard.work_for(20s);
  yard.model.on_model_lost(yard.now);
  yard.model.on_model_ready(yard.now, yard.version);
  EXPECT_EQ(yard.rows(), 1);
  yard.work_for(500ms);
  EXPECT_EQ(yard.rows(), 3);
}

TEST(Batches, OfTheLargestSizeAreRetestedThoughSmallOnesFail) {
  Yard yard(8, 1);
  yard.work_for(20s);
  Instant next_failure = yard.now;
  Instant retested = yard.now;
  yard.flaw = [&](const ModelCall& call, ModelOutputs& outputs) {
    EXPECT_FALSE(call.may_compile);
    if (call.trial && outputs.size() == 8) retested = yard.now;
    if (call.trial || outputs.size() != 3 || yard.now < next_failure) return;
    next_failure = yard.now + 15s;
    std::ranges::fill(outputs, tl::unexpected(Failure({"a passing error"}, Failure::kError)));
  };
  for (int second = 0; second < 300; ++second) {
    yard.work_for(1s);
    ASSERT_LT(yard.now - retested, 61s);
  }
}

TEST(Batches, OfASizeThatKillsTheModelAreTriedEverMoreRarely) {
  Yard yard(8, 1);
  int deaths = 0;
  yard.flaw = [&](const ModelCall& /*call*/, ModelOutputs& outputs) {
    if (outputs.size() <= 4) return;
    ++deaths;
    Failure death({"the connection ended"});
    death.lost = true;
    std::ranges::fill(outputs, tl::unexpected(death));
  };
  yard.work_for(10min);
  EXPECT_THAT(deaths, testing::AllOf(testing::Ge(3), testing::Le(5)));
  EXPECT_EQ(yard.rows(), 3);
}

TEST(Batches, ThatKillTheModelAreNotTriedAfreshOnEachLoadThatFollows) {
  Yard yard(8, 1);
  int deaths = 0;
  yard.flaw = [&](const ModelCall& /*call*/, ModelOutputs& outputs) {
    if (outputs.size() <= 4) return;
    yard.load = std::to_string(++deaths);
    Failure death({"the connection ended"});
    death.lost = true;
    if (deaths < 100) std::ranges::fill(outputs, tl::unexpected(death));
  };
  yard.restart_as("0");
  yard.work_for(10min);
  EXPECT_THAT(deaths, testing::AllOf(testing::Ge(3), testing::Le(5)));
  EXPECT_EQ(yard.rows(), 3);
}

TEST(Batches, OfANamedLoadAllHaveAKnownRow) {
  Yard yard(8, 1);
  yard.restart_as("named");
  yard.work_for(20s);
  int batches = 0;
  int known = 0;
  yard.flaw = [&](const ModelCall& call, ModelOutputs& /*outputs*/) {
    if (call.trial || call.rows.size() == 1) return;
    ++batches;
    known += call.rows.back().robot.empty() ? 1 : 0;
  };
  yard.work_for(2min);
  EXPECT_EQ(yard.rows(), 7);
  EXPECT_GT(batches, 1000);
  EXPECT_EQ(known, batches);
}

TEST(Batches, DriveNobodyWrongOnceALoadsNameHasProvedFalse) {
  for (int seed = 0; seed < kTries; ++seed) {
    Yard yard(8, seed);
    yard.restart_as("from a config");
    yard.work_for(20s);
    yard.flaw = reverse_rows;
    yard.work_for(2s);
    EXPECT_EQ(yard.rows(), 1) << seed;
    yard.answered = 0;
    yard.flaw = [&](const ModelCall& call, ModelOutputs& outputs) {
      if (!call.trial) reverse_rows(call, outputs);
    };
    yard.work_for(1min);
    EXPECT_EQ(yard.wrong, 0) << seed;
    EXPECT_GT(yard.answered, 200) << seed;
  }
}

TEST(Batches, OfAModelWithFewPlansShowAFalseNameAtOnce) {
  for (int seed = 0; seed < 2 * kTries; ++seed) {
    Yard yard(8, seed);
    yard.policy = [](const wire::Observation& frame) {
      return rig::steady_output(0.5F, frame.state(1) < 3.15F ? 0.5F : -0.5F);
    };
    yard.restart_as("from a config");
    yard.work_for(20s);
    ASSERT_GE(yard.rows(), 6) << seed;
    yard.flaw = reverse_rows;
    yard.work_for(20s);
    EXPECT_EQ(yard.wrong, 0) << seed;
  }
}

TEST(Batches, GoOnWhileACanaryAnswersSomeCalls) {
  Yard yard(8, 1);
  yard.work_for(20s);
  yard.flaw = [&](const ModelCall& call, ModelOutputs& outputs) {
    yard.version = yard.random.chance(0.1) ? "v2" : "v1";
    if (yard.version == "v2") reverse_rows(call, outputs);
  };
  yard.answered = yard.batched = 0;
  yard.work_for(2min);
  EXPECT_GT(yard.batched, 0.8 * yard.answered);
  EXPECT_EQ(yard.wrong, 0);
}

TEST(Batches, NeedRoomForTheKnownRow) {
  Yard yard(2, 1);
  yard.flaw = [](const ModelCall& call, ModelOutputs&) { EXPECT_EQ(call.rows.size(), 1); };
  yard.work_for(10s);
  EXPECT_GT(yard.answered, 100);
  EXPECT_THAT(yard.warnings, Contains(HasSubstr("set model.max_batch to 3 or more")));
  Yard roomy(3, 1);
  roomy.work_for(10s);
  EXPECT_EQ(roomy.rows(), 2);
  EXPECT_THAT(roomy.warnings, IsEmpty());
}

}  // namespace
}  // namespace leash::server
