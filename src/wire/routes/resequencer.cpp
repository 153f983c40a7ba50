#include "wire/routes/resequencer.h"

#include <utility>

namespace leash::wire {
namespace {

// The late packets of one burst count once.
constexpr Duration kRaisedEvery = 50ms;
constexpr Duration kPatienceLasts = 60s;

}  // namespace

bool Resequencer::holds(Instant now, std::uint64_t number, std::string_view packet) {
  if (is_too_late(number)) {
    needed_ = now;
    if (raised_ > now - kRaisedEvery) return false;
    raised_ = now;
    patience_.lengthen();
    return false;
  }
  if (patience_.is_clear()) return false;
  if (!held_.empty() && number < held_.begin()->first) needed_ = now;
  if (now - needed_ > kPatienceLasts) patience_.clear();
  if (!would_push_out(number)) return false;
  const Instant due = (number > newest_ + kReplayWindow ? now : gapped_) + patience_.wait();
  if (due <= now && held_.empty()) return false;
  held_.emplace(number, Held{number, std::string(packet), due});
  return true;
}

void Resequencer::on_opened(Instant now, std::uint64_t number) {
  if (number <= newest_) {
    if (!is_too_late(number)) missing_ &= ~(std::uint64_t{1} << (newest_ - number));
    return;
  }
  const std::uint64_t ahead = number - std::exchange(newest_, number);
  if (ahead > 1) gapped_ = now;
  missing_ = ahead < kReplayWindow ? missing_ << ahead | ((std::uint64_t{1} << ahead) - 2)
                                   : ~std::uint64_t{1};
}

std::optional<Resequencer::Held> Resequencer::release(Instant now) {
  if (held_.empty()) return {};
  const Held& first = held_.begin()->second;
  if (now < first.due && held_.size() <= kMostHeld && would_push_out(first.number)) return {};
  return std::move(held_.extract(held_.begin()).mapped());
}

bool Resequencer::would_push_out(std::uint64_t number) const {
  if (number <= newest_) return false;
  const std::uint64_t ahead = number - newest_;
  return ahead > kReplayWindow || missing_ >> (kReplayWindow - ahead) != 0;
}

}  // namespace leash::wire
