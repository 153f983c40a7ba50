// What a relay has learned of one server from its answers.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstdlib>

#include "base/time.h"

namespace leash::relay {

class Reputation {
 public:
  enum class Verdict : std::uint8_t { kGood, kLate, kWrong };

  // `took` runs from the request to the answer, and the slot was held for all of it.
  void add(Verdict verdict, Duration took) {
    service_.add(std::min(took, kLongestCounted));
    success_ += kSuccessGain * ((verdict == Verdict::kGood ? 1 : 0) - success_);
    // A fast wrong answer must not make a server look fast.
    if (verdict == Verdict::kGood) latency_.add(took);
    last_ = verdict;
    failures_in_a_row_ = verdict == Verdict::kGood ? 0 : failures_in_a_row_ + 1;
  }

  [[nodiscard]] int samples() const { return service_.samples; }
  [[nodiscard]] bool known() const { return latency_.samples > 0; }
  // Of good answers. Zero until known.
  [[nodiscard]] Duration latency() const { return latency_.value; }
  // How long a request holds its slot, whatever comes of it. Zero until one has.
  [[nodiscard]] Duration service() const { return service_.value; }
  // The recent share of good answers.
  [[nodiscard]] double success() const { return success_; }
  // Late answers still weigh on service().
  [[nodiscard]] bool marred() const { return service() > latency() * 6 / 5; }
  [[nodiscard]] Verdict last() const { return last_; }
  [[nodiscard]] int failures_in_a_row() const { return failures_in_a_row_; }

 private:
  // Two faults in a row halve a clean record, and one halves a stranger's.
  static constexpr double kSuccessGain = 0.35;
  static constexpr Duration kLongestCounted = 520ms;

  // The mean of all samples at first, then of about the last kMemory. It starts again when a few in
  // a row lie far to one side, so a server that has changed is not judged by its past.
  struct Mean {
    static constexpr int kMemory = 64;
    static constexpr int kChangeAfter = 3;
    Duration value{};
    int samples = 0;
    int run = 0;  // Far above the mean, or if negative, far below.

    void add(Duration sample) {
      const int side = sample > value * 4 / 3 ? 1 : sample < value * 4 / 5 ? -1 : 0;
      run = side * run > 0 ? run + side : side;
      if (std::abs(run) >= kChangeAfter) samples = run = 0;
      samples = std::min(samples + 1, kMemory);
      value += (sample - value) / samples;
    }
  };

  Mean latency_;
  Mean service_;
  double success_ = 0.7;
  int failures_in_a_row_ = 0;
  Verdict last_ = Verdict::kGood;
};

}  // namespace leash::relay
