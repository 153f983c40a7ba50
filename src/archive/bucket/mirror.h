// Keeps the archive's folder and its bucket alike: the bucket gets every file, and a folder that
// has lost its files gets them back.
#pragma once

#include <atomic>
#include <boost/asio/thread_pool.hpp>
#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <span>
#include <thread>

#include "archive/bucket/shelf.h"
#include "archive/intake.h"
#include "io/clock.h"

namespace leash::archive {

// Any thread may call it. It works on threads of its own, which also call `warn`.
class Mirror {
 public:
  // So many callers at most wait for the bucket. Others' files follow in the background.
  static constexpr int kCallers = 64;
  static constexpr int kSweepers = 8;

  // `root` is the archive's folder, as from make_disk(), and `path` is where that is.
  Mirror(Bucket& bucket, io::Disk& root, std::filesystem::path path, BucketLimits limits,
         io::Warn warn);
  ~Mirror();

  // One conversation with a robot.
  struct Visit {
    std::string folder;  // Within the archive's, and with a slash at its end.
    Duration waited{};
    Instant forgiven = Instant::min();  // When that wait no longer counts.
  };
  using Take = std::function<Result<Reply::Kind>(Confirmed& confirmed)>;
  // Gets back from the bucket what `request` is about, calls `take`, and then sees that the bucket
  // has what that confirmed. Blocks.
  Result<Reply::Kind> serve(Visit& visit, const Request& request, const Take& take);
  // Has the whole folder compared with the bucket's.
  void sweep_soon(const std::string& folder);
  // Whether the bucket has been failing, for that folder or for all.
  [[nodiscard]] bool fails(const std::string& folder);

 private:
  struct Folder {
    std::string name;
    std::mutex writing;  // Held while its files on the disk change.
    std::mutex listing;  // Held while its manifest in the bucket changes.
    std::atomic<bool> was_restored = false;
    // `mutex_` guards the rest.
    Instant due = Instant::min();  // Its next sweep.
    bool is_queued = false;
    // The first and last time that something failed which no sweep has made good.
    Instant failing_since = Instant::max();
    Instant failed = Instant::min();
    // The open segment, or empty if that may be any. It is left out until it has rested.
    std::string growing;
    Instant rested;
    bool awaits_rest = false;
  };

  Folder& folder_of(const std::string& name);
  bool await(Visit& visit, Folder& folder, std::function<Result<>()> job);
  void note_part(Folder& folder, const log::Segment& segment);
  void note_failure(Folder& folder, const std::string& why);
  // With `mutex_` held.
  void schedule(Folder& folder, Instant when);
  void watch(const std::stop_token& stop);
  void take_turn(Folder& folder);
  Result<> sweep(Folder& folder);

  Result<> keep(Folder& folder, const Confirmed& file);
  Result<> send_lacking(Folder& folder, const Listing& there);

  Result<std::vector<io::FileInfo>> find_lost(Folder& folder, const Listing& there);
  Result<> begin_restore(Folder& folder, io::Disk& disk, std::span<const io::FileInfo> lost);
  static Result<> end_restore(Folder& folder, io::Disk& disk, bool has_log);
  Result<> restore(Folder& folder, const io::FileInfo& file);
  Result<std::unique_ptr<io::Disk>> make(const Folder& folder);
  Result<> mark_unknown(const Folder& folder);
  [[nodiscard]] std::string coming_back(const Folder& folder) const;
  [[nodiscard]] bool has_room() const;
  [[nodiscard]] bool has(const Folder& folder, const std::string& file) const;

  Bucket& bucket_;
  io::Disk& root_;
  const std::filesystem::path path_;
  const BucketLimits limits_;
  const io::Warn warn_;
  const io::Clock& clock_ = io::system_clock();
  std::mutex mutex_;
  std::map<std::string, Folder> folders_;         // None is ever removed.
  std::atomic<Instant> answered_ = clock_.now();  // When the bucket last did, and in good time.
  std::atomic<int> callers_ = 0;
  boost::asio::thread_pool for_callers_{kCallers};
  boost::asio::thread_pool sweepers_{kSweepers};
  std::jthread watcher_;
};

// An empty file. A folder that lacks it is new to the bucket, or has been wiped. Only a restore
// makes it, so whatever robots send in the meantime hides no loss.
inline constexpr const char* kRestoredName = "bucket.restored";

}  // namespace leash::archive
