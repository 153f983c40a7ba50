// A silent warm-up may wait for a model that is starting anew, or may have been lost. Only the
// answer to a later call tells which. One thread makes those calls for all slots, at most one in
// each `timeout`, so that a model which finishes every call is never flooded.
#pragma once

#include <chrono>
#include <condition_variable>
#include <list>
#include <mutex>
#include <thread>

#include "models/caller.h"

namespace leash::models {

class Scout {
  struct WarmUp {
    std::chrono::steady_clock::time_point began;
    std::stop_source attempt;
  };

 public:
  // While this lives, `attempt` is stopped if a call that began after it is answered.
  class Watch {
   public:
    Watch(Scout& scout, std::stop_source attempt);
    ~Watch();
    Watch(const Watch&) = delete;
    Watch& operator=(const Watch&) = delete;

   private:
    Scout& scout_;
    std::list<WarmUp>::iterator warm_up_;
  };

  // `config` and `echoes` must outlive the Scout, and it must outlive each Watch.
  Scout(const Config& config, Echoes& echoes);

 private:
  void run(const std::stop_token& stop);

  const Config& config_;
  Echoes& echoes_;
  std::mutex mutex_;
  std::condition_variable_any watched_;
  std::list<WarmUp> silent_;  // The oldest first.
  std::jthread thread_;
};

}  // namespace leash::models
