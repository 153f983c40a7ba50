#include "lab/world/gpu.h"

#include <gmock/gmock.h>

#include "base/time.h"
#include "lab/world/motion.h"

namespace leash::lab {
namespace {

using testing::ElementsAre;

// What a server hears from the second GPU of a pod, which it calls at 0.95 s and whenever it comes
// back. A call takes 100 ms.
class Hearer final : private server::ModelListener {
 public:
  explicit Hearer(const std::string& faults, std::string_view keys = "")
      : scenario_(parse_scenario(fmt::format("faults = [{}]\n[servers]\ncount = 2\npod = 2\n"
                                             "batch = 2\nmedian_ms = 100\nsigma = 0\n"
                                             "tail_share = 0\nclock_drift_ppm = 0\n{}",
                                             faults, keys))
                      .value()) {
    frame_.set_instruction(instruction_for(1, {5, 0}));
    frame_.mutable_state()->Resize(5, 0);
    gpu_.open(clock_.read(0s), *this);
    run_until(950ms);
    call(clock_.read(950ms));
    run_until(1min);
  }

  std::vector<std::string> heard;

 private:
  void run_until(Duration time) {
    while (gpu_.next_timer() <= clock_.read(time)) gpu_.on_timer(gpu_.next_timer());
  }
  void call(Instant now) {
    const std::array rows{server::ModelRow{.observation = frame_}};
    gpu_.start(now, {.id = server::CallId{++calls_}, .rows = rows});
  }
  void hear(Instant now, std::string_view what) {
    heard.push_back(fmt::format("{:g} {}", to_seconds(clock_.reaches(now)), what));
  }

  void on_model_ready(Instant now, const std::string& /*version*/) override {
    hear(now, "ready");
    if (calls_ > 0) call(now);
  }
  void on_model_lost(Instant now) override { hear(now, "lost"); }
  void on_model_done(Instant now, server::CallId /*call*/, server::ModelOutputs outputs) override {
    if (!outputs.front()) return hear(now, "failed");
    const auto load = loads_.try_emplace(outputs.front()->version().load(), loads_.size() + 1);
    hear(now, fmt::format("load {}", load.first->second));
  }

  const Scenario scenario_;
  const NodeIndex node_ = scenario_.find("pool:1").value();
  const SkewedClock& clock_ = scenario_.nodes[node_].clock;
  Gpu gpu_{scenario_, node_, 1};
  wire::Observation frame_;
  std::uint64_t calls_ = 0;
  std::map<std::string, std::size_t> loads_;
};

std::vector<std::string> heard_under(std::string_view kind, double for_s,
                                     std::string_view target = "pool:1", double at_s = 1) {
  return Hearer(fmt::format("{{kind = '{}', target = '{}', at_s = {}, for_s = {}}}", kind, target,
                            at_s, for_s))
      .heard;
}

TEST(Gpu, ThatIsKilledFailsItsCallAtOnce) {
  EXPECT_THAT(heard_under("kill", 2),
              ElementsAre("0 ready", "1 lost", "1 failed", "3 ready", "3.1 load 1"));
}

TEST(Gpu, ThatIsDrainedEndsItsCallAndReturnsAsANewLoad) {
  EXPECT_THAT(heard_under("drain", 2),
              ElementsAre("0 ready", "1 lost", "1.05 load 1", "3 ready", "3.1 load 2"));
}

TEST(Gpu, ThatIsPausedIsSilentUntilItIsGivenUp) {
  EXPECT_THAT(heard_under("pause", 2), ElementsAre("0 ready", "3 load 1"));
  EXPECT_THAT(heard_under("pause", 20),
              ElementsAre("0 ready", "11 lost", "11 failed", "21 ready", "21.1 load 1"));
  EXPECT_THAT(heard_under("pause", 20, "pool:1", 0.5),
              ElementsAre("0 ready", "10.95 lost", "10.95 failed", "20.5 ready", "20.6 load 1"));
}

TEST(Gpu, ThatLosesPowerNeverAnswersItsCall) {
  EXPECT_THAT(heard_under("power_loss", 2),
              ElementsAre("0 ready", "3 lost", "3 failed", "3 ready", "3.1 load 1"));
}

TEST(Gpu, AnswersLaterByItsWay) {
  EXPECT_THAT(Hearer("", "way_ms = 20").heard, ElementsAre("0 ready", "1.07 load 1"));
}

TEST(Gpu, KnowsNothingOfAnothersFaultOrOfOneThatEndsItsPod) {
  for (const char* target : {"pool:0", "pool"}) {
    EXPECT_THAT(heard_under("kill", 2, target), ElementsAre("0 ready", "1.05 load 1"));
  }
}

}  // namespace
}  // namespace leash::lab
