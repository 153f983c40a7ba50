#include "host/outlet.h"

#include <utility>

#include "host/patience.h"
#include "host/signals_blocked.h"
#include "io/thread.h"

namespace leash::host {

Outlet::Outlet(std::function<void(std::uint64_t)> on_loss, const char* thread_name)
    : on_loss_(std::move(on_loss)) {
  const SignalsBlocked blocked;
  thread_ = std::jthread([this, thread_name](const std::stop_token& stop) {
    io::begin_thread(thread_name);
    run(stop);
  });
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
  const auto idle = [this] { return waiting_.empty() && !calling_; };
  wait_patiently(limit, [&](Duration time) { return changed_.wait_for(lock, time, idle); });
}

bool Outlet::drain_while_moving(Duration patience) {
  if (std::this_thread::get_id() == thread_.get_id()) return false;
  std::unique_lock lock(mutex_);
  while (!waiting_.empty() || calling_) {
    const auto moved = [this, before = calls_ended_] { return calls_ended_ != before; };
    const auto wait = [&](Duration time) { return changed_.wait_for(lock, time, moved); };
    if (!wait_patiently(patience, wait)) return false;
  }
  return true;
}

void Outlet::abandon() {
  const std::lock_guard lock(mutex_);
  abandoned_ = true;
}

void Outlet::run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [this] { return !waiting_.empty() && !abandoned_; })) {
    const Entry entry = std::move(waiting_.front());
    waiting_.pop_front();
    calling_ = true;
    lock.unlock();
    entry.call();
    if (entry.dropped_after > 0 && on_loss_) on_loss_(entry.dropped_after);
    lock.lock();
    calling_ = false;
    ++calls_ended_;
    changed_.notify_all();
  }
}

}  // namespace leash::host
