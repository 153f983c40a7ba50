#include "server/learn/curve.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/time.h"

namespace leash::server {
namespace {

constexpr int kMostTimed = 128;
// The latest calls show a change of pace. If the model is seldom called, they are few. If it
// runs many at once, a few would often seem to show one by chance.
constexpr std::size_t kMostLatest = 63;
constexpr Duration kJustNow = 400ms;
constexpr std::size_t kUsualLatest = 11;
constexpr std::size_t kLeastLatest = 3;
constexpr Duration kLately = 10s;
constexpr double kExpiry = 0.01;         // With each call.
constexpr double kChangeOfPace = 0.165;  // The logarithm of a ratio.
constexpr int kScatterCalls = 32;

// Variances of logarithms.
constexpr double kSharedDoubt = 0.2 * 0.2;  // At first, of all doublings together.
constexpr double kOwnDoubt = 0.1 * 0.1;     // And of each alone.
constexpr double kNoise = 0.12 * 0.12;
constexpr double kDrift = 0.0015 * 0.0015;  // Of each term, with each call.

double dot(const auto& a, const auto& b) {
  return std::inner_product(a.begin(), a.end(), b.begin(), 0.0);
}

}  // namespace

Curve::Curve(bool hopeful) : hopeful_(hopeful) {
  const double row_cost = hopeful ? 0.13 : 0.25;  // Of each further row, against the first.
  const auto guess = [&](std::size_t doublings) { return 1 + row_cost * ((1 << doublings) - 1); };
  for (std::size_t i = 1; i < kTerms; ++i) {
    terms_[i] = guess_[i] = std::log(guess(i) / guess(i - 1));
    std::fill(covariance_[i].begin() + 1, covariance_[i].end(), kSharedDoubt);
    covariance_[i][i] += kOwnDoubt;
  }
  forget_pace();
}

void Curve::forget_pace() {
  covariance_[0][0] += 1e4;
  latest_.clear();
  timed_ = 0;
}

void Curve::add(Instant now, int rows, Duration took, bool cut_short) {
  if (took <= 0s || (cut_short && took <= median(rows))) return;
  if (!latest_.empty() && latest_.back().parts == parts_of(rows)) {
    const double step = std::abs(std::log(to_seconds(took)) - latest_.back().log_s);
    scatter_.add(std::min(step, 1.0), kScatterCalls);
  }
  learn(latest_.emplace_back(Call{now, parts_of(rows), std::log(to_seconds(took))}));
  timed_ = std::min(timed_ + 1, kMostTimed);
  const auto most = [&](Duration age) {
    return age > kLately ? kLeastLatest : age > kJustNow ? kUsualLatest : kMostLatest;
  };
  while (latest_.size() > most(now - latest_.front().ended)) latest_.pop_front();
  if (std::abs(median_surprise()) < std::max(kChangeOfPace, scatter_.get())) return;
  // Only the later half of them is surely from after the change.
  latest_.erase(latest_.begin(), latest_.begin() + (std::ssize(latest_) - 1) / 2);
  timed_ = static_cast<int>(latest_.size());
  terms_[0] += median_surprise();
  covariance_[0][0] += kNoise / timed_;
}

Duration Curve::median(int rows) const {
  return timed_ == 0 ? 0s : from_seconds(std::exp(dot(terms_, parts_of(rows))));
}

Duration Curve::least_median(int rows) const {
  const Vector parts = parts_of(rows);
  const double doubt = std::sqrt(dot(covariance_with(parts), parts));
  return from_seconds(to_seconds(median(rows)) * std::exp(-2 * doubt));
}

double Curve::shape(int rows) const { return std::exp(dot(terms_, parts_of(rows)) - terms_[0]); }

Curve::Vector Curve::parts_of(int rows) {
  Vector parts;
  double left = 1 + std::log2(rows);
  for (double& part : parts) left -= part = std::min(left, 1.0);
  return parts;
}

Curve::Vector Curve::covariance_with(const Vector& parts) const {
  Vector with;
  std::ranges::transform(covariance_, with.begin(), [&](auto& row) { return dot(row, parts); });
  return with;
}

void Curve::learn(const Call& call) {
  const Vector gain = covariance_with(call.parts);
  const double variance = dot(gain, call.parts) + kNoise;
  // A call from the heavy tail counts for no more than an ordinary slow one.
  const double most = 2 * std::sqrt(variance);
  const double surprise = std::clamp(call.log_s - dot(terms_, call.parts), -most, most);
  for (std::size_t i = 0; i < kTerms; ++i) {
    terms_[i] += gain[i] * surprise / variance;
    if (i > 0) terms_[i] = std::max(0.0, terms_[i]);
    if (hopeful_ && call.parts[i] == 0) terms_[i] -= kExpiry * std::max(0.0, terms_[i] - guess_[i]);
    for (std::size_t j = 0; j < kTerms; ++j) covariance_[i][j] -= gain[i] * gain[j] / variance;
    if (covariance_[i][i] < kOwnDoubt) covariance_[i][i] += kDrift;
  }
}

double Curve::median_surprise() const {
  std::array<double, kMostLatest> surprises{};
  const auto end = std::transform(latest_.begin(), latest_.end(), surprises.begin(),
                                  [&](auto& call) { return call.log_s - dot(terms_, call.parts); });
  const auto middle = surprises.begin() + (latest_.size() - 1) / 2;
  std::nth_element(surprises.begin(), middle, end);
  return *middle;
}

}  // namespace leash::server
