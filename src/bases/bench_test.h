// The bench test: it drives a base, falls silent, and sees how the base stops by itself.
//
// These commands come from no plan, and are not logged. So they are sent only while a person who
// has agreed keeps asking for them, and the test trusts nothing that it is there to measure.
#pragma once

#include <boost/circular_buffer.hpp>
#include <mutex>
#include <string>
#include <vector>

#include "bases/bench_findings.h"
#include "host/robot/motors/motor_base.h"
#include "host/robot/motors/odometry_gate.h"
#include "io/clock.h"
#include "keeper/link.h"

namespace leash::bases {

// The person beside the robot.
class Attendant {
 public:
  enum class Wish : std::uint8_t { kGo, kPause, kEnd };

  virtual ~Attendant() = default;
  // These two may block, so they are called only while the wheels are told to stand.
  virtual void tell(const std::string& text) = 0;
  virtual std::string ask(const std::string& question) = 0;
  virtual Wish wish(Instant now) = 0;
};

// Any thread may call it.
class BenchOdometry {
 public:
  // `age` is how old its stamp made it on arrival. The stamps' clock may be behind by the least
  // such age, which would make stops look quicker.
  void add(Instant stamp, Duration age, double linear_m_s, double angular_rad_s);
  [[nodiscard]] std::vector<keeper::Odometry> between(Instant from, Instant until) const;
  // Of the latest readings.
  [[nodiscard]] Duration least_age() const;
  // Forward, less backward.
  [[nodiscard]] double way_m() const;

 private:
  mutable std::mutex mutex_;
  host::OdometryGate gate_;
  double way_m_ = 0;
  boost::circular_buffer<keeper::Odometry> readings_{4096};
  boost::circular_buffer<Duration> ages_{64};
};

inline constexpr int kMostBenchTrials = 100;

// Makes `trials` stops from top speed on each axis. Gives lines for the config, or why it has none.
Result<std::string> run_bench_test(const io::Clock& clock, host::MotorBase& base,
                                   const BenchOdometry& odometry, Attendant& attendant,
                                   const BenchClaims& claims, int trials);

}  // namespace leash::bases
