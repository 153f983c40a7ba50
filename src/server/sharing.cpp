#include "server/sharing.h"

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "base/time.h"

namespace leash::server {
namespace {

// A round trip shortens each lease, so that a robot needs more calls.
constexpr double kWorthLostPerS = 5;
constexpr double kLeastWorth = 0.3;
// A relay cannot fill its slots wholly, and the fewer it has, the more that matters.
constexpr double kSlotsLostToGaps = 0.7;
constexpr double kWantedWithRoom = 1.25;
// Wants waver, and each move costs the holder a few jolts.
constexpr double kLevelsAlike = 0.05;
// Of the slots that should move, the share that does in one round of offers.
constexpr double kMovedInARound = 0.5;
// A site that is owed a slot keeps it for about 3.5 s, which is enough to drive a few metres.
constexpr double kLeastTurn = 0.3;
// Until the robots of a relay that has gone are at its standby, that relay seems to want nothing.
constexpr Duration kTakeoverTakes = 700ms;
constexpr int kMostSlotsWeighed = 256;

double planned(const wire::Site& site) {
  return std::max<double>(site.planned_slots, site.reserved_slots);
}

// Any relay may send any number.
double sane(float slots) { return slots > 0 ? std::min<double>(slots, wire::kMostSiteSlots) : 0; }

// With those of the site's relays that this one does not hear.
LinkedSite::Part loans_of_site(const Borrower& relay) {
  const wire::SiteNeed& need = relay.need.site();
  LinkedSite::Part all{need.borrowed(), need.useless()};
  for (const auto& [id, part] : relay.site->parts) {
    if (need.part() == 0 || id == need.part()) continue;
    all.borrowed += part.borrowed;
    all.useless += part.useless;
  }
  return all;
}

// The parts of a split site share its plan.
double planned_for(const Borrower& relay) {
  const std::uint32_t own = relay.need.site().part();
  const auto others = std::ranges::count_if(relay.site->parts, [&](const auto& part) {
    return own != 0 && part.first != own && part.second.wants;
  });
  return planned(*relay.site) / static_cast<double>(1 + others);
}

// How much a relay's site needs one more slot.
struct Plea {
  enum class Kind : std::uint8_t { kOwed, kShort, kAmple, kNone };

  Kind kind = Kind::kNone;
  double level = 0;  // The lower, the needier.

  [[nodiscard]] bool beats(const Plea& other) const {
    if (kind != other.kind) return kind < other.kind;
    return kind != Kind::kOwed && level < other.level - kLevelsAlike * std::max(1.0, other.level);
  }
};

// If it had so many `more` of this server's slots than it has.
Plea plea_of(const Borrower& relay, int more) {
  const wire::SiteNeed& need = relay.need.site();
  const double wanted = sane(need.wanted());
  const LinkedSite::Part loans = loans_of_site(relay);
  const std::int64_t borrowed = loans.borrowed + more;
  if (wanted == 0 || borrowed >= relay.site->max_slots) return {};
  const double worth = worth_to(relay);
  const double held = sane(need.held()) + more * worth;
  const double usable = held - kSlotsLostToGaps * std::max(1U, need.cells());
  const double claim = std::min(wanted, sane(need.own()) + planned_for(relay));
  const double level = usable / claim / worth;
  if (usable >= kWantedWithRoom * wanted) return {Plea::Kind::kAmple, level};
  const bool owed = borrowed - loans.useless < relay.site->reserved_slots ||
                    2 * held < std::max(claim, kLeastWorth);
  return {owed ? Plea::Kind::kOwed : Plea::Kind::kShort, level};
}

// The share of so many `slots` for which it `holds`, counted up to the first for which it does not.
double share_for_which(std::uint32_t slots, const auto& holds) {
  const int most = static_cast<int>(std::clamp<std::uint32_t>(slots, 1, kMostSlotsWeighed));
  int count = 0;
  while (count < most && holds(count)) ++count;
  return count / std::max<double>(slots, 1);
}

bool has_had_its_turn(const LinkedSite& holder, const LinkedSite& asker) {
  return asker.lately_lent / planned(asker) < (holder.lately_lent - kLeastTurn) / planned(holder);
}

}  // namespace

double worth_to(const Borrower& relay) {
  return std::max(kLeastWorth, 1 - kWorthLostPerS * to_seconds(relay.round_trip));
}

// Every server that hears the two draws at once. So the chance is what the asker should gain of the
// slots that it could be given, or what the holder should lose of its own, whichever is less.
double chance_between_sites(Instant now, const Borrower* holder, const Borrower& asker) {
  if (!asker.can_borrow(now) || !asker.knows_its_loan()) return 0;
  const auto gained_while = [&](const auto& holds) {
    return kMovedInARound * share_for_which(asker.need.site().elsewhere(),
                                            [&](int more) { return holds(plea_of(asker, more)); });
  };
  if (holder == nullptr) return gained_while([](const Plea& plea) { return plea.beats({}); });

  const auto is_owed = [](const Plea& plea) { return plea.kind == Plea::Kind::kOwed; };
  const double by_turns = has_had_its_turn(*holder->site, *asker.site) ? gained_while(is_owed) : 0;
  if (!holder->knows_its_loan() || now - kTakeoverTakes < holder->site->bereaved) return by_turns;

  const Plea asked = plea_of(asker, 0);
  const Plea kept = plea_of(*holder, -1);
  const double gained = gained_while([&](const Plea& plea) { return plea.beats(kept); });
  const double lost = share_for_which(holder->need.site().borrowed(), [&](int fewer) {
    return asked.beats(plea_of(*holder, -1 - fewer));
  });
  return std::max(by_turns, std::min(gained, kMovedInARound * lost));
}

// A holder sends four Needs in each round.
double chance_of_recall(const Borrower& holder) {
  const auto borrowed = static_cast<double>(loans_of_site(holder).borrowed);
  if (!holder.knows_its_loan() || borrowed <= holder.site->max_slots) return 0;
  return kMovedInARound / 2 * (1 - holder.site->max_slots / borrowed);
}

}  // namespace leash::server
