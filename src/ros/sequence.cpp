#include "ros/sequence.h"

#include <algorithm>

#include "ros/attention.h"

namespace leash::ros {

Sequence::Place Sequence::take(Instant now, const Origin& origin, Word word) {
  // A best-effort reader is given no history, and is never this far behind the others.
  constexpr Duration kMostLag = 1s;
  Reader& reader =
      readers_.at(std::size_t{3} * origin.turn + static_cast<std::size_t>(origin.delivery));
  // With new readers after a step back, none is in step until this one is believed.
  const bool takes_over = origin.delivery == QosLevel::kBestEffort &&
                          (origin.first || reader.stray) && now - kMostLag > advanced_at_;
  const bool in_step = takes_over || (!origin.first && reader.at == stamps_.last);
  reader = {.at = origin.written_ns,
            .spoke_at = now,
            .reliable = origin.delivery != QosLevel::kBestEffort};
  // A reader that lags may bring a high stamp from just before a step back. Its age is then odd.
  const bool newest =
      origin.written_ns > stamps_.highest && (origin.age || now - kMostLag > advanced_at_);
  if (in_step || newest) {
    stamps_ = {origin.written_ns, std::max(origin.written_ns, stamps_.highest)};
    advanced_at_ = now;
    for (Reader& other : readers_) {
      if (other.at == origin.written_ns) other.stray.reset();
    }
    return Place::kNext;
  }
  if (origin.written_ns == stamps_.last) return Place::kCopy;
  reader.stray = word;
  return Place::kStray;
}

Word Sequence::at_worst(Word word) const {
  for (const Reader& reader : readers_) word = std::min(word, reader.stray.value_or(word));
  return word;
}

bool Sequence::review(Instant now) {
  const auto leads = [&](const Reader& reader) {
    return reader.reliable && reader.at == stamps_.last;
  };
  bool lasting = false;
  for (Reader& reader : readers_) {
    if (!reader.stray || reader.spoke_at > now - Attention::kCatchUp) continue;
    if (!reader.reliable && std::ranges::any_of(readers_, leads)) reader.stray.reset();
    lasting |= reader.stray.has_value();
  }
  return lasting;
}

void Sequence::forget_strays() {
  for (Reader& reader : readers_) reader.stray.reset();
}

}  // namespace leash::ros
