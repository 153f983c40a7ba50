// The least of the latest few times. It follows a path that has grown longer, and ignores a queue
// or a stall that passes.
#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <cstddef>

namespace leash {

template <std::size_t kLatest>
class Quickest {
 public:
  // As if all so far had taken that long.
  explicit Quickest(std::chrono::microseconds first = {}) { times_.fill(first); }

  void add(std::chrono::microseconds time) { times_[added_++ % kLatest] = time; }
  [[nodiscard]] std::chrono::microseconds get() const { return std::ranges::min(times_); }

 private:
  std::array<std::chrono::microseconds, kLatest> times_{};
  std::size_t added_ = 0;
};

}  // namespace leash
