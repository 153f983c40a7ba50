// Runs a Clipper on a thread of its own, so that no caller waits for an encoder or the disk.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>
#include <variant>
#include <vector>

#include "io/warnings.h"
#include "retention/clipper.h"

namespace leash::retention {

// Any thread may call it.
class ClipThread {
 public:
  // `disk` must outlive it. The thread calls `warn`.
  ClipThread(io::Disk& disk, BootId boot, const ClipSettings& settings, io::Warn warn);

  // If the thread has fallen far behind, these are dropped.
  void add(Shot shot);
  void begin(Incident incident);
  // Has the clip that is under way written as far as it has come. Nothing is kept after that.
  void end() { thread_.request_stop(); }
  // Waits for that, for so long at most.
  void await_end(Duration patience);

 private:
  void run(Clipper clipper, const std::stop_token& stop);

  const io::Warn warn_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::vector<std::variant<Shot, Incident>> waiting_;
  std::size_t waiting_bytes_ = 0;
  std::size_t waiting_incidents_ = 0;
  bool ended_ = false;
  std::jthread thread_;
};

}  // namespace leash::retention
