// A robot's latest speed, from the metres in its reports.
#pragma once

#include <cmath>
#include <cstdint>
#include <optional>

namespace leash::relay {

struct Odometer {
  double reported_s = 0;  // By the robot's clock.
  std::uint32_t instruction = 0;
  std::uint32_t advanced_mm = 0;
};

class Speedometer {
 public:
  void add(const Odometer& report) {
    last_ = report;
    if (recent_ && report.reported_s - recent_->reported_s < kLeastSpanS) return;
    earlier_ = recent_;
    recent_ = report;
  }

  [[nodiscard]] const Odometer& last() const { return last_; }

  // The mean since that report, or since an earlier one if that is too recent to tell. Infinite if
  // it is not known.
  [[nodiscard]] double m_s_since(const Odometer& report) const {
    for (const std::optional<Odometer>& from : {std::optional(report), earlier_}) {
      if (!from || from->instruction != last_.instruction) break;
      const double span_s = last_.reported_s - from->reported_s;
      if (span_s < kLeastSpanS) continue;
      return std::abs(1.0 * last_.advanced_mm - from->advanced_mm) / 1e3 / span_s;
    }
    return INFINITY;
  }

 private:
  // Metres grow a tick at a time, so reports that are closer say little.
  static constexpr double kLeastSpanS = 0.1;

  Odometer last_;
  std::optional<Odometer> recent_;
  std::optional<Odometer> earlier_;
};

}  // namespace leash::relay
