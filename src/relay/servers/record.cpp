#include "relay/servers/record.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

namespace leash::relay {
namespace {

constexpr double kPaceCalls = 12;
constexpr double kLatelyCalls = 16;
constexpr double kReportedCalls = 64;
// A slower report may rest on calls that were all given up.
constexpr double kUsefulCallS = 0.4;
constexpr double kFar = 2.3;  // Standard deviations.
// Tails make slow calls common, so more of them are needed.
constexpr int kSlowRun = 3;
constexpr int kSpellRun = 5;  // No tail explains so many.
constexpr int kFastRun = -2;
// Two failures in a row, where one in twenty is usual.
constexpr double kSuspectAt = 5.5;
constexpr double kMostSurprise = 6.9;
constexpr double kSurpriseForgiven = 1.5;

}  // namespace

bool Record::add_time(double time_s, bool given_up, double spread, int slots) {
  const Pace before = pace(spread);
  double log_s = std::log(std::max(time_s, 1e-3));
  if (given_up) {
    if (before.calls > 0 && log_s < before.log_s) return false;
    log_s += spread;
  }
  const double far = kFar * spread;
  const double off = before.calls > 0 ? log_s - before.log_s : 0;
  const int side = off > far ? 1 : off < -far ? -1 : 0;
  if (side * run_ <= 0) run_log_s_ = run_ = 0;
  run_ += side;
  run_log_s_ += log_s;
  const auto longer = static_cast<int>(std::bit_width(static_cast<unsigned>(slots)) / 3);
  if (run_ >= kSlowRun + 2 * longer || run_ <= kFastRun - longer) {
    measured_ = {run_log_s_ / std::abs(run_), 1.0 * std::abs(run_)};
    run_ = 0;
    return true;
  }
  measured_.calls = std::min(measured_.calls + 1, kPaceCalls);
  measured_.log_s += (log_s - off + std::clamp(off, -far, far) - measured_.log_s) / measured_.calls;
  return false;
}

void Record::on_report(double time_s, double calls) {
  const Pace report{std::log(std::max(time_s, 1e-3)), std::min(calls, kReportedCalls)};
  // Another relay's calls have shown a change that this one has yet to see.
  if (reported_.calls > 0 && std::abs(report.log_s - reported_.log_s) > 0.2) {
    measured_ = {};
    if (report.log_s < reported_.log_s && !wrong_) surprise_ = misses_ = 0;
  }
  reported_ = report;
  promising_ |= calls >= kPaceCalls && time_s < kUsefulCallS;
}

bool Record::add_success() {
  const bool recovered = misses_ == kSpellRun && (wrong_ ? suspect() : promising_);
  promising_ |= std::exchange(in_time_, true);
  surprise_ = std::max(0.0, surprise_ - kSurpriseForgiven);
  wrong_ = false;
  misses_ = 0;
  return recovered;
}

void Record::add_failure(double chance, bool wrong, bool needed) {
  if (needed) chance = std::pow(chance, 0.4);
  surprise_ = std::min(kMostSurprise, surprise_ - std::log(std::clamp(chance, 0.03, 1.0)));
  in_time_ = false;
  wrong_ = wrong;
  misses_ = std::min(misses_ + 1, kSpellRun);
}

// A spell of nothing but failures is left to `surprise_`, which one good answer ends.
void Record::add_lately(bool miss) {
  lately_run_ = miss ? std::min(lately_run_, kSlowRun) + 1 : 0;
  if (lately_run_ > kSlowRun) return;
  lately_.calls += (1 - lately_.calls) / kLatelyCalls;
  lately_.misses += ((miss ? 1 : 0) - lately_.misses) / kLatelyCalls;
}

void Record::forget_slowness() {
  measured_ = {};
  run_ = 0;
  if (!wrong_) surprise_ = misses_ = 0;
}

Record::Pace Record::pace(double spread) const {
  const double off = std::abs(measured_.log_s - reported_.log_s) * std::sqrt(measured_.calls);
  return reported_.calls == 0 || off > 3.5 * spread ? measured_ : reported_;
}

std::optional<double> Record::slow_run_s() const {
  if (run_ <= 0 || !suspect() || wrong_) return std::nullopt;
  return std::exp(run_log_s_ / run_);
}

bool Record::suspect() const { return surprise_ > kSuspectAt; }

bool Record::failing() const { return suspect() || misses_ >= kSlowRun; }

}  // namespace leash::relay
