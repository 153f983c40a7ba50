#include "host/outlet.h"

#include <pthread.h>

#include <utility>

#include "host/signals_blocked.h"

namespace leash::host {

Outlet::Outlet(std::function<void(std::uint64_t)> on_loss, const char* thread_name)
    : on_loss_(std::move(on_loss)) {
  const SignalsBlocked blocked;
  thread_ = std::thread([this] { run(); });
  pthread_setname_np(thread_.native_handle(), thread_name);
}

Outlet::~Outlet() {
  {
    const std::lock_guard lock(mutex_);
    closing_ = true;
  }
  changed_.notify_all();
  thread_.join();
}

void Outlet::offer(Call call) {
  const std::lock_guard lock(mutex_);
  if (waiting_.size() < kMaxWaiting) {
    waiting_.push_back({std::move(call)});
    changed_.notify_all();
  } else {
    ++waiting_.back().dropped_after;
  }
}

void Outlet::insist(Call call) {
  const std::lock_guard lock(mutex_);
  waiting_.push_back({std::move(call)});
  changed_.notify_all();
}

void Outlet::drain(Duration limit) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, limit, [this] { return waiting_.empty() && !calling_; });
}

void Outlet::run() {
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [this] { return closing_ || !waiting_.empty(); });
    if (waiting_.empty()) return;
    const Entry entry = std::move(waiting_.front());
    waiting_.pop_front();
    calling_ = true;
    lock.unlock();
    entry.call();
    if (entry.dropped_after > 0 && on_loss_) on_loss_(entry.dropped_after);
    lock.lock();
    calling_ = false;
    changed_.notify_all();
  }
}

}  // namespace leash::host
