// The only thread of a robot that waits for its log's disk.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "host/robot/log_loop.h"
#include "io/loop.h"

namespace leash::host {

class LogThread {
 public:
  using Outcome = LogLoop::Outcome;

  // The loop calls `done` once for each batch.
  LogThread(io::Loop& loop, io::Disk& disk, std::function<void(const Outcome&)> done);

  // One batch at a time.
  void append(log::Batch batch);

 private:
  void run(const std::stop_token& stop);
  std::optional<log::Batch> wait_for_batch(const std::stop_token& stop);

  io::Loop& loop_;
  io::Disk& disk_;
  std::function<void(const Outcome&)> done_;
  std::mutex mutex_;
  std::condition_variable_any wake_;
  std::optional<log::Batch> batch_;
  std::jthread thread_;
};

}  // namespace leash::host
