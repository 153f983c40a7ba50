#include "wire/path.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/time.h"

namespace leash::wire {
namespace {

// The least round trip rises by a second in so many.
constexpr int kLeastCreepsIn = 200;
constexpr double kDeliveriesInRate = 4;
// A radio's queue says nothing of the queue so much later.
constexpr Duration kRateLasts = 10s;

}  // namespace

void Path::on_sent(Instant now) {
  sent_ = now;
  unanswered_since_ = std::min(unanswered_since_, now);
}

void Path::on_echo(Instant now, Instant sent) {
  if (sent <= echoed_[0] || sent > sent_) return;
  const Duration sample = now - sent;
  least_round_trip_ =
      round_trip_.is_known()
          ? std::min(sample, least_round_trip_ + (sent - echoed_[0]) / kLeastCreepsIn)
          : sample;
  round_trip_.add(sample);
  echoed_ = {sent, echoed_[0], echoed_[1]};
  unanswered_since_ = sent == sent_ ? kNever : sent_;
}

void Path::on_delivered(Instant now, Instant sent, std::size_t bytes) {
  const double sample_s =
      std::max(0.0, to_seconds(now - sent - least_round_trip_)) / static_cast<double>(bytes);
  if (delivered_ < sent - kRateLasts) {
    byte_s_ = sample_s;
    byte_deviation_s_ = sample_s / 2;
  }
  byte_deviation_s_ += (std::abs(sample_s - byte_s_) - byte_deviation_s_) / kDeliveriesInRate;
  byte_s_ += (sample_s - byte_s_) / kDeliveriesInRate;
  delivered_ = std::max(delivered_, sent);
}

double Path::bytes_per_s() const {
  return byte_s_ > 0 ? 1 / byte_s_ : std::numeric_limits<double>::infinity();
}

Duration Path::time_to_deliver(std::size_t bytes) const {
  return least_round_trip_ / 2 + from_seconds(byte_s_ * static_cast<double>(bytes));
}

Duration Path::patience_for(std::size_t bytes) const {
  return patience() + from_seconds((byte_s_ + 4 * byte_deviation_s_) * static_cast<double>(bytes));
}

}  // namespace leash::wire
