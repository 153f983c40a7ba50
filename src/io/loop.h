// One thread's event loop, and what can wake it.
#pragma once

#include <functional>
#include <memory>

#include "io/clock.h"

namespace boost::asio {
class io_context;
}

namespace leash::io {

// post() and stop() may be called from any thread. All else in this file belongs to the thread
// that calls run(), or to the owner while run() is not running.
class Loop {
 public:
  // With a `host`, which must outlive it, it is that loop on another clock.
  explicit Loop(const Clock& clock = system_clock(), Loop* host = nullptr);
  ~Loop();

  // Runs callbacks until stop(), even one that came first. It may then be called again.
  void run();
  void stop();
  void post(std::function<void()> task);

  // Calls `handler` on the loop each time that the process gets `signal`.
  void on_signal(int signal, std::function<void()> handler);

  // Once the present callback has returned, nothing wakes the loop until then.
  void rest_until(Instant time);

  // The share of the time since the last call in which the loop was not asleep for want of work.
  // Waiting for a CPU in the middle of its work counts as busy.
  double take_busy_share();

  [[nodiscard]] const Clock& clock() const { return clock_; }
  [[nodiscard]] boost::asio::io_context& context();

 private:
  friend class Timer;
  friend class Watch;
  struct State;

  void work(const std::function<void()>& callback);

  const Clock& clock_;
  std::unique_ptr<State> state_;
};

// Calls back once for each set(), never before that time on the loop's clock. It may be set,
// cancelled or destroyed in its own callback, and must not outlive its loop.
class Timer {
 public:
  Timer(Loop& loop, std::function<void()> callback);
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer();

  // Replaces the last time. Moving it a little later costs no system call. Instant::max() means
  // never.
  void set(Instant time);
  void cancel() { set(Instant::max()); }

 private:
  struct State;
  std::shared_ptr<State> state_;
};

// Calls back for as long as `fd` is readable or closed at its far end, letting other work run in
// between. The caller still owns `fd`, and closes it only after destroying the watch, which it may
// do in the callback. `fd` is made non-blocking.
class Watch {
 public:
  Watch(Loop& loop, int fd, std::function<void()> callback);
  Watch(const Watch&) = delete;
  Watch& operator=(const Watch&) = delete;
  ~Watch();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace leash::io
