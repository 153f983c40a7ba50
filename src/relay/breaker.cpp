#include "relay/breaker.h"

namespace leash::relay {
namespace {

// A success halves it. That ends any verdict, and leaves enough for a relapse to renew it soon.
constexpr double kMostEvidence = 1.25;
constexpr double kForgivenEvidence = 0.5;
constexpr int kLongestRun = 100;
constexpr std::size_t kMaxReasonBytes = 200;

}  // namespace

void Breaker::add_success(Instant now) {
  evidence_ /= 2;
  run_ = std::min(successes() + 1, kLongestRun);
  best_run_ = std::max(best_run_, run_);
  cause_ = wire::NO_CAUSE;
  deaf_until_ = last_good_ = now;
  deafness_.clear();
}

void Breaker::add_failure(Instant now, wire::Cause cause, double weight, std::string_view reason) {
  if (cause != wire::TOO_LATE) last_wrong_ = now;
  if (weight <= 0) return;
  evidence_ = std::min(evidence_ + weight, kMostEvidence);
  run_ = -std::min(failures() + 1, kLongestRun);
  cause_ = cause;
  reason_ = reason.substr(0, kMaxReasonBytes);
}

void Breaker::forgive() {
  evidence_ = std::min(evidence_, kForgivenEvidence);
  cause_ = wire::NO_CAUSE;
}

bool Breaker::take_news_of_mend(Instant now) {
  if (!out() || now < deaf_until_) return false;
  deaf_until_ = now + deafness_.lengthen();
  forgive();
  return true;
}

void Breaker::forget_lateness() {
  if (was_wrong()) return;
  evidence_ = 0;
  run_ = successes();
  cause_ = wire::NO_CAUSE;
}

}  // namespace leash::relay
