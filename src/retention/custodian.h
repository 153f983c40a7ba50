// All that a robot does with its log besides writing it: images, clips, the archive, and deleting.
#pragma once

#include <atomic>
#include <cmath>
#include <condition_variable>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "config/document.h"
#include "io/clock.h"
#include "io/disk/disk.h"
#include "io/warnings.h"
#include "keys/keys.h"
#include "log/record.pb.h"
#include "retention/clip_sender.h"
#include "retention/clip_thread.h"

namespace leash::retention {

struct CustodySettings {
  // "host:port", or empty for none. With one, records outlast the robot's disk, and a robot writes
  // 25 to 350 MB a day. It is off by default because it needs a server. Name one if records must be
  // kept for longer than the disk or the robot lasts (journal/archive.md).
  std::string archive;
  std::vector<std::string> interfaces;  // As in RobotConfig.
  double bytes_per_s = 64'000;
  std::chrono::days keep{};
  std::uint64_t image_bytes = 64'000'000;  // 0: keep no images.
  // The ring leaves images out to keep within this. Otherwise 24 kB frames would wear the card by
  // up to 33 GB a day (journal/bugs/card-wear-understated.md).
  double image_bytes_a_day = 1.5e9;
  // What a run may write before that budget counts, so that a trial keeps every image. A budget
  // that the operator states has no such grace.
  std::uint64_t free_image_bytes = 64'000'000;
  // Between calls, give or take half. So even with one that fails, the archive is a minute behind.
  Duration period = 20s;
  Duration last_call_within = 10s;
  ClipSettings clips;
};

// From the config's [log] table, which must name an archive, the days to keep, or both.
CustodySettings read_custody_settings(config::Table log);
std::string describe(const CustodySettings& settings);

// As io::make_disk(), and it closes old records and images to other users. With an archive it
// refuses another robot's log, whose last drive would otherwise never reach its own folder there.
Result<std::unique_ptr<io::Disk>> take_log_folder(const std::filesystem::path& folder,
                                                  const io::NodeKey& key,
                                                  const CustodySettings& settings);

// It works on threads of its own, which also call `warn`. Only finish() waits for a disk or the
// network.
class Custodian {
 public:
  Custodian(std::shared_ptr<io::Disk> disk, BootId boot, CustodySettings settings, io::NodeKey key,
            io::Warn warn);
  ~Custodian() { finish(); }

  // For when the log has ended. The archive then has `last_call_within` to take the rest, in as
  // many tries as fit.
  void begin_last_call();
  // Begins that call if need be, and waits for it.
  void finish();
  // If the disk has fallen behind, the image is dropped.
  void keep_image(log::Image image);
  // As in ClipThread. They do nothing if clips are off.
  void film(Shot shot);
  void keep_clip(Incident incident);
  void record(std::vector<Quota> quotas);
  [[nodiscard]] std::vector<wire::Recording> recordings() const {
    return clips_ ? clips_->recordings() : std::vector<wire::Recording>();
  }
  [[nodiscard]] std::uint32_t clips_refused() const { return clips_ ? clips_->refused() : 0; }
  // Frames are short of air or line, so for a while clips go slowly, and a backlog waits.
  void spare_air(Instant now);
  void set_key(const io::NodeKey& key);

  // These are as in wire::Telemetry, and 0 with no archive.
  [[nodiscard]] Duration behind(Instant now) const;
  [[nodiscard]] std::uint32_t clips_unarchived() const { return clips_unarchived_; }
  [[nodiscard]] bool bucket_fails() const { return bucket_fails_; }

 private:
  struct Images {
    std::mutex mutex;  // The thread of low priority never holds this one.
    std::condition_variable_any came;
    std::vector<log::Image> waiting;
  };

  static void write_images(io::Disk& disk, BootId boot, const CustodySettings& settings,
                           Images& inbox, LooseThread::Tether& tether);
  void archive_segments(const std::stop_token& stop);
  bool send_clips(ClipSender& sender, ArchiveLink& link, bool is_last,
                  const std::stop_token& dropped);
  void warn(const std::string& sentence);

  const std::shared_ptr<io::Disk> disk_;
  const BootId boot_;
  const std::string robot_;
  const CustodySettings settings_;

  const std::shared_ptr<Images> images_ = std::make_shared<Images>();

  std::mutex mutex_;
  std::condition_variable_any phase_changed_;
  enum class Phase : std::uint8_t { kRunning, kFinishing, kFinished } phase_ = Phase::kRunning;
  std::chrono::steady_clock::time_point last_call_ends_;
  std::stop_source call_;  // Ends the one that is under way.
  std::string last_call_failed_ = "the archive did not take it all in time";
  io::NodeKey key_;
  io::Warnings warnings_;

  std::atomic<Instant> air_short_until_ = Instant::min();
  std::atomic<Instant> all_archived_at_ = io::system_clock().now();
  std::atomic<std::uint32_t> clips_unarchived_ = 0;
  std::atomic<bool> bucket_fails_ = false;
  std::unique_ptr<ClipThread> clips_;
  LooseThread image_thread_;
  std::jthread segment_thread_;
};

}  // namespace leash::retention
