#include "host/robot/log_thread.h"

#include <pthread.h>

#include <utility>

namespace leash::host {

LogThread::LogThread(io::Loop& loop, io::Disk& disk, std::function<void(const Outcome&)> done)
    : loop_(loop),
      disk_(disk),
      done_(std::move(done)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void LogThread::append(log::Batch batch) {
  {
    const std::lock_guard lock(mutex_);
    batch_ = std::move(batch);
  }
  wake_.notify_one();
}

void LogThread::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "leash-log");
  LogLoop log(disk_);
  while (std::optional<log::Batch> batch = wait_for_batch(stop)) {
    log.append(*std::move(batch),
               [this](const Outcome& outcome) { loop_.post([this, outcome] { done_(outcome); }); });
  }
}

std::optional<log::Batch> LogThread::wait_for_batch(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  wake_.wait(lock, stop, [this] { return batch_.has_value(); });
  return std::exchange(batch_, std::nullopt);
}

}  // namespace leash::host
