// Spreads a command's work over the cores.
#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <thread>
#include <vector>

#include "base/result.h"

namespace leash {

// Calls `work` for each number below `count`, beginning them in order. Gives the lowest one's
// Error.
inline Result<> in_parallel(std::size_t count, const std::function<Result<>(std::size_t)>& work,
                            std::size_t least_for_a_thread = 16) {
  std::vector<Result<>> results(count);
  std::atomic<std::size_t> next = 0;
  const auto take_work = [&] {
    for (std::size_t item = next++; item < count; item = next++) results[item] = work(item);
  };
  {
    std::vector<std::jthread> helpers(
        std::min<std::size_t>(std::thread::hardware_concurrency(), count / least_for_a_thread));
    for (std::jthread& helper : helpers) helper = std::jthread(take_work);
    take_work();
  }
  const auto failed = std::ranges::find(results, false, &Result<>::has_value);
  return failed == results.end() ? Result<>() : *failed;
}

}  // namespace leash
