// What a relay has learned of one server from its answers.
#pragma once

#include <algorithm>
#include <cstdint>

#include "guard/units.h"

namespace leash::relay {

class Reputation {
 public:
  enum class Verdict : std::uint8_t { kGood, kLate, kWrong };

  // `took` runs from the request to the answer, and the slot was held for all of it.
  void add(Verdict verdict, Duration took) {
    service_.add(std::min(took, kLongestCounted));
    success_ += kSuccessGain * ((verdict == Verdict::kGood ? 1 : 0) - success_);
    // A fast wrong answer must not make a server look fast.
    if (verdict == Verdict::kGood) {
      latency_.add(took);
    } else {
      last_fault_ = verdict;
    }
  }

  [[nodiscard]] int samples() const { return service_.samples; }
  [[nodiscard]] bool known() const { return latency_.samples > 0; }
  // Of good answers. Zero until known.
  [[nodiscard]] Duration latency() const { return latency_.value; }
  // How long a request holds its slot, whatever comes of it. Zero until one has.
  [[nodiscard]] Duration service() const { return service_.value; }
  // The recent share of good answers.
  [[nodiscard]] double success() const { return success_; }
  [[nodiscard]] Verdict last_fault() const { return last_fault_; }

 private:
  // Two faults in a row halve a clean record, and one halves a stranger's.
  static constexpr double kSuccessGain = 0.35;
  static constexpr Duration kLongestCounted = 520ms;

  // The mean of all samples at first, then of about the last kMemory.
  struct Mean {
    static constexpr int kMemory = 64;
    Duration value{};
    int samples = 0;

    void add(Duration sample) {
      samples = std::min(samples + 1, kMemory);
      value += (sample - value) / samples;
    }
  };

  Mean latency_;
  Mean service_;
  double success_ = 0.7;
  Verdict last_fault_ = Verdict::kGood;
};

}  // namespace leash::relay
