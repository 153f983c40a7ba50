#include "retention/loose_thread.h"

#include <fmt/core.h>

#include <utility>

#include "io/thread.h"

namespace leash::retention {

void LooseThread::Tether::warn(const std::string& sentence) {
  const std::lock_guard lock(mutex_);
  if (warn_) warn_(sentence);
}

LooseThread::LooseThread(const char* name, io::Warn warn, std::function<void(Tether&)> work) {
  tether_->warn_ = std::move(warn);
  thread_ = std::thread([name, tether = tether_, work = std::move(work)] {
    io::begin_thread(name);
    work(*tether);
    tether->ended_.set_value();
  });
}

LooseThread::~LooseThread() {
  // The waits are counted, and not the time, since a pause of the process stops the work too.
  constexpr Duration kOneWait = 100ms;
  constexpr Duration kLongestStep = 10s;
  request_stop();
  std::uint64_t seen = 0;
  for (Duration stuck{}; stuck < kLongestStep; stuck += kOneWait) {
    if (await_end(kOneWait)) {
      thread_.join();
      return;
    }
    const std::uint64_t steps = tether_->steps_;
    if (std::exchange(seen, steps) != steps) stuck = {};
  }
  tether_->warn(fmt::format("the last pictures are lost: a write to the log's disk has lasted {} s",
                            kLongestStep / 1s));
  const std::lock_guard lock(tether_->mutex_);
  tether_->warn_ = nullptr;
  thread_.detach();
}

}  // namespace leash::retention
