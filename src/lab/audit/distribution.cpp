#include "lab/audit/distribution.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace leash::audit {
namespace {

constexpr int kBits = 8;  // Each doubling is split into 2^kBits buckets.

std::size_t bucket_of(std::uint64_t value) {
  const int shift = std::max(static_cast<int>(std::bit_width(value)) - kBits - 1, 0);
  return (static_cast<std::size_t>(shift) << kBits) + (value >> shift);
}

std::int64_t top_of(std::size_t bucket) {
  const std::size_t shift = std::max<std::size_t>(bucket >> kBits, 1) - 1;
  return static_cast<std::int64_t>(((bucket - (shift << kBits) + 1) << shift) - 1);
}

}  // namespace

void Distribution::add(Duration duration) {
  duration = std::max(duration, Duration::zero());
  const std::size_t bucket = bucket_of(duration.count());
  if (bucket >= buckets_.size()) buckets_.resize(bucket + 1);
  ++buckets_[bucket];
  ++count_;
  sum_ += duration;
  max_ = std::max(max_, duration);
}

Distribution& Distribution::operator+=(const Distribution& other) {
  buckets_.resize(std::max(buckets_.size(), other.buckets_.size()));
  for (std::size_t i = 0; i < other.buckets_.size(); ++i) buckets_[i] += other.buckets_[i];
  count_ += other.count_;
  sum_ += other.sum_;
  max_ = std::max(max_, other.max_);
  return *this;
}

Duration Distribution::quantile(double share) const {
  auto rank = static_cast<std::int64_t>(std::ceil(share * static_cast<double>(count_)));
  for (std::size_t bucket = 0; bucket < buckets_.size(); ++bucket) {
    rank -= buckets_[bucket];
    if (rank <= 0 && buckets_[bucket] > 0) return std::min(Duration(top_of(bucket)), max_);
  }
  return max_;
}

}  // namespace leash::audit
