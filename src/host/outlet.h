// Makes calls that may block, such as writes to a full pipe, so that their caller never does.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "base/time.h"

namespace leash::host {

// Any thread may use it. Calls are made in order, on a thread of its own that takes no signals.
// The destructor waits for those that are left.
class Outlet {
 public:
  using Call = std::function<void()>;
  static constexpr std::size_t kMaxWaiting = 1000;

  // `on_loss` is called in place of the calls that were dropped, with their number.
  explicit Outlet(std::function<void(std::uint64_t)> on_loss = {},
                  const char* thread_name = "leash-outlet");

  // Dropped if kMaxWaiting calls are waiting.
  void offer(Call call);
  // Never dropped, so the caller must bound these.
  void insist(Call call);
  // Returns once no call is left, or after `limit`.
  void drain(Duration limit);
  // True once no call is left. False if none has ended for `patience`, or if one of the calls
  // is asking, as by an exit there.
  bool drain_while_moving(Duration patience);
  // No further call begins.
  void abandon();

 private:
  struct Entry {
    Call call;
    std::uint64_t dropped_after = 0;
  };

  void run(const std::stop_token& stop);

  std::function<void(std::uint64_t)> on_loss_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<Entry> waiting_;
  bool calling_ = false;
  bool abandoned_ = false;
  std::uint64_t calls_ended_ = 0;
  std::jthread thread_;
};

}  // namespace leash::host
