#include "relay/servers/retry_budget.h"

#include <algorithm>

#include "base/time.h"

namespace leash::relay {
namespace {

constexpr double kRetryShare = 0.03;
constexpr double kSavedForS = 10;
constexpr double kNearlyASlot = 0.25;  // Or the retries' own load would leave a last GPU none.
constexpr double kLeastSavingsS = 1;
constexpr Duration kPlaceKeptFor = 1500ms;  // Robots ask each second.

}  // namespace

bool RetryBudget::has_spare_slot(const Tier& tier) {
  if (tier.is_short) return false;
  if (tier.pods) {
    return std::ranges::any_of(tier.members(), [&](const ServerLink* pod) {
      return 2 * tier.retries + 1 <= (1 - pod->load()) * pod->slots() + kNearlyASlot;
    });
  }
  if (tier.needed == 0 && tier.lent() >= tier.slots()) return true;
  return 2 * tier.retries + 1 <= tier.lent() - tier.needed;
}

void RetryBudget::earn(Duration elapsed, double slots) {
  const double rate = kRetryShare * std::max(1.0, slots);
  most_s_ = std::max(kLeastSavingsS, rate * kSavedForS);
  credit_s_ = std::min(credit_s_ + rate * to_seconds(elapsed), most_s_);
}

bool RetryBudget::allows(Instant now, const Tier& tier, Instant tried) {
  if (has_spare_slot(tier)) return true;
  if (tried <= first_tried_ || first_asked_ < now - kPlaceKeptFor) {
    first_tried_ = tried;
    first_asked_ = now;
  }
  return credit_s_ > (tried == first_tried_ ? 0 : tier.call_s(1));
}

void RetryBudget::spend(Tier& tier, double calls) {
  if (!has_spare_slot(tier)) {
    credit_s_ -= calls * tier.call_s(1);
    first_tried_ = kNever;
  }
  ++tier.retries;
}

void RetryBudget::count_running(Tier& tier, const Job& job, Duration elapsed) {
  ++tier.retries;
  // A pause of the model must not leave a debt that takes minutes to repay.
  if (job.overdue && !has_spare_slot(tier))
    credit_s_ = std::max(credit_s_ - to_seconds(elapsed), -kLeastSavingsS);
}

}  // namespace leash::relay
