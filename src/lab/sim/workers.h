// Threads that share a fixed set of jobs, and do them all again in each round.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <thread>
#include <vector>

namespace leash::sim {

class Workers {
 public:
  // The caller is one of the members, so a pool of one starts no thread.
  Workers(std::size_t members, std::size_t jobs, std::function<void(std::size_t job)> task);

  // Returns when every job has been done once more.
  void work();

 private:
  struct alignas(64) Claim {
    std::atomic<std::uint64_t> round = 0;  // The last in which a member took the job.
  };

  void take_jobs(std::size_t first, std::uint64_t round);

  std::function<void(std::size_t)> task_;
  std::vector<Claim> claims_;
  alignas(64) std::atomic<std::uint64_t> round_ = 0;
  alignas(64) std::atomic<std::size_t> unfinished_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace leash::sim
