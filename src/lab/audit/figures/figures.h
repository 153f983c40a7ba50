// How well one robot was served in the measured time. All are integers, so that sums do not depend
// on their order.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "lab/audit/distribution.h"
#include "lab/audit/evidence.h"
#include "lab/audit/report.h"

namespace leash::audit {

struct Service {
  Duration wanting{};
  Duration server{};
};

// A time on a trip with no lease and no hold. A new instruction's first plan is allowed a second to
// come.
struct Lapse {
  Span span;
  bool stopped = false;  // The robot was at rest in it.
};

// Counts over one second, or over several.
struct Second {
  std::int64_t progress_um = 0;
  std::int64_t wanting_ticks = 0;
  std::int64_t fresh_ticks = 0;
  std::int64_t trips = 0;
  std::int64_t stops = 0;
  std::int64_t jolts = 0;
  // Sums of each row's speed, which are in proportion to the distance.
  std::int64_t all_um_s = 0;
  std::int64_t unleased_um_s = 0;
  std::int64_t server_us = 0;  // Of slots' time.

  Second& operator+=(const Second& more) {
    for (const auto count : {&Second::progress_um, &Second::wanting_ticks, &Second::fresh_ticks,
                             &Second::trips, &Second::stops, &Second::jolts, &Second::all_um_s,
                             &Second::unleased_um_s, &Second::server_us}) {
      this->*count += more.*count;
    }
    return *this;
  }
};

struct Progress {
  Second total;
  std::vector<Second> seconds;  // Of the whole run.
  Duration longest_wait{};
  std::vector<Span> wanting;  // Each trip of the whole run.
  std::vector<Lapse> lapses;  // Likewise.
};

Progress measure_progress(const Evidence& evidence);

struct Stay {
  std::string relay;
  Span span;
};

struct PoolUse {
  Service total;
  Duration wasted{};
  std::int64_t frames_served = 0;  // They reached a model.
  std::int64_t goals_served = 0;   // Trips that began in the measured time, and had such a frame.
  std::int64_t relay_moves = 0;
  std::vector<Stay> stays;  // Of the whole run.
  std::map<std::string, Service> by_relay;
  Budget budget;
};

// Also adds the slots' time to each of the robot's seconds.
PoolUse measure_pool_use(const Evidence& evidence, Progress& progress);

double ratio(auto part, auto whole) {
  return whole <= 0 ? 0 : static_cast<double>(part) / static_cast<double>(whole);
}

// All that the audit finds of one robot.
struct Figures {
  Verdict verdict;
  Progress progress;
  PoolUse use;
};

// Calls `figures_of` for each robot, on several threads. The result is the same in any order.
Result<Report> sum_fleet(const Run& run,
                         const std::function<Result<Figures>(lab::NodeIndex)>& figures_of);

// A last, partial second counts.
inline std::size_t seconds_in(const lab::Scenario& scenario) {
  return std::chrono::ceil<std::chrono::seconds>(scenario.end()).count();
}

}  // namespace leash::audit
