// Finds out whether a model's answer depends on the frames of earlier calls.
//
// It asks for two frames, one call at a time. If each always gets one answer, that settles it.
// Otherwise the model either lags or is random, and the two frames go in long runs. Only a model
// that lags makes the first answer of each run lean toward the other frame's.
// See journal/lagging-models.md.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "base/random.h"
#include "server/proof/likeness.h"

namespace leash::server {

inline constexpr const char* kLagsComplaint =
    "the model's answer to a frame depends on the frames before it, so robots would drive on old "
    "plans, or on each other's. Have it wait for the GPU before it reads its output, and keep "
    "nothing from one call for the next";

// For the second frame. Many models' answers depend more on the task than on a made-up picture.
inline constexpr const char* kOtherTask = "stop and wait";

// Its plan alone. A named value may be the call's time.
Answer plan_in(const RowOutput& output);

class LagTrial {
 public:
  enum class Verdict : std::uint8_t {
    kOpen,
    kExact,    // Each frame always got its own answer.
    kAlike,    // All answers were the same, which shows nothing.
    kRandom,   // Its answers vary, but not with the frames before.
    kUnknown,  // Too many calls failed.
    kLags,
  };

  // Each call that a model runs at once may have a buffer of its own. Zero: it does not say.
  explicit LagTrial(int stated_width);

  // Which of the two frames goes next, while the verdict is open.
  [[nodiscard]] std::size_t next() const;
  void take(const RowOutput& output);

  [[nodiscard]] Verdict verdict() const { return verdict_; }
  [[nodiscard]] int calls() const { return calls_; }
  // Of its first answer. Those of any other count as failed calls.
  [[nodiscard]] const std::string& version() const { return version_; }
  // It knows the model's noise.
  [[nodiscard]] const Likeness& likeness() const { return likeness_; }

 private:
  [[nodiscard]] bool has_runs() const { return run_length_ > 0; }
  void take_first(const Answer& answer);
  void begin_run();
  void end_run();

  std::size_t longest_lag_;
  Random random_{1};
  Likeness likeness_;
  Verdict verdict_ = Verdict::kOpen;
  int calls_ = 0;
  int failures_ = 0;
  std::string version_;
  std::array<Answer, 2> firsts_;  // To each frame.
  std::size_t run_frame_ = 0;
  std::size_t run_length_ = 0;
  std::vector<Answer> run_, last_run_;
  double evidence_ = 0;  // The log of the odds that it lags.
};

}  // namespace leash::server
