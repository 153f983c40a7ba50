// When a size of batch that has failed may be tried again.
#pragma once

#include <algorithm>
#include <utility>

#include "units/units.h"

namespace leash::server {

class BackOff {
 public:
  // A size that `crashed` the model costs every robot far more than the trial's time.
  void on_failure(Instant now, int size, bool crashed) {
    const int earlier = std::exchange(size_, size);
    crashed_ = crashed;
    wait_ = earlier == 0                 ? kFirst
            : crashed && earlier == size ? std::min(8 * wait_, kLongestAfterCrash)
                                         : std::min(2 * wait_, kLongest);
    until_ = now + wait_;
  }
  void on_pass(int size) {
    if (size >= size_) *this = {};
  }

  // Zero: none has failed.
  [[nodiscard]] int size() const { return size_; }
  [[nodiscard]] bool allows(Instant now, int size) const {
    return now >= until_ || (crashed_ && size < size_);
  }
  // A crash brings a new load, which that size would crash too.
  [[nodiscard]] BackOff for_next_load() const { return crashed_ ? *this : BackOff(); }

 private:
  static constexpr Duration kFirst = 500ms;
  static constexpr Duration kLongest = 16s;
  static constexpr Duration kLongestAfterCrash = 1h;

  int size_ = 0;
  bool crashed_ = false;
  Duration wait_{};
  Instant until_ = Instant::min();
};

}  // namespace leash::server
