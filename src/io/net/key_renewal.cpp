#include "io/net/key_renewal.h"

#include <algorithm>
#include <utility>

#include "base/random.h"

namespace leash::io {
namespace {

// The time that links have for leaving an old key, in steps. A node begins within the first few,
// so that a fleet whose keys change at once does not lose its links at once. It renews a link at
// each step, and looks for other relays if that fails. The rest is for the worst case of all that.
constexpr int kRenewalSteps = 15;
constexpr int kStepsToBegin = 3;
constexpr int kStepsOnceKeyIsTaken = 5;

}  // namespace

KeyRenewal::KeyRenewal(Endpoint& endpoint, Dialler& dialler, End end)
    : endpoint_(endpoint),
      dialler_(dialler),
      end_(std::move(end)),
      renewal_(endpoint.loop, [this] { renew_a_link(); }),
      old_key_end_(endpoint.loop, [this] { end_old_key_links(); }) {}

void KeyRenewal::begin(Duration within) {
  step_ = within / kRenewalSteps;
  const Duration wait(stable_hash(endpoint_.own_key().claim.node().name) %
                      (kStepsToBegin * step_).count());
  for (auto& [id, link] : links_) {
    if (endpoint_.goes_by(link.claim)) link.ends = kNever;
  }
  renewal_due_ = std::min(renewal_due_, endpoint_.now() + wait);
  renewal_.set(renewal_due_);
}

// A relay that will not take the key as others do lacks its secret, and may have been stolen.
void KeyRenewal::on_key_taken(const Claim& claim) {
  if (claim.identity.generation > proven_generation_) {
    proven_generation_ = claim.identity.generation;
    if (on_proven_) on_proven_(claim.identity);
  }
  if (step_ == 0s) return;  // The key has never changed.
  const Instant ends = endpoint_.now() + kStepsOnceKeyIsTaken * step_;
  Instant first = kNever;
  for (auto& [id, link] : links_) {
    if (!endpoint_.goes_by(link.claim)) link.ends = std::min(link.ends, ends);
    first = std::min(first, link.ends);
  }
  old_key_end_.set(first);
}

bool KeyRenewal::is_doubted(LinkId link) const {
  const auto found = links_.find(link);
  return found != links_.end() && found->second.renewing_since < endpoint_.now() - step_ &&
         !endpoint_.goes_by(found->second.claim);
}

void KeyRenewal::renew_a_link() {
  renewal_due_ = kNever;
  for (auto& [id, link] : links_) {
    if (link.renewing_since != kNever || endpoint_.goes_by(link.claim)) continue;
    link.renewing_since = endpoint_.now();
    dialler_.try_again(id);
    renewal_due_ = endpoint_.now() + step_;
    return renewal_.set(renewal_due_);
  }
}

void KeyRenewal::end_old_key_links() {
  std::vector<LinkId> due;
  Instant next = kNever;
  for (const auto& [id, link] : links_) {
    if (link.ends <= endpoint_.now()) {
      due.push_back(id);
    } else {
      next = std::min(next, link.ends);
    }
  }
  old_key_end_.set(next);
  end_(due);
}

}  // namespace leash::io
