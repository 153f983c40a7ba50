// Runs a Clipper on a thread of its own, so that no caller waits for an encoder or the disk.
#pragma once

#include <atomic>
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
  // As in Clipper.
  void record(std::vector<Quota> quotas);
  void set_wanted_from(std::uint64_t number) { inbox_->wanted_from = number; }
  [[nodiscard]] std::vector<wire::Recording> recordings() const;  // As in wire::Telemetry.
  // The incidents that the budget has left without a clip, or without the whole of one.
  [[nodiscard]] std::uint32_t refused() const { return inbox_->refused; }
  // Has the clip that is under way written as far as it has come. Nothing is kept after that.
  void end() { thread_.request_stop(); }
  // Waits for that, for so long at most.
  void await_end(Duration patience) { thread_.await_end(patience); }

 private:
  struct Inbox {
    std::mutex mutex;
    std::condition_variable_any changed;
    std::vector<std::variant<Shot, Incident, std::vector<Quota>>> waiting;
    std::vector<wire::Recording> recordings;
    std::size_t bytes = 0;
    std::size_t incidents = 0;
    std::atomic<std::uint64_t> wanted_from = 0;
    std::atomic<std::uint32_t> refused = 0;
  };

  static void run(Clipper clipper, Inbox& inbox, LooseThread::Tether& tether);

  const std::shared_ptr<Inbox> inbox_ = std::make_shared<Inbox>();
  LooseThread thread_;
};

}  // namespace leash::retention
