#include "retention/clip_thread.h"

#include <pthread.h>

#include <algorithm>
#include <utility>

#include "io/clock.h"

namespace leash::retention {
namespace {

constexpr std::size_t kMaxWaitingShotBytes = 24'000'000;
constexpr std::size_t kMaxWaitingIncidents = 256;
// After each write it rests for so many times as long, which leaves the card mostly to the log.
constexpr int kRestsPerWrite = 4;
constexpr Duration kLongestClipRest = 1s;

}  // namespace

ClipThread::ClipThread(io::Disk& disk, BootId boot, const ClipSettings& settings, io::Warn warn)
    : warn_(std::move(warn)),
      thread_([this, &disk, boot, settings,
               now = io::system_clock().now()](const std::stop_token& stop) {
        pthread_setname_np(pthread_self(), "leash-clips");
        run({disk, boot, settings, now, io::system_clock().wall()}, stop);
        const std::lock_guard lock(mutex_);
        ended_ = true;
        changed_.notify_all();
      }) {}

void ClipThread::add(Shot shot) {
  const std::size_t bytes = shot.bytes();
  const std::lock_guard lock(mutex_);
  if (waiting_bytes_ > kMaxWaitingShotBytes) return;
  waiting_bytes_ += bytes;
  waiting_.emplace_back(std::move(shot));
  changed_.notify_all();
}

void ClipThread::begin(Incident incident) {
  const std::lock_guard lock(mutex_);
  if (++waiting_incidents_ <= kMaxWaitingIncidents) waiting_.emplace_back(std::move(incident));
  changed_.notify_all();
}

void ClipThread::await_end(Duration patience) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, patience, [this] { return ended_; });
}

void ClipThread::run(Clipper clipper, const std::stop_token& stop) {
  const io::Clock& clock = io::system_clock();
  Instant rested = clock.now();
  for (bool busy = false, ending = false; busy || !ending;) {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, stop, busy ? rested - clock.now() : kLongestClipRest,
                      [this] { return !waiting_.empty(); });
    // A camera that runs on must not draw the end out.
    auto came = ending ? decltype(waiting_)() : std::exchange(waiting_, {});
    ending = stop.stop_requested();
    waiting_bytes_ = waiting_incidents_ = 0;
    lock.unlock();
    for (auto& one : came) {
      if (Shot* shot = std::get_if<Shot>(&one)) {
        clipper.add(std::move(*shot));
      } else if (const Result<> begun = clipper.begin(std::get<Incident>(one)); !begun) {
        warn_("kept no clip of an incident: " + begun.error().message);
      }
    }
    const Instant start = clock.now();
    if (start < rested && !ending) continue;
    const Result<bool> wrote = clipper.write_some(start, clock.wall(), ending);
    if (!wrote) warn_("lost a part of a clip: " + wrote.error().message);
    busy = wrote.value_or(false);
    const Duration rest = wrote ? kRestsPerWrite * (clock.now() - start) : kLongestClipRest;
    rested = clock.now() + std::min(rest, kLongestClipRest);
  }
}

}  // namespace leash::retention
