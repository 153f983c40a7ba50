#include "archive/bucket/fetch.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <mutex>
#include <set>

#include "archive/bucket/shelf.h"
#include "base/try.h"
#include "io/disk/posix_disk.h"
#include "log/images/clips.h"

namespace leash::archive {
namespace {

constexpr int kFetchedAtOnce = 8;

// Lets the log's readers look at the start of a segment that has not been fetched.
class BucketDisk final : public io::Disk {
 public:
  BucketDisk(Bucket& bucket, const BucketLog& log) : bucket_(bucket), log_(log) {}

  Result<std::unique_ptr<io::File>> create(const std::string& /*name*/) override { return no(); }
  Result<> rename(const std::string& /*from*/, const std::string& /*to*/) override { return no(); }
  Result<> remove(const std::string& /*name*/) override { return no(); }
  Result<std::uint64_t> free_bytes() override { return no(); }
  Result<std::vector<io::FileInfo>> list() override {
    return outcome.map([&] { return log_.files; });
  }
  Result<std::string> read(const std::string& name, std::uint64_t offset,
                           std::size_t bytes) override {
    const std::uint64_t end = std::min(offset + bytes, TRY(size_of(name)).value_or(0));
    if (offset >= end) return "";
    return bucket_.read(log_.folder + name, offset, end - offset).map_error([&](const Error& why) {
      outcome = tl::unexpected(why);
      return why;
    });
  }

  Result<> outcome;  // The readers take a failure for damage, and go on.

 private:
  static tl::unexpected<Error> no() { return fail("the bucket is only read"); }

  Bucket& bucket_;
  const BucketLog& log_;
};

// Of one boot's segments. A clock that has not been set yet counts as earlier than all.
std::span<const log::Segment> within(io::Disk& disk, std::span<const log::Segment> boot,
                                     const log::Manifest& manifest, log::Window window) {
  const log::Manifest::Entry* entry = manifest.find(boot.front().boot);
  const auto opens = [&](const log::Segment& segment) {
    const log::Opening opening = log::read_opening(disk, segment);
    return log::set_time(opening.tick.value_or(0), opening.tick_zero).value_or(WallTime());
  };
  // A plan can start after the last record.
  const auto is_early = [&](WallTime ends) { return ends + 1min < window.from; };
  const bool is_listed = entry != nullptr && entry->last == boot.back().number && !entry->found;
  if (is_listed && is_early(WallTime(entry->unix_ms * 1ms))) return {};
  const auto ends_late = [&](const log::Manifest::Entry& one) {
    return WallTime(one.unix_ms * 1ms) > window.to;
  };
  const bool follows =
      is_listed && entry != manifest.entries().data() && entry[-1].last + 1 == boot.front().number;
  if (follows && ends_late(entry[-1]) && ends_late(*entry)) return {};
  if (opens(boot.front()) > window.to && opens(boot.back()) > window.to) return {};
  const auto first_after = [&](WallTime time) {
    return std::ranges::partition_point(boot, [&](const auto& one) { return opens(one) <= time; });
  };
  auto first = first_after(window.from);
  if (first == boot.end() && is_early(read_ending(disk, boot.back()).time().value_or(WallTime())))
    return {};
  // The one before has the plan that was driving, and the one after shows that they are whole.
  first -= std::min<std::ptrdiff_t>(first - boot.begin(), 2);
  const auto last = std::max(first, first_after(window.to));
  return {first, last == boot.end() ? last : last + 1};
}

}  // namespace

Result<> find_logs(Bucket& bucket, const std::string& folder,
                   const std::function<void(const BucketLog&)>& on_log) {
  std::mutex mutex;
  Result<> outcome;
  int failures = 0;
  boost::asio::thread_pool threads(kFetchedAtOnce);
  const std::function<void(const std::string&)> visit = [&](const std::string& here) {
    Result<Listing> listing = Shelf(bucket, here).list();
    if (!listing) {
      const std::lock_guard lock(mutex);
      outcome = tl::unexpected(listing.error());
      if (++failures == kFetchedAtOnce) threads.stop();
      return;
    }
    std::ranges::sort(listing->files, {}, &io::FileInfo::name);
    if (!listing->files.empty() && !here.empty()) on_log({here, std::move(listing->files)});
    if (std::ranges::count(here, '/') >= kFolderDepth) return;
    for (const std::string& name : listing->folders)
      post(threads, [&visit, inner = here + name + "/"] { visit(inner); });
  };
  visit(folder);
  threads.join();
  return outcome;
}

Result<std::vector<io::FileInfo>> fetch_log(Bucket& bucket, const BucketLog& log,
                                            log::Window window, const std::filesystem::path& to) {
  Shelf shelf(bucket, log.folder);
  const log::Manifest whole = TRY(shelf.manifest());
  BucketDisk remote(bucket, log);
  std::map<BootId, std::vector<log::Segment>> boots;
  for (const log::Segment& file : TRY(log::list_segments(remote))) {
    std::vector<log::Segment>& boot = boots[file.boot];
    if (boot.empty() || !boot.back().is(file)) {
      boot.push_back(file);
    } else {
      boot.back().copies.push_back({file.name, file.bytes});
    }
  }
  std::map<BootId, std::span<const log::Segment>> chosen;
  std::set<std::uint64_t> numbers;
  for (const auto& [id, boot] : boots) {
    chosen[id] = window.is_all() ? boot : within(remote, boot, whole, window);
    for (const log::Segment& one : chosen[id]) numbers.insert(one.number);
  }
  std::vector<io::FileInfo> files;
  for (const auto& [id, boot] : boots) {
    // Only its numbers can place a boot whose clock was never set.
    const bool is_between = !numbers.empty() && *numbers.begin() < boot.front().number &&
                            boot.back().number < *numbers.rbegin();
    if (is_between && !numbers.contains(boot.front().number)) chosen[id] = boot;
    for (const log::Segment& one : chosen[id]) std::ranges::copy(one.files(), back_inserter(files));
  }
  for (const log::ClipFile& clip : TRY(log::list_clips(remote))) {
    if (clip.may_overlap(window.from, window.to)) files.push_back({clip.name, clip.bytes});
  }
  TRY(remote.outcome);
  if (files.empty()) return files;

  const std::unique_ptr<io::Disk> disk = TRY(io::make_disk(to));
  TRY(store(*disk, log::kRestoringName, ""));
  std::mutex writing;
  Result<> outcome;
  int failures = 0;
  boost::asio::thread_pool threads(kFetchedAtOnce);
  for (const io::FileInfo& file : files) {
    post(threads, [&] {
      const Result<std::string> bytes = shelf.fetch(file);
      const std::lock_guard lock(writing);
      const Result<> stored =
          bytes.and_then([&](auto& all) { return store(*disk, file.name, all); });
      if (!stored) outcome = stored;
      // One bad object costs the others nothing, and a dead store is not asked for each.
      if (!stored && ++failures == kFetchedAtOnce) threads.stop();
    });
  }
  threads.join();
  TRY(outcome);
  TRY(shelf.fetch_site(*disk));
  if (shelf.has_damaged_manifest())
    return fail("its files are here, but the bucket's manifest is damaged, so some may be missing");

  // It lists what should be here, so that `verify` misses what the bucket has lost.
  log::Manifest manifest;
  for (const log::Manifest::Entry& entry : whole.entries()) {
    const std::span<const log::Segment> part = chosen[entry.boot];
    const WallTime ends(entry.unix_ms * 1ms);
    if (part.empty() ? window.overlaps({ends, ends}) : part.back().is(boots[entry.boot].back())) {
      manifest.add(entry);
    } else if (!part.empty()) {
      manifest.add(*disk, part.back(), false);
    }
  }
  if (!manifest.entries().empty()) TRY(manifest.write(*disk));
  return disk->remove(log::kRestoringName).map([&] { return files; });
}

}  // namespace leash::archive
