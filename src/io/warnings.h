// Sentences for the operator, with repeats and floods held back.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <utility>

#include "io/token_bucket.h"

namespace leash::io {

using Warn = std::function<void(const std::string&)>;

class Warnings {
 public:
  explicit Warnings(Warn sink) : sink_(std::move(sink)) {}

  void say(Instant now, const std::string& sentence) {
    constexpr Duration kRepeatAfter = 60s;
    constexpr Rate kRate{.interval = 1s, .burst = 20};
    if (!sink_ || budget_.empty(now, kRate)) return;
    std::erase_if(said_, [&](const auto& said) { return now - said.second >= kRepeatAfter; });
    if (!said_.emplace(sentence, now).second) return;
    budget_.take(now, kRate);
    sink_(sentence);
  }

 private:
  Warn sink_;
  std::map<std::string, Instant> said_;
  TokenBucket budget_;
};

}  // namespace leash::io
