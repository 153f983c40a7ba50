#include "relay/servers/record.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

namespace leash::relay {
namespace {

constexpr double kPaceCalls = 12;
constexpr double kReportedCalls = 64;
constexpr double kReportedChange = 0.2;
// How much longer a call that was given up is taken to have needed, as a logarithm.
constexpr double kMostUnseen = 0.15;
// A first call that was given up sooner had no chance: its frame came with no time left.
constexpr double kLeastTellingS = 0.1;
constexpr double kFar = 2.3;  // Standard deviations.
// Tails make slow calls common, so more of them are needed.
constexpr int kSlowRun = 3;
constexpr int kFastRun = -2;

}  // namespace

bool Record::add_time(double time_s, bool given_up, double spread, int slots, int running) {
  const Pace before = pace(spread);
  double log_s = std::log(std::max(time_s, 1e-3));
  if (given_up) {
    if (before.calls > 0 ? log_s < before.log_s : time_s < kLeastTellingS) return false;
    log_s += std::min(spread, kMostUnseen);
  }
  given_up_ = given_up;
  const double far = kFar * spread;
  const double off = before.calls > 0 ? log_s - before.log_s : 0;
  const int side = off > far ? 1 : off < -far ? -1 : 0;
  if (side * run_ <= 0) run_log_s_ = run_ = 0;
  run_ += side;
  run_log_s_ += log_s;
  // Of calls that began together, the quick ones end first and the slow ones last.
  if (std::abs(run_) == 1) run_beside_ = running;
  const auto longer = static_cast<int>(std::bit_width(static_cast<unsigned>(slots)) / 3);
  if (run_ >= kSlowRun + std::max(2 * longer, run_beside_) ||
      run_ <= kFastRun - std::max(longer, run_beside_)) {
    measured_ = {run_log_s_ / std::abs(run_), 1.0 * std::abs(run_)};
    run_ = 0;
    return true;
  }
  measured_.calls = std::min(measured_.calls + 1, kPaceCalls);
  measured_.log_s += (log_s - off + std::clamp(off, -far, far) - measured_.log_s) / measured_.calls;
  return false;
}

bool Record::on_report(double time_s, double calls) {
  const Pace report{std::log(std::max(time_s, 1e-3)), std::min(calls, kReportedCalls)};
  // Another relay's calls have shown a change that this one has yet to see.
  const double change = reported_.calls > 0 ? report.log_s - reported_.log_s : 0;
  if (std::abs(change) > kReportedChange) measured_ = {};
  reported_ = report;
  return change < -kReportedChange;
}

void Record::forget_slowness() {
  measured_ = {};
  run_ = 0;
}

Record::Pace Record::pace(double spread) const {
  const double off = std::abs(measured_.log_s - reported_.log_s) * std::sqrt(measured_.calls);
  return reported_.calls == 0 || off > 3.5 * spread ? measured_ : reported_;
}

std::optional<double> Record::slow_run_s() const {
  if (run_ <= 0) return std::nullopt;
  return std::exp(run_log_s_ / run_);
}

}  // namespace leash::relay
