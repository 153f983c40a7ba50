// Publishes the tick thread's commands from a thread of its own, since DDS locks and allocates.
#pragma once

#include <semaphore.h>

#include <atomic>
#include <boost/lockfree/spsc_queue.hpp>
#include <functional>
#include <thread>

#include "guard/signals.h"
#include "io/clock.h"

namespace leash::ros {

class CommandPublisher {
 public:
  // Returns false if the command did not leave.
  using Write = std::function<bool(const guard::Command&)>;

  CommandPublisher(const io::Clock& clock, Write write);
  ~CommandPublisher();

  // Writes what is waiting, and nothing after it.
  void finish();

  // These two are for the tick thread, and are as in host::MotorBase.
  void send(const guard::Command& command);
  [[nodiscard]] Instant left_at() const;

 private:
  void run(const std::stop_token& stop);

  const io::Clock& clock_;
  Write write_;
  guard::Command last_;
  boost::lockfree::spsc_queue<guard::Command, boost::lockfree::capacity<4>> waiting_;
  sem_t wake_{};
  std::atomic<std::int64_t> written_ = -1;  // The last command's place among all.
  std::atomic<Instant> written_at_;
  std::jthread thread_;
};

}  // namespace leash::ros
