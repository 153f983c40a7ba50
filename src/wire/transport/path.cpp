#include "wire/transport/path.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/time.h"

namespace leash::wire {
namespace {

// The least round trip rises by a second in so many.
constexpr int kLeastCreepsIn = 200;
constexpr int kDeliveriesInRate = 4;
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
    byte_s_.set(sample_s);
    byte_deviation_s_.set(sample_s / 2);
  }
  byte_deviation_s_.add(std::abs(sample_s - byte_s_.get()), kDeliveriesInRate);
  byte_s_.add(sample_s, kDeliveriesInRate);
  delivered_ = std::max(delivered_, sent);
}

double Path::bytes_per_s() const {
  return byte_s_.get() > 0 ? 1 / byte_s_.get() : std::numeric_limits<double>::infinity();
}

Duration Path::time_to_deliver(std::size_t bytes) const {
  return least_round_trip_ / 2 + from_seconds(byte_s_.get() * static_cast<double>(bytes));
}

Duration Path::patience_for(std::size_t bytes) const {
  return patience() +
         from_seconds((byte_s_.get() + 4 * byte_deviation_s_.get()) * static_cast<double>(bytes));
}

}  // namespace leash::wire
