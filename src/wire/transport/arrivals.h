// Which of a link's numbered datagrams have come, and what share never did.
#pragma once

#include <bitset>
#include <cstdint>

namespace leash::wire {

// Wraps around, so it is only ever compared by its distance from another.
using Sequence = std::uint32_t;

class Arrivals {
 public:
  static constexpr Sequence kWindow = 1024;

  enum class Order : std::uint8_t { kNewest, kOvertaken, kRepeatedOrForgotten };

  Order note(Sequence sequence);

  // Whether none of `count` datagrams from `first` has come, as far as can still be told.
  [[nodiscard]] bool none_of(Sequence first, Sequence count) const;
  [[nodiscard]] bool forgotten(Sequence sequence) const;
  [[nodiscard]] bool has(Sequence sequence) const;

  // Over about the last thousand datagrams. Long gaps are left out: they are outages, against
  // which parity is of no use.
  [[nodiscard]] double loss() const { return judged_ > 0 ? lost_ / judged_ : 0; }

 private:
  [[nodiscard]] bool ahead(Sequence sequence) const;
  void advance_to(Sequence end);
  void judge_until(Sequence end);

  Sequence end_ = 0;         // One past the newest.
  Sequence judged_end_ = 0;  // All before this count as come or as lost.
  Sequence next_judged_end_ = 0;
  std::uint16_t newest_since_judging_ = 0;
  std::uint16_t gap_ = 0;
  float judged_ = 0;
  float lost_ = 0;
  std::bitset<kWindow> seen_;
  std::bitset<kWindow> counted_;  // Of those that are judged and missing: they are part of `lost_`.
};

}  // namespace leash::wire
