// Puts in order what three readers bring of one publisher's messages.
#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <optional>

#include "ros/origin.h"

namespace leash::ros {

// Each reader brings messages in order, but may skip some, fall behind, or start again from a
// latched publisher's history. The publisher's clock may step back, so stamps alone will not do.
class Sequence {
 public:
  enum class Place : std::uint8_t {
    kNext,   // It is now the publisher's last.
    kCopy,   // Of the last.
    kStray,  // Most likely older, but that is not certain.
  };
  struct Stamps {
    std::int64_t last = std::numeric_limits<std::int64_t>::min();
    std::int64_t highest = last;
  };

  Sequence() = default;
  // From before a restart.
  explicit Sequence(Stamps stamps) : stamps_(stamps) {}

  Place take(Instant now, const Origin& origin, Word word);
  // The strictest of `word` and of the strays that their readers have not gone past.
  [[nodiscard]] Word at_worst(Word word) const;
  void forget_strays();
  // Forgets those that a reliable reader would have brought by now, had they been new. True
  // if one is left that is as old: either a history was cut short, or the clock has stepped back.
  bool review(Instant now);
  [[nodiscard]] Stamps stamps() const { return stamps_; }

 private:
  struct Reader {
    std::optional<std::int64_t> at;  // The stamp that it brought last.
    std::optional<Word> stray;
    Instant spoke_at = Instant::min();
    bool reliable = false;
  };

  Stamps stamps_;
  Instant advanced_at_ = Instant::min();
  std::array<Reader, 6> readers_;  // By turn and QosLevel.
};

}  // namespace leash::ros
