// Memory and threads that a fork of the program does not hold up.
//
// fork() write-protects every private page, and a thread that then writes to one waits until the
// fork has ended: 65 ms with a heap of 1 GB. These pages are left alone. The child finds them
// zeroed, so it must not use what they held.
#pragma once

#include <pthread.h>

#include <cstddef>
#include <functional>
#include <stop_token>

namespace leash::host {

// Derive from it, and make the object with `new`.
struct Unforked {
  static void* operator new(std::size_t bytes);  // NOLINT(misc-new-delete-overloads,cert-dcl54-cpp)
  static void operator delete(void* start, std::size_t bytes);
};

// As std::jthread, on a stack of such memory. It must not fork.
class UnforkedThread {
 public:
  explicit UnforkedThread(std::function<void(const std::stop_token&)> work);
  UnforkedThread(const UnforkedThread&) = delete;
  UnforkedThread& operator=(const UnforkedThread&) = delete;
  ~UnforkedThread();

  [[nodiscard]] pthread_t native_handle() const { return thread_; }

 private:
  const std::function<void(const std::stop_token&)> work_;
  std::stop_source stop_;
  void* stack_;
  pthread_t thread_{};
};

}  // namespace leash::host
