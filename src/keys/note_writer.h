// Raises a HighWaterMark on another thread, so that a slow disk holds up no node.
#pragma once

#include <atomic>
#include <future>
#include <mutex>
#include <optional>
#include <utility>

#include "io/warnings.h"
#include "keys/high_water_mark.h"
#include "keys/keep_trying.h"

namespace leash::io {

// One thread uses it. Its destructor waits for the last write.
template <typename Mark>
class NoteWriter {
 public:
  // `warn` is called on the other thread.
  NoteWriter(std::filesystem::path file, Warn warn)
      : note_(std::move(file)), warn_(std::move(warn)) {}

  void raise(const Mark& mark) {
    {
      const std::lock_guard guard(mutex_);
      waiting_ = waiting_ ? waiting_->raised_to(mark) : mark;
      if (std::exchange(is_writing_, true)) return;
    }
    writer_ = std::async(std::launch::async | std::launch::deferred, [this] {
      while (const std::optional<Mark> next = take_waiting()) {
        retry_ = {};
        const Result<> saved = write(*next);
        if (saved) continue;
        warn_(with_state_folder_advice(saved.error()).message);
        retry_ = keep_trying([this, next] { return write(*next); });
      }
    });
    if (writer_.wait_for(0s) == std::future_status::deferred) writer_.wait();  // No thread started.
  }

  // The last mark that it was given is on disk.
  [[nodiscard]] bool is_saved() const {
    const std::lock_guard guard(mutex_);
    return !is_writing_ && !has_failed_;
  }

 private:
  Result<> write(const Mark& mark) {
    Result<> saved = note_.raise(mark);
    has_failed_ = !saved;
    return saved;
  }

  std::optional<Mark> take_waiting() {
    const std::lock_guard guard(mutex_);
    is_writing_ = waiting_.has_value();
    return std::exchange(waiting_, std::nullopt);
  }

  const HighWaterMark<Mark> note_;
  const Warn warn_;
  mutable std::mutex mutex_;
  std::optional<Mark> waiting_;
  bool is_writing_ = false;
  std::atomic<bool> has_failed_ = false;
  std::jthread retry_;
  std::future<void> writer_;  // Last, so that it ends first.
};

}  // namespace leash::io
