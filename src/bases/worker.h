// A thread that the 50 Hz thread can set going with no lock and no wait.
#pragma once

#include <pthread.h>
#include <semaphore.h>

#include <atomic>
#include <functional>
#include <optional>
#include <utility>

#include "host/signals_blocked.h"
#include "host/unforked.h"

namespace leash::bases {

class Worker {
 public:
  // `job` runs once for each wake().
  Worker(const char* name, std::function<void()> job) {
    sem_init(&woken_, 0, 0);
    const host::SignalsBlocked blocked;
    thread_.emplace([this, name, job = std::move(job)](const std::stop_token& /*unused*/) {
      pthread_setname_np(pthread_self(), name);
      while (true) {
        if (sem_wait(&woken_) != 0) continue;
        if (jobs_ == 0) return;  // That was the destructor.
        job();
        --jobs_;
      }
    });
  }
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;
  // Waits for the jobs that are under way.
  ~Worker() {
    sem_post(&woken_);
    thread_.reset();
    sem_destroy(&woken_);
  }

  void wake() noexcept {
    ++jobs_;
    sem_post(&woken_);
  }
  [[nodiscard]] pthread_t handle() { return thread_->native_handle(); }

 private:
  sem_t woken_{};
  std::atomic<int> jobs_ = 0;
  std::optional<host::UnforkedThread> thread_;
};

}  // namespace leash::bases
