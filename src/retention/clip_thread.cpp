#include "retention/clip_thread.h"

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

ClipThread::ClipThread(std::shared_ptr<io::Disk> disk, BootId boot, const ClipSettings& settings,
                       io::Warn warn)
    : thread_("leash-clips", std::move(warn),
              [inbox = inbox_, disk = std::move(disk), boot, settings,
               now = io::system_clock().now()](LooseThread::Tether& tether) {
                run({*disk, boot, settings, now, io::system_clock().wall()}, *inbox, tether);
              }) {}

void ClipThread::add(Shot shot) {
  const std::size_t bytes = shot.bytes();
  const std::lock_guard lock(inbox_->mutex);
  if (inbox_->bytes > kMaxWaitingShotBytes) return;
  inbox_->bytes += bytes;
  inbox_->waiting.emplace_back(std::move(shot));
  inbox_->changed.notify_all();
}

void ClipThread::begin(Incident incident) {
  const std::lock_guard lock(inbox_->mutex);
  if (++inbox_->incidents <= kMaxWaitingIncidents)
    inbox_->waiting.emplace_back(std::move(incident));
  inbox_->changed.notify_all();
}

void ClipThread::record(std::vector<Quota> quotas) {
  const std::lock_guard lock(inbox_->mutex);
  auto& waiting = inbox_->waiting;
  // With a disk that hangs, no shot comes between them, and they must not pile up.
  if (!waiting.empty() && std::holds_alternative<std::vector<Quota>>(waiting.back()))
    waiting.pop_back();
  waiting.emplace_back(std::move(quotas));
  inbox_->changed.notify_all();
}

std::vector<wire::Recording> ClipThread::recordings() const {
  const std::lock_guard lock(inbox_->mutex);
  return inbox_->recordings.empty() ? std::vector<wire::Recording>(1) : inbox_->recordings;
}

void ClipThread::run(Clipper clipper, Inbox& inbox, LooseThread::Tether& tether) {
  const std::stop_token stop = tether.stop();
  const io::Clock& clock = io::system_clock();
  Instant rested = clock.now();
  bool was_refused = false;
  for (bool busy = false, ending = false; busy || !ending;) {
    tether.note_progress();
    clipper.set_wanted_from(inbox.wanted_from);
    std::unique_lock lock(inbox.mutex);
    inbox.recordings = clipper.recordings();
    inbox.changed.wait_for(lock, stop, busy ? rested - clock.now() : kLongestClipRest,
                           [&] { return !inbox.waiting.empty(); });
    // A camera that runs on must not draw the end out.
    auto came = ending ? decltype(inbox.waiting)() : std::exchange(inbox.waiting, {});
    ending = stop.stop_requested();
    inbox.bytes = inbox.incidents = 0;
    lock.unlock();
    for (auto& one : came) {
      if (Shot* shot = std::get_if<Shot>(&one)) {
        clipper.add(std::move(*shot));
      } else if (const Incident* incident = std::get_if<Incident>(&one)) {
        const Result<> begun = clipper.begin(*incident);
        if ((std::exchange(was_refused, !begun) && incident->repeats) || begun) continue;
        ++inbox.refused;
        tether.warn("kept no clip of an incident: " + begun.error().message);
      } else {
        clipper.record(std::get<std::vector<Quota>>(std::move(one)));
      }
    }
    const Instant start = clock.now();
    if (start < rested && !ending) continue;
    const Result<bool> wrote = clipper.write_some(start, clock.wall(), ending);
    if (!wrote) tether.warn("lost a part of a clip: " + wrote.error().message);
    busy = wrote.value_or(false);
    const Duration rest = wrote ? kRestsPerWrite * (clock.now() - start) : kLongestClipRest;
    rested = clock.now() + std::min(rest, kLongestClipRest);
  }
}

}  // namespace leash::retention
