#include "server/queue_watch.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace leash::server {
namespace {

constexpr std::size_t kMostCalls = 41;
constexpr std::size_t kLeastCalls = 5;
constexpr double kHarmlessWaitS = 0.02;
// Logarithms of ratios. Between them, the noise decides.
constexpr double kHarmless = 0.22;
constexpr double kBeyondDoubt = 1.25;
constexpr double kLeastNoise = 0.12;
constexpr double kErrors = 3.5;

double quantile(const std::deque<double>& values, double share) {
  std::vector<double> sorted(values.begin(), values.end());
  std::ranges::sort(sorted);
  return sorted[static_cast<std::size_t>(share * static_cast<double>(sorted.size() - 1))];
}

}  // namespace

void QueueWatch::add(double time_s, bool alone, bool cut_short) {
  const double time = std::log(time_s);
  if (cut_short && (alone_.empty() || time < quantile(alone_, 0.5))) return;
  std::deque<double>& calls = alone ? alone_ : shared_;
  // Otherwise a spell of short budgets would make all later calls seem to have queued.
  calls.push_back(alone && cut_short ? time + kHarmless : time);
  if (calls.size() > kMostCalls) calls.pop_front();
}

bool QueueWatch::sees_a_queue() const {
  if (alone_.empty() || shared_.size() < kLeastCalls) return false;
  const double usual = quantile(alone_, 0.5);
  if (std::exp(quantile(shared_, 0.5)) - std::exp(usual) < kHarmlessWaitS) return false;
  if (quantile(shared_, 0.25) - usual > kBeyondDoubt) return true;
  if (shared_.size() < 2 * kLeastCalls) return false;
  const double middle = quantile(shared_, 0.5);
  // From the quicker half, which neither a tail nor cancelling touches.
  const double noise = std::max(kLeastNoise, (middle - quantile(shared_, 0.07)) / 1.5);
  const double error = noise * std::sqrt(1 / static_cast<double>(alone_.size()) +
                                         2 / static_cast<double>(shared_.size()));
  return middle - usual > std::max(kHarmless, kErrors * error);
}

}  // namespace leash::server
