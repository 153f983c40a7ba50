// Threads that do one job each, over and over, all in step.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <thread>
#include <vector>

namespace leash::sim {

class Crew {
 public:
  // The caller is member 0, so a crew of one starts no thread.
  Crew(std::size_t members, std::function<void(std::size_t member)> job);

  // Returns when every member has done the job once more.
  void work();

 private:
  std::function<void(std::size_t)> job_;
  alignas(64) std::atomic<std::uint64_t> rounds_ = 0;
  alignas(64) std::atomic<std::size_t> working_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace leash::sim
