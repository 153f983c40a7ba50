// Whether a relay knows of every confirmed order. spec/orders.pml and vouching.pml model it.
//
// A relay promises the others to steer only while it hears so many members. They confirm an order
// only once fewer than that lack the order. So a relay that keeps its promise misses none.
//
// Relays that are restored together may be sure among themselves, and have forgotten a member. So
// each counts the members that its certainty rests on, its *roll*, until a server's list bears that
// count out. To learn the forgotten member's name meanwhile is not to have its orders.
#pragma once

#include <algorithm>
#include <cstdint>

#include "units/units.h"

namespace leash::relay {

// From when a greeting left, its echo counts for this long.
inline constexpr Duration kEchoLasts = 2s;
// Another relay's clock may be slower.
inline constexpr Duration kEchoIsOver = kEchoLasts + 20ms;

inline constexpr std::uint32_t kWholeRoll = UINT32_MAX;

// Of a site's members, or an estate's voters. The first three counts include this relay, if it is
// one.
struct Hearing {
  std::uint32_t members = 1;
  std::uint32_t heard = 1;     // Their echoes last, and this relay has their books and key lists.
  std::uint32_t known = 1;     // Of those, the ones whose members it has too.
  std::uint32_t unbroken = 0;  // Of those, the others that have been sure since they started.
  bool vouched = false;        // One of those is sure.
  bool is_member = true;
  bool misses_one = false;  // Some node knows of a relay that is none of these.
  std::uint32_t roll = 1;   // All that it has heard in this boot, or else a voucher's roll.
  bool are_listed = false;  // A server lists no relay but these.
};

class Certainty {
 public:
  explicit Certainty(bool site_gives_orders) : predates_orders_(!site_gives_orders) {}

  // Call it before any echo is counted, and again after, so that no lapse goes unseen.
  void review(const Hearing& hearing, bool site_gives_orders) {
    const std::uint32_t half = (hearing.members + 1) / 2;
    // A promise grows only once it is kept, so a relay that joins stops no other.
    const std::uint32_t promised = site_gives_orders ? must_hear_ : 1;
    const bool hears_enough = hearing.heard >= std::min(half, promised);
    predates_orders_ &= hears_enough;
    // Of any half that has lost nothing since an order was confirmed, one has that order. A voucher
    // either has it too, or shows that this relay was running by then.
    const bool counts_itself = hearing.is_member && (was_sure_ || hearing.vouched);
    sure_ = (sure_ && hears_enough) || hearing.known == hearing.members ||
            hearing.unbroken + (counts_itself ? 1 : 0) >= half;
    was_sure_ |= sure_;
    roll_ = std::max(roll_, hearing.roll);
    if (hearing.are_listed && roll_ >= hearing.members) roll_ = kWholeRoll;
    const bool falls_short = site_gives_orders && hearing.are_listed && roll_ != kWholeRoll;
    if (hearing.misses_one || falls_short) sure_ = was_sure_ = false;
    must_hear_ =
        sure_ || predates_orders_ ? std::min(half, std::max(promised, hearing.heard)) : half;
  }

  [[nodiscard]] bool sure() const { return sure_; }
  [[nodiscard]] bool was_sure() const { return was_sure_; }
  // It started before its site gave orders, and has kept its promise since.
  [[nodiscard]] bool predates_orders() const { return predates_orders_; }
  [[nodiscard]] std::uint32_t must_hear() const { return must_hear_; }
  [[nodiscard]] std::uint32_t roll() const { return roll_; }

 private:
  bool sure_ = false;
  bool was_sure_ = false;
  bool predates_orders_;
  std::uint32_t must_hear_ = 1;
  std::uint32_t roll_ = 1;
};

}  // namespace leash::relay
