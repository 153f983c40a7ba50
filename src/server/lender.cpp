#include "server/lender.h"

#include <algorithm>

#include "base/time.h"
#include "server/lending.h"
#include "server/sharing.h"

namespace leash::server {

Lender::Lender(Borrowers& borrowers, Slots& slots, std::uint64_t seed)
    : borrowers_(borrowers), slots_(slots), random_(seed) {
  // Between sites that gains 3% of the metres, but gives a small site five times the jolts.
  slots_.may_spare = [this](LinkId holder, LinkId relay) {
    const Borrower* one = borrowers_.find(holder);
    const Borrower* other = borrowers_.find(relay);
    return !borrowers_.sites().shared() ||
           (one != nullptr && other != nullptr && one->site == other->site);
  };
}

void Lender::lend(Instant now, const Borrower* asker) {
  if (borrowers_.is_shadow()) return;
  std::vector<LinkId> changed;
  for (Slot& slot : slots_) {
    if (!slot.open) continue;
    const LinkId next = next_holder(now, slot, asker);
    // A relay's Need speaks only of its last slot, which may be the only one that it can spare.
    const Borrower* holder = borrowers_.find(slot.lent_to);
    if (holder != nullptr && asker != nullptr && asker != holder && holder->site == asker->site &&
        holder->can_borrow(now) &&
        2 * std::ranges::count(changed, slot.lent_to) >= std::max(1U, holder->need.slots())) {
      continue;
    }
    if (next != slot.lent_to) changed.insert(changed.end(), {slot.lent_to, next});
    slot.lent_to = next;
  }
  for (Borrower& borrower : borrowers_.all()) {
    if (std::ranges::count(changed, borrower.link()) == 0) continue;
    borrower.loan_changed = now;
    borrowers_.send_offer(now, borrower);
  }
}

LinkId Lender::next_holder(Instant now, const Slot& slot, const Borrower* asker) {
  const Borrower* holder = borrowers_.find(slot.lent_to);
  if (holder == nullptr && !borrowers_.sites().shared()) {
    return choose_heir(now, borrowers_.all(), random_, &*borrowers_.sites().begin());
  }
  if (holder != nullptr && !holder->can_borrow(now)) {
    holder->site->bereaved = now;
    return choose_heir(now, borrowers_.all(), random_, holder->site);
  }
  if (asker == nullptr) return slot.lent_to;
  if (asker == holder) {
    return borrowers_.sites().shared() && random_.chance(chance_of_recall(*holder)) ? LinkId{}
                                                                                    : slot.lent_to;
  }
  const double chance = holder != nullptr && holder->site == asker->site
                            ? chance_of_move(now, borrowers_.all(), *holder, *asker)
                            : chance_between_sites(now, holder, *asker);
  return random_.chance(chance) ? asker->link() : slot.lent_to;
}

void Lender::note_loans() {
  const double fading = to_seconds(kLendingPeriod) / to_seconds(kLoansRememberedFor);
  for (LinkedSite& site : borrowers_.sites()) site.lately_lent *= 1 - fading;
  for (const Slot& slot : slots_) {
    if (const Borrower* holder = borrowers_.find(slot.lent_to)) holder->site->lately_lent += fading;
  }
}

}  // namespace leash::server
