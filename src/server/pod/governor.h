// How much credit a pod gives for each slot that it has. It gives more than it has, so that a robot
// can start before its relay has asked for it, and less as its load nears the limit.
#pragma once

#include <algorithm>
#include <utility>

#include "base/fading_mean.h"
#include "base/time.h"

namespace leash::server {

class Governor {
 public:
  // A row has come within its relay's credit, at that price.
  void on_row(Duration price) {
    ++rows_;
    charged_ += price;
  }
  // The sum over the rows that waited while no GPU was idle.
  void on_waited(Duration time) { waited_ += time; }

  // A period has `elapsed`, in which the pod had so many `slots`.
  void review(Duration elapsed, double slots) {
    const Duration wait = std::exchange(waited_, {}) / std::max(1, std::exchange(rows_, 0));
    const double used = to_seconds(std::exchange(charged_, {})) / to_seconds(elapsed);
    wait_.add(wait, kPeriodsInMean);
    if (slots == 0) return;
    load_.add(used / slots + kLoadOfWaitingS * to_seconds(wait), kPeriodsInMean);
    // Pods of one load thus come to one fill. A plain integral would let theirs drift apart.
    const double aim = 1 + kFillForLoad * std::clamp(kFullLoad - load(), -kMostError, kMostError);
    fill_ = std::clamp(fill_ + (aim - fill_) / kPeriodsInFill, kLeastFill, kMostFill);
  }

  // The slots to lend, of so many that work and so many that are `away` but may soon return. Turns
  // are for a shortage that lasts: through a brief one all robots drive on, and skip some frames.
  double lend(double slots, int away, double asked) {
    const double soon = slots + std::min<double>(away, kMostAway * slots);
    could_carry_all_ = asked <= kMostFill * soon;
    if (away == 0 || !could_carry_all_) return fill_ * slots;
    fill_ = kMostFill;
    return fill_ * soon;
  }

  // If its robots skipped a frame now and then. Otherwise that would only slow them all.
  [[nodiscard]] bool could_carry_all() const { return could_carry_all_; }
  [[nodiscard]] double fill() const { return fill_; }
  // The share of its slots' time that rows take, and more while they wait.
  [[nodiscard]] double load() const { return load_.get(); }
  [[nodiscard]] Duration wait() const { return wait_.get(); }

 private:
  static constexpr double kFullLoad = 1;
  static constexpr double kLoadOfWaitingS = 2;  // Waits show costs that are in no row's price.
  static constexpr double kFillForLoad = 4;
  static constexpr double kMostError = 0.3;
  static constexpr double kLeastFill = 0.7;
  static constexpr double kMostFill = 1.2;
  static constexpr double kMostAway = 0.4;
  static constexpr int kPeriodsInMean = 2;
  static constexpr int kPeriodsInFill = 110;

  double fill_ = 1;
  bool could_carry_all_ = false;
  FadingMean<> load_;
  FadingMean<Duration> wait_;
  int rows_ = 0;
  Duration charged_{};
  Duration waited_{};
};

}  // namespace leash::server
