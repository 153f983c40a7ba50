// Puts in order what three readers bring of one publisher's messages, and dates its last word.
#pragma once

#include <cstdint>
#include <limits>
#include <nlohmann/json_fwd.hpp>

#include "ros/dds/origin.h"
#include "ros/orders/saved_times.h"

namespace leash::ros {

// A reader may skip messages, fall behind, or start again from a latched publisher's history.
class Sequence {
 public:
  enum class Place : std::uint8_t { kNext, kCopy, kOlder };
  struct Mark {
    std::uint64_t number = 0;
    Instant sent = kLongAgo;
    std::int64_t written_ns = std::numeric_limits<std::int64_t>::min();

    [[nodiscard]] nlohmann::json save(const SavedTimes& times) const;
    static Mark load(const nlohmann::json& saved, const SavedTimes& times);
  };

  // A copy is of the last.
  Place take(const Origin& origin, Word word);
  [[nodiscard]] const Mark& last() const { return last_; }
  // The first that was heard to say the last word, since the publisher said another.
  [[nodiscard]] const Mark& first() const { return first_; }
  // That word was given no earlier than this. A message that was lost may have said it too, so
  // after a loss it is as old as the last that said another, or as its publisher.
  [[nodiscard]] const Mark& given() const { return is_whole() ? first_ : before_; }
  [[nodiscard]] bool is_whole() const { return first_.number == before_.number + 1; }
  // The last that said another word, or 0.
  [[nodiscard]] std::uint64_t changed_after() const { return before_.number; }

  [[nodiscard]] nlohmann::json save(const SavedTimes& times) const;
  // Throws nlohmann::json::exception.
  void load(const nlohmann::json& saved, const SavedTimes& times);

 private:
  Word word_ = 0;
  Mark before_;
  Mark first_;
  Mark last_;
};

}  // namespace leash::ros
