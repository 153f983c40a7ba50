// Models whose answers depend on earlier calls, and sound ones that might be taken for such.
#include "server/lag_watch.h"

#include <gmock/gmock.h>

#include <cmath>
#include <deque>
#include <random>

#include "rig/steady_output.h"

namespace leash::server {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using Verdict = LagTrial::Verdict;

// A plan's speed and turn rate.
using Plan = std::array<float, 2>;

// Changes what a model answers. It gets the right answers so far, the newest first.
using Quirk = std::function<Plan(const std::deque<Plan>&, Random&)>;

Plan back(const std::deque<Plan>& plans, std::size_t calls) {
  return calls < plans.size() ? plans[calls] : Plan{};
}

Quirk lag(std::size_t calls) {
  return [=](const auto& plans, Random&) { return back(plans, calls); };
}

Quirk with_noise(const Quirk& quirk, float deviation) {
  return [=](const auto& plans, Random& random) {
    Plan plan = quirk(plans, random);
    for (float& value : plan) value += deviation * std::normal_distribution<float>()(random);
    return plan;
  };
}

// As a policy that may pass a post on either side.
Quirk swerves(double chance) {
  return [=](const auto& plans, Random& random) {
    return Plan{plans[0][0], random.chance(chance) ? 0.8F : plans[0][1]};
  };
}

struct Outcome {
  Verdict verdict;
  int calls;
};

Outcome try_out(const Quirk& quirk, std::uint64_t seed, int width = 0) {
  const std::array frames{Plan{0.5, 0.3F}, Plan{0.2F, -0.3F}};
  Random random(seed);
  std::deque<Plan> plans;
  LagTrial trial(width);
  while (trial.verdict() == Verdict::kOpen) {
    plans.push_front(frames.at(trial.next()));
    const Plan plan = quirk(plans, random);
    trial.take(rig::steady_output(plan[0], plan[1]));
  }
  return {trial.verdict(), trial.calls()};
}

int count_refusals(const Quirk& quirk, int tries) {
  int refused = 0;
  for (int seed = 0; seed < tries; ++seed)
    refused += try_out(quirk, seed).verdict == Verdict::kLags;
  return refused;
}

TEST(LagTrial, PassesAnExactModelInEightCalls) {
  const auto [verdict, calls] = try_out(lag(0), 1);
  EXPECT_EQ(verdict, Verdict::kExact);
  EXPECT_EQ(calls, 8);
}

TEST(LagTrial, RefusesALagOfUpToEightCallsOrOfTheStatedWidth) {
  for (std::size_t calls = 1; calls <= 8; ++calls) {
    EXPECT_EQ(try_out(lag(calls), 1).verdict, Verdict::kLags) << calls;
    EXPECT_EQ(count_refusals(with_noise(lag(calls), 0.05F), 20), 20) << calls;
  }
  EXPECT_EQ(try_out(lag(32), 1, 32).verdict, Verdict::kLags);
}

TEST(LagTrial, RefusesAModelThatSmoothsItsAnswersOrTakesOneOfSeveralOldBuffers) {
  const Quirk smooths = [](const auto& plans, Random&) {
    return Plan{0.99F * plans[0][0] + 0.01F * back(plans, 1)[0], plans[0][1]};
  };
  EXPECT_EQ(try_out(smooths, 1).verdict, Verdict::kLags);
  const Quirk any = [](const auto& plans, Random& random) { return back(plans, 1 + random() % 4); };
  EXPECT_EQ(count_refusals(any, 100), 100);
}

TEST(LagTrial, RefusesNoModelThatIsOnlyRandomOrDrifts) {
  const Quirk drifts = [](const auto& plans, Random&) {
    return Plan{0.001F * static_cast<float>(plans.size()), 0};
  };
  const Quirk replicas = [](const auto& plans, Random&) {
    return Plan{plans[0][0] + 0.001F * static_cast<float>(plans.size() % 4), plans[0][1]};
  };
  for (const Quirk& quirk : {with_noise(lag(0), 0.001F), with_noise(lag(0), 1), swerves(0.5),
                             swerves(0.1), drifts, replicas}) {
    EXPECT_EQ(count_refusals(quirk, 300), 0);
  }
}

// Robot 0 is told to wait, and the others to go. They call by turns.
class Fleet final : private ModelListener {
 public:
  explicit Fleet(std::uint64_t seed = 1) : random_(seed) {}

  void open() { watch_.open({}, *this); }
  void restart_as(const std::string& name) {
    load = name;
    gpu_->on_model_lost({});
    gpu_->on_model_ready({}, "v1");
  }

  void work_for(int calls) {
    for (const int end = model_calls + calls; model_calls < end;) {
      while (is_ready && std::ssize(running_) < slots) start();
      if (replies_.empty()) return;
      auto [id, output] = std::move(replies_.front());
      replies_.pop_front();
      gpu_->on_model_done({}, id, {std::move(output)});
    }
  }

  Quirk quirk = lag(0);
  bool reads_state = true;
  int robots = 2;
  int first_robot = 0;
  int slots = 1;
  Duration budget = 450ms;  // Zero: no call leaves time for a second.
  std::string load = "first";
  bool asks_again = false;        // On one slot, a robot whose call failed has the next call too.
  std::vector<float> turn_rates;  // Of each robot, if they are not to follow from its number.

  std::vector<std::string> warnings;
  bool is_ready = false;
  int model_calls = 0;
  int checks = 0;
  int answered = 0;
  int last_failed = 0;
  int crossed = 0;  // Answers that move the robot that waits, or stop another.

 private:
  static constexpr int kNobody = -1;

  struct Gpu final : Model {
    explicit Gpu(Fleet& its) : fleet(its) {}
    void open(Instant now, ModelListener& listener) override {
      (fleet.gpu_ = &listener)->on_model_ready(now, "v1");
    }
    void start(Instant /*now*/, const ModelCall& call) override { fleet.infer(call); }
    void cancel(Instant /*now*/, CallId /*call*/) override {}
    std::optional<wire::Observation> make_up_frame(std::size_t number) override {
      return frame_of("go", static_cast<float>(number));
    }
    Fleet& fleet;
  };

  static wire::Observation frame_of(const std::string& instruction, float state) {
    wire::Observation frame;
    frame.set_instruction(instruction);
    frame.add_state(state);
    return frame;
  }

  void start() {
    if (const CallId check{~turn_}; watch_.start_check({}, check)) {
      running_[check] = kNobody;
      ++checks;
      return;
    }
    const int robot = first_robot + static_cast<int>(++turn_ % robots);
    const std::string name = std::to_string(robot);
    const float state = turn_rates.empty()
                            ? static_cast<float>(robot) + 1e-3F * static_cast<float>(turn_)
                            : std::asin(turn_rates.at(robot) / 0.3F);
    const wire::Observation frame = frame_of(robot == 0 ? "wait" : "go", state);
    const ModelRow row{.robot = name, .observation = frame};
    running_[CallId{turn_}] = robot;
    watch_.start({}, {.id = CallId{turn_}, .rows = {&row, 1}, .budget = budget});
  }

  void infer(const ModelCall& call) {
    ++model_calls;
    const wire::Observation& frame = call.rows.front().observation;
    const float turn = reads_state ? 0.3F * std::sin(frame.state(0)) : 0;
    plans_.push_front(frame.instruction() == "wait" ? Plan{} : Plan{0.5, turn});
    const Plan plan = quirk(plans_, random_);
    wire::ModelOutput output = rig::steady_output(plan[0], plan[1]);
    output.mutable_version()->set_load(load);
    replies_.emplace_back(call.id, std::move(output));
  }

  void on_model_ready(Instant /*now*/, const std::string& /*version*/) override { is_ready = true; }
  void on_model_lost(Instant /*now*/) override { is_ready = false; }
  void on_model_done(Instant /*now*/, CallId call, ModelOutputs outputs) override {
    const int robot = running_.extract(call).mapped();
    if (!outputs.front()) last_failed = robot;
    if (asks_again && robot != kNobody && !outputs.front()) --turn_;
    if (robot == kNobody || !outputs.front()) return;
    ++answered;
    crossed += (outputs.front()->values(0) > 0.25) == (robot == 0);
  }

  Random random_;
  ModelListener* gpu_ = nullptr;
  std::deque<Plan> plans_;
  std::deque<std::pair<CallId, wire::ModelOutput>> replies_;
  std::map<CallId, int> running_;
  std::uint64_t turn_ = 0;
  LagWatch watch_{std::make_unique<Gpu>(*this),
                  [this](const std::string& warning) { warnings.push_back(warning); }};
};

TEST(LagWatch, KeepsAModelThatLagsOutUntilItIsMendedAndRestarted) {
  Fleet fleet;
  fleet.quirk = lag(1);
  fleet.open();
  fleet.work_for(1000);
  EXPECT_THAT(fleet.warnings, Contains(HasSubstr("depends on the frames before it")));
  fleet.restart_as("first");
  fleet.work_for(1000);
  EXPECT_EQ(fleet.answered, 0);
  fleet.quirk = lag(0);
  fleet.restart_as("mended");
  fleet.work_for(1000);
  EXPECT_GT(fleet.answered, 950);
  EXPECT_EQ(fleet.crossed, 0);
}

TEST(LagWatch, CatchesALagThatMadeUpFramesDoNotShow) {
  Fleet fleet;
  fleet.reads_state = false;
  fleet.open();
  fleet.work_for(2);
  fleet.quirk = lag(1);
  fleet.work_for(1000);
  EXPECT_FALSE(fleet.is_ready);
  EXPECT_EQ(fleet.crossed, 0);
}

TEST(LagWatch, CatchesALagThatBeginsLaterBeforeAnyRobotGetsAnothersPlan) {
  for (const int robots : {2, 3, 12}) {
    for (std::size_t calls = 1; calls <= 4; ++calls) {
      for (const int slots : {1, 4}) {
        for (int onset = 100; onset < 112; ++onset) {
          Fleet fleet;
          fleet.robots = robots;
          fleet.slots = slots;
          fleet.open();
          fleet.work_for(onset);
          ASSERT_GT(fleet.answered, 80);
          fleet.quirk = lag(calls);
          fleet.work_for(3000);
          const std::string story =
              fmt::format("{} robots, lag {}, {} slots, from {}", robots, calls, slots, onset);
          EXPECT_FALSE(fleet.is_ready) << story;
          EXPECT_THAT(fleet.warnings, Contains(HasSubstr("depends on the frames"))) << story;
          EXPECT_EQ(fleet.crossed, 0) << story;
        }
      }
    }
  }
}

TEST(LagWatch, CatchesTheLagOfASlowModelThatServesOneRobotAndHoldsUpNoAnswer) {
  Fleet fleet;
  fleet.robots = 1;
  fleet.first_robot = 1;
  fleet.budget = {};
  fleet.open();
  fleet.work_for(1000);
  EXPECT_EQ(fleet.checks, 2);
  EXPECT_GT(fleet.answered, 980);
  fleet.quirk = lag(1);
  fleet.work_for(1000);
  EXPECT_THAT(fleet.warnings, Contains(HasSubstr("depends on the frames")));
}

TEST(LagWatch, CatchesANoisyModelThatBeginsToLag) {
  for (int seed = 0; seed < 20; ++seed) {
    Fleet fleet(seed);
    fleet.slots = 1 + seed % 4;
    fleet.quirk = with_noise(lag(0), 0.02F);
    fleet.open();
    fleet.work_for(500);
    ASSERT_GT(fleet.answered, 300);
    fleet.quirk = with_noise(lag(1), 0.02F);
    fleet.work_for(1000);
    EXPECT_FALSE(fleet.is_ready) << seed;
    EXPECT_EQ(fleet.crossed, 0) << seed;
  }
}

// Robot 1 follows robot 2 and robot 3 by turns, so its plan rightly jumps to theirs.
TEST(LagWatch, CatchesALagAfterAnyNumberOfRightfulJumps) {
  for (const float noise : {0.0F, 0.002F}) {
    for (const int jumps : {1, 10, 100}) {
      Fleet fleet(jumps);
      fleet.robots = 4;
      fleet.turn_rates = {0, 0.25, 0.25, -0.25};
      fleet.quirk = with_noise(lag(0), noise);
      fleet.open();
      fleet.work_for(200);
      for (int jump = 0; jump < jumps; ++jump) {
        fleet.turn_rates[1] *= -1;
        fleet.work_for(30);
      }
      ASSERT_GT(fleet.answered, 100 + 25 * jumps);
      fleet.quirk = with_noise(lag(1), noise);
      fleet.work_for(30);
      EXPECT_FALSE(fleet.is_ready) << noise << ' ' << jumps;
      // Once lone jumps have used up their share, it takes a second one.
      EXPECT_LE(fleet.crossed, jumps > 10 ? 1 : 0) << noise << ' ' << jumps;
    }
  }
}

TEST(LagWatch, CatchesALagThoughEachFailedRobotAsksAgainAtOnce) {
  for (const int robots : {2, 4}) {
    Fleet fleet(robots);
    fleet.robots = robots;
    fleet.asks_again = true;
    fleet.quirk = with_noise(lag(0), 0.002F);
    fleet.open();
    fleet.work_for(200);
    ASSERT_GT(fleet.answered, 100);
    fleet.quirk = with_noise(lag(1), 0.002F);
    fleet.work_for(40);
    EXPECT_FALSE(fleet.is_ready) << robots;
    EXPECT_EQ(fleet.crossed, 0) << robots;
  }
}

TEST(LagWatch, KeepsItsDoubtForAsLongAsTheFailedRobotCallsAlone) {
  Fleet fleet;
  fleet.quirk = with_noise(lag(0), 0.002F);
  fleet.open();
  fleet.work_for(200);
  fleet.quirk = with_noise(lag(1), 0.002F);
  fleet.work_for(2);  // One call, and its repeat.
  fleet.first_robot = fleet.last_failed;
  fleet.robots = 1;
  const int answered = fleet.answered;
  fleet.work_for(200);
  EXPECT_GT(fleet.answered - answered, 150);
  fleet.first_robot = 0;
  fleet.robots = 2;
  fleet.work_for(40);
  EXPECT_FALSE(fleet.is_ready);
  EXPECT_EQ(fleet.crossed, 0);
}

TEST(LagWatch, CostsASoundModelLittle) {
  const auto share_answered = [](const Quirk& quirk, int seed) {
    Fleet fleet(seed);
    fleet.robots = 12;
    fleet.slots = 2;
    fleet.quirk = quirk;
    fleet.open();
    fleet.work_for(20'000);
    EXPECT_THAT(fleet.warnings, testing::Not(Contains(HasSubstr("out of service"))));
    return fleet.answered / static_cast<double>(fleet.model_calls);
  };
  EXPECT_GT(share_answered(lag(0), 1), 0.996);
  for (int seed = 0; seed < 2; ++seed) {
    for (const Quirk& quirk : {with_noise(lag(0), 0.05F), swerves(0.5), swerves(0.1)}) {
      EXPECT_GT(share_answered(quirk, seed), 0.985) << seed;
    }
  }
}

TEST(LagWatch, DoesNotTryALoadAgainThatWasOnlyOutOfReach) {
  Fleet fleet;
  fleet.open();
  fleet.work_for(100);
  fleet.restart_as("first");
  fleet.work_for(2);
  EXPECT_TRUE(fleet.is_ready);
  fleet.restart_as("second");
  fleet.work_for(2);
  EXPECT_FALSE(fleet.is_ready);
  fleet.work_for(10);
  EXPECT_TRUE(fleet.is_ready);
  EXPECT_THAT(fleet.warnings, IsEmpty());
}

}  // namespace
}  // namespace leash::server
