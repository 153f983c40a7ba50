// The price of a second of one tier's time. It is the scheduler's only feedback loop.
//
// A price of 1 is what that second yields to a robot at full cruise. Relays that share servers
// keep their prices together, so a slot goes to the same bids whichever relay holds it.
#pragma once

#include <algorithm>
#include <cmath>

#include "relay/tune.h"

namespace leash::relay {

class Price {
 public:
  // Even an idle slot is not worth using for less.
  static double floor() { return TUNE("FLOOR", 0.015); }

  // `wanted` is the slots that robots in line ask for, and `idle` those that nobody uses.
  void steer(double elapsed_s, double wanted, double idle, int slots, double late_s, bool scarce) {
    const double root = std::sqrt(std::max(slots, 1));
    // At the top price every turn already ends with its metre. Only a jam raises it further.
    const double over = std::clamp((steady() - top()) / 0.1 + 1, 0.0, 1.0);
    const double scale = std::pow(14 / root, TUNE("SMALL", 0.1)) / root;
    const double excess = (1 - over) * (TUNE("WANTW", 0.5) * wanted * scale +
                                        TUNE("LATEW", 0.15) * std::clamp(late_s, 0.0, 4.0) +
                                        (scarce ? TUNE("RESERVE", 0.07) : TUNE("RES2", 0.5))) -
                          over * TUNE("JAM", 0.1) * slots * scale - idle * scale;
    const double error = std::clamp(excess, -TUNE("ERRLO", 3), TUNE("ERRHI", 3));
    log_ += elapsed_s * TUNE("GAIN", 0.5) * error;
    if (heard_ > 0) log_ += std::min(1.0, elapsed_s * TUNE("PULL", 2)) * (heard_log_ - log_);
    log_ = std::clamp(log_, std::log(floor()), kMostLog);
    value_ = std::max(floor(), std::exp(log_ + TUNE("PROP", 0.1) * error));
  }

  // The mean over the relays of one server.
  void hear(double price) {
    if (!(price > 0)) return;
    heard_ = std::min(heard_ + 1, 8.0);
    heard_log_ += (std::min(std::log(price), kMostLog) - heard_log_) / heard_;
  }

  // What a second has just yielded.
  void note_yield(double yield) {
    best_yield_ += (yield - best_yield_) * (yield > best_yield_ ? 0.1 : 0.01);
  }
  // Few frames are worth more.
  [[nodiscard]] double top() const { return TUNE("TOP", 1.05) * std::max(1.0, best_yield_); }
  [[nodiscard]] double value() const { return value_; }
  [[nodiscard]] double steady() const { return std::exp(log_); }

 private:
  static constexpr double kMostLog = 5;

  double log_ = std::log(TUNE("START", 0.2));
  double value_ = std::exp(log_);
  double heard_log_ = 0;
  double heard_ = 0;
  double best_yield_ = 1;
};

}  // namespace leash::relay
