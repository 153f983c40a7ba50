// Runs a Clipper on a thread of its own, so that no caller waits for an encoder or the disk.
#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <variant>
#include <vector>

#include "io/warnings.h"
#include "retention/clipper.h"
#include "retention/loose_thread.h"

namespace leash::retention {

// Any thread may call it.
class ClipThread {
 public:
  // The thread calls `warn`.
  ClipThread(std::shared_ptr<io::Disk> disk, BootId boot, const ClipSettings& settings,
             io::Warn warn);

  // If the thread has fallen far behind, these are dropped.
  void add(Shot shot);
  void begin(Incident incident);
  // Has the clip that is under way written as far as it has come. Nothing is kept after that.
  void end() { thread_.request_stop(); }
  // Waits for that, for so long at most.
  void await_end(Duration patience) { thread_.await_end(patience); }

 private:
  struct Inbox {
    std::mutex mutex;
    std::condition_variable_any changed;
    std::vector<std::variant<Shot, Incident>> waiting;
    std::size_t bytes = 0;
    std::size_t incidents = 0;
  };

  static void run(Clipper clipper, Inbox& inbox, LooseThread::Tether& tether);

  const std::shared_ptr<Inbox> inbox_ = std::make_shared<Inbox>();
  LooseThread thread_;
};

}  // namespace leash::retention
