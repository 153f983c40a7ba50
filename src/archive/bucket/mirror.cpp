// When the bucket is called, and who waits for it. sweep.cpp has what is done there.
#include "archive/bucket/mirror.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/use_future.hpp>
#include <condition_variable>
#include <future>

#include "base/try.h"

namespace leash::archive {
namespace {

// It finds what was put on the disk by hand, or lost by the bucket.
constexpr Duration kSweepEvery = 24h;
// A robot of 0.5.0 sends its whole backlog in one call.
constexpr Duration kPatienceRenewed = 20s;

}  // namespace

Mirror::Mirror(Bucket& bucket, io::Disk& root, std::filesystem::path path, BucketLimits limits,
               io::Warn warn)
    : bucket_(bucket),
      root_(root),
      path_(std::move(path)),
      limits_(limits),
      warn_(std::move(warn)) {
  folder_of("");
  watcher_ = std::jthread(std::bind_front(&Mirror::watch, this));
}

Mirror::~Mirror() {
  bucket_.close();
  watcher_ = {};
  sweepers_.stop();
  sweepers_.join();
  for_callers_.join();
}

Result<Reply::Kind> Mirror::serve(Visit& visit, const Request& request, const Take& take) {
  Folder& folder = folder_of(visit.folder);
  const io::FileInfo file{request.offer().name(), request.offer().bytes()};
  bool is_known = !request.has_offer() || has(folder, kRestoredName);
  if (!is_known && coming_back(folder).empty()) {
    is_known = await(visit, folder, [this, &folder]() -> Result<> {
      return find_lost(folder, TRY(Shelf(bucket_, folder.name).list())).map([](const auto&) {});
    });
  }
  if (!request.offer().sha256().empty() && !has(folder, file.name) &&
      is_coming_back(coming_back(folder), file))
    await(visit, folder, [this, &folder, file] { return restore(folder, file); });

  std::unique_lock writing(folder.writing);
  if (!is_known && !only_asks(request) && !has(folder, log::kManifestName) &&
      !has(folder, log::kRestoringName)) {
    TRY(mark_unknown(folder));
    sweep_soon(folder.name);
  }
  Confirmed confirmed;
  const Reply::Kind kind = TRY(take(confirmed));
  writing.unlock();

  if (const auto segment = log::parse_segment(file); segment && kind == Reply::APPENDED)
    note_part(folder, *segment);
  if (kind != Reply::CONFIRMED) return kind;
  return await(visit, folder, [this, &folder, confirmed] { return keep(folder, confirmed); })
             ? Reply::CONFIRMED
             : Reply::NOT_IN_BUCKET;
}

void Mirror::sweep_soon(const std::string& folder) {
  Folder& found = folder_of(folder);
  const std::lock_guard lock(mutex_);
  schedule(found, clock_.now());
}

bool Mirror::fails(const std::string& folder) {
  const Folder& found = folder_of(folder);
  const std::lock_guard lock(mutex_);
  return std::min(found.failing_since, answered_.load()) < clock_.now() - limits_.alarm;
}

Mirror::Folder& Mirror::folder_of(const std::string& name) {
  const std::lock_guard lock(mutex_);
  const auto [entry, is_new] = folders_.try_emplace(name);
  if (is_new) {
    entry->second.name = name;
    entry->second.rested = clock_.now() + limits_.open_rest;
  }
  return entry->second;
}

// True if the job was done in time. Otherwise it is left to a sweep.
bool Mirror::await(Visit& visit, Folder& folder, std::function<Result<>()> job) {
  const Instant began = clock_.now();
  if (began > visit.forgiven) {
    visit.waited = {};
    visit.forgiven = began + kPatienceRenewed;
  }
  std::string why;
  if (callers_ < kCallers && began < answered_.load() + limits_.alarm) {
    ++callers_;
    std::future<Result<>> done =
        post(for_callers_, boost::asio::use_future([this, job = std::move(job)] {
               Result<> outcome = job();
               --callers_;
               return outcome;
             }));
    const bool is_in_time =
        done.wait_for(limits_.patience - visit.waited) == std::future_status::ready;
    visit.waited += clock_.now() - began;
    const Result<> outcome = is_in_time ? done.get() : fail("it is slow");
    if (outcome) return true;
    why = outcome.error().message;
  }
  note_failure(folder, why);
  return false;
}

void Mirror::note_part(Folder& folder, const log::Segment& segment) {
  const std::string open = log::segment_name(segment.number, segment.boot, log::kOpenVariant);
  std::unique_lock lock(mutex_);
  folder.rested = clock_.now() + limits_.open_rest;
  folder.awaits_rest = true;
  const std::string before = std::exchange(folder.growing, open);
  lock.unlock();
  // As after a robot's disk has died.
  if (before != open && !before.empty() && has(folder, before)) sweep_soon(folder.name);
}

void Mirror::note_failure(Folder& folder, const std::string& why) {
  if (!why.empty()) warn_(fmt::format("the bucket, for /{}: {}", folder.name, why));
  const std::lock_guard lock(mutex_);
  folder.failed = clock_.now();
  folder.failing_since = std::min(folder.failing_since, folder.failed);
  folder.due = std::min(folder.due, folder.failed + limits_.round);
}

void Mirror::schedule(Folder& folder, Instant when) {
  folder.due = std::min(folder.due, when);
  if (folder.due <= clock_.now() && !std::exchange(folder.is_queued, true))
    post(sweepers_, [this, &folder] { take_turn(folder); });
}

void Mirror::watch(const std::stop_token& stop) {
  std::condition_variable_any never;
  for (bool was_well = true, was_down = false; !stop.stop_requested();) {
    const Instant asked = clock_.now();
    const Result<Listing> answer = bucket_.list(".none/");
    if (stop.stop_requested()) return;
    const bool is_well = answer && clock_.now() < asked + limits_.patience / 2;
    if (is_well) answered_ = clock_.now();
    if (!is_well) {
      warn_(fmt::format("the bucket at {} fails, so robots delete nothing: {}", bucket_.url(),
                        answer ? "it is slow" : answer.error().message));
    }
    if (!std::exchange(was_well, is_well) && is_well) warn_("the bucket answers again");
    // It may have come back in an earlier state.
    const bool is_back = std::exchange(was_down, !answer) && answer;

    std::unique_lock lock(mutex_);
    for (auto& [name, folder] : folders_) {
      if (!answer) break;
      lock.unlock();
      const bool is_wiped = folder.was_restored && !has(folder, kRestoredName);
      lock.lock();
      const bool has_rested =
          folder.rested <= clock_.now() && std::exchange(folder.awaits_rest, false);
      schedule(folder, is_back || is_wiped || has_rested ? asked : Instant::max());
    }
    never.wait_for(lock, stop, limits_.round, [] { return false; });
  }
}

void Mirror::take_turn(Folder& folder) {
  const Instant began = clock_.now();
  std::unique_lock lock(mutex_);
  folder.due = began + kSweepEvery;
  lock.unlock();
  const Result<> swept = sweep(folder);
  if (!swept) note_failure(folder, swept.error().message);
  lock.lock();
  if (swept) folder.failing_since = folder.failed < began ? Instant::max() : began;
  folder.is_queued = false;
  if (swept) schedule(folder, Instant::max());
}

}  // namespace leash::archive
