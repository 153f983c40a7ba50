// Whether calls end well: those of one server, or those of one robot to one version.
// See docs/blame.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/backoff.h"
#include "units/units.h"
#include "wire/messages.pb.h"

namespace leash::relay {

class Breaker {
 public:
  void add_success(Instant now);
  // A `cause` of TOO_LATE is lateness, and any other a wrong or missing answer. Failures whose
  // `weight`s add up to 1 put it out. One of no weight was not its fault, as far as is known.
  void add_failure(Instant now, wire::Cause cause, double weight, std::string_view reason = {});
  // What failed may have been mended, so it is in use again, with half a verdict against it.
  void forgive();
  // Likewise, but only because a like breaker has closed. Each time, it waits twice as long before
  // it takes such news again. False if it does not.
  bool take_news_of_mend(Instant now);
  // Its calls have changed their pace, so their lateness is no longer held against it.
  void forget_lateness();

  // It gets only retries, until one ends well.
  [[nodiscard]] bool out() const { return evidence_ >= 1; }
  // It has had no good answer since its last wrong one, whoever was at fault.
  [[nodiscard]] bool doubted() const { return last_wrong_ > last_good_; }
  // In a row, of those that had a weight.
  [[nodiscard]] int failures() const { return std::max(0, -run_); }
  [[nodiscard]] int successes() const { return std::max(0, run_); }
  [[nodiscard]] int most_successes() const { return best_run_; }
  [[nodiscard]] Instant last_good() const { return last_good_; }
  [[nodiscard]] Instant last_wrong() const { return last_wrong_; }
  // Of the last failure that is held against it. The reason is in the model's own words.
  [[nodiscard]] wire::Cause cause() const { return cause_; }
  [[nodiscard]] bool was_wrong() const {
    return cause_ != wire::NO_CAUSE && cause_ != wire::TOO_LATE;
  }
  [[nodiscard]] std::string reason() const { return cause_ == wire::NO_CAUSE ? "" : reason_; }

 private:
  double evidence_ = 0;
  int run_ = 0;  // Of successes, or if negative, of failures.
  int best_run_ = 0;
  wire::Cause cause_ = wire::NO_CAUSE;
  Instant last_good_ = Instant::min();
  Instant last_wrong_ = Instant::min();
  Instant deaf_until_ = Instant::min();
  Backoff deafness_{2s, 1min};
  std::string reason_;
};

}  // namespace leash::relay
