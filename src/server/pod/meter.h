// Holds a relay to its credit, by the pod's own count.
#pragma once

#include <algorithm>
#include <utility>

#include "base/fading_mean.h"
#include "base/time.h"

namespace leash::server {

class Meter {
 public:
  // The relay has had so many slots of `credit` for that long, and its site so many. It may save up
  // enough to take over the site's robots, before it has asked for them. A few single calls are
  // free, for a robot that has just come and for probes.
  void earn(Duration elapsed, double credit, double site_credit, Duration single_call) {
    const double call_s = to_seconds(single_call);
    const double rate = kLeeway * credit + kSavedOfSite * site_credit + kFreeCallsEachS * call_s;
    balance_s_ = std::min(balance_s_ + rate * to_seconds(elapsed),
                          kTakeoverS * site_credit + kFreeCalls * call_s);
    refused_.add(to_seconds(std::exchange(just_refused_, {})) / to_seconds(elapsed),
                 kPeriodsInMean);
  }
  // A row of that price has been refused for want of credit.
  void on_refused(Duration price) { just_refused_ += price; }
  // The slots that such rows would take.
  [[nodiscard]] double refused() const { return refused_.get(); }
  void charge(Duration time) { balance_s_ = std::max(-kMostDebtS, balance_s_ - to_seconds(time)); }
  [[nodiscard]] bool overdrawn() const { return balance_s_ < 0; }

 private:
  static constexpr double kLeeway = 1.15;  // A relay's bookings are only a forecast.
  static constexpr double kSavedOfSite = 0.02;
  static constexpr double kTakeoverS = 0.7;
  static constexpr double kFreeCallsEachS = 0.5;
  static constexpr double kFreeCalls = 4;
  static constexpr double kMostDebtS = 2;
  static constexpr int kPeriodsInMean = 2;

  Duration just_refused_{};
  FadingMean<> refused_;
  double balance_s_ = 0;  // Of one slot's time.
};

}  // namespace leash::server
