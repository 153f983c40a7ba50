// A thread for pictures, which matter less than the robot's exit. If one of its calls to the disk
// never returns, it is left behind.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <stop_token>
#include <string>
#include <thread>

#include "base/time.h"
#include "io/warnings.h"

namespace leash::retention {

class LooseThread {
 public:
  // All that the work may use of its owner's.
  class Tether {
   public:
    [[nodiscard]] std::stop_token stop() const { return stop_.get_token(); }
    // It does nothing once the thread has been left behind.
    void warn(const std::string& sentence);
    void note_progress() { ++steps_; }

   private:
    friend LooseThread;
    std::stop_source stop_;
    std::atomic<std::uint64_t> steps_ = 0;
    std::promise<void> ended_;
    std::mutex mutex_;
    io::Warn warn_;
  };

  // `work` must own all else that it uses.
  LooseThread(const char* name, io::Warn warn, std::function<void(Tether&)> work);
  LooseThread(const LooseThread&) = delete;
  LooseThread& operator=(const LooseThread&) = delete;
  // Asks the work to stop, and waits for as long as it makes progress.
  ~LooseThread();

  void request_stop() { tether_->stop_.request_stop(); }
  bool await_end(Duration limit) { return ended_.wait_for(limit) == std::future_status::ready; }

 private:
  const std::shared_ptr<Tether> tether_ = std::make_shared<Tether>();
  const std::future<void> ended_ = tether_->ended_.get_future();
  std::thread thread_;
};

}  // namespace leash::retention
