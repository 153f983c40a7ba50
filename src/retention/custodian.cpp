#include "retention/custodian.h"

#include <sys/resource.h>
#include <unistd.h>

#include <cmath>
#include <ranges>
#include <tuple>
#include <utility>

#include "base/quotes.h"
#include "base/random.h"
#include "base/try.h"
#include "io/clock.h"
#include "io/disk/posix_disk.h"
#include "io/net/address.h"
#include "io/thread.h"
#include "log/images/image_budget.h"
#include "log/images/images.h"
#include "log/read/outline.h"
#include "retention/archiver.h"

namespace leash::retention {
namespace {

constexpr std::size_t kMaxWaitingImageBytes = 4 << 20;
// The log's own syncs wait behind this one on most cards, so it is kept rare.
constexpr Duration kImageSyncPeriod = 2s;
constexpr std::string_view kEndUnsent = "the log's end stays on the robot until its next start";
constexpr double kWarnAtHours = 48;
// An archive that is restored from a backup gets the days since from its robots.
constexpr int kDaysBesideArchive = 7;
// What an exit gives to clips, once to write them and once to send them.
constexpr Duration kClipsAtExit = 2s;
constexpr Duration kLastCallsApart = 500ms;
// A call may die in silence. With the longest pause before it, this leaves the next call a quarter
// of the minute by which the archive may be behind. It doubles for an archive that is only slow.
constexpr Duration kLeastPatience = 15s;
// After a stop of a whole site, every robot has a clip. While the radio is short they go so many
// times slower, and so leave it to frames.
constexpr int kClipsSlowBy = 20;
constexpr Duration kAirStaysShort = 30s;

// Clips take their wear out of the images' budget, so that one figure still bounds all pictures.
void read_clip_settings(config::Table log, CustodySettings& settings) {
  ClipSettings& clips = settings.clips;
  // Whoever keeps no images has not asked for these either.
  clips.disk_bytes =
      1'000'000 * log.integer("clips_mb", settings.image_bytes == 0 ? 0 : 256, {0, 1e5});
  if (clips.disk_bytes != 0 && clips.disk_bytes < log::kMinClipsBytes) {
    log.refuse("clips_mb",
               fmt::format("must be 0 or at least {}", log::kMinClipsBytes / 1'000'000));
  }
  clips.memory_bytes = static_cast<std::uint64_t>(
      1e6 * log.number("clip_memory_mb", static_cast<double>(clips.memory_bytes) / 1e6, {2, 1e3}));
  const double all = 1e9 * log.number("images_gb_a_day", 2, {0.01, 1e4});
  const double usual = std::min(clips.bytes_a_day, all / 4);
  clips.bytes_a_day = 1e9 * log.number("clips_gb_a_day", usual / 1e9, {0.001, 1e4});
  if (!log.has("images_gb_a_day")) return;
  settings.image_bytes_a_day = all;
  settings.free_image_bytes = 0;
  if (clips.bytes_a_day >= all) {
    log.refuse("clips_gb_a_day", "is a part of images_gb_a_day, so it must be less than that");
  } else if (clips.disk_bytes > 0) {
    settings.image_bytes_a_day -= clips.bytes_a_day;
  }
}

}  // namespace

CustodySettings read_custody_settings(config::Table log) {
  CustodySettings settings;
  settings.archive = log.text("archive");
  if (const auto split = io::split_address(settings.archive); !split && log.has("archive")) {
    log.refuse("archive", split.error().message);
  }
  settings.keep = std::chrono::days(log.integer("keep_days", kDaysBesideArchive, {1, 36'500}));
  // With no archive, no default is right: one would lose records, and the other fill the disk and
  // halt the robot.
  if (!log.has("archive")) {
    log.require("keep_days", R"(30, or archive = "10.0.0.9:7310" to delete only what is archived)");
  }
  settings.bytes_per_s = 1e3 * log.number("archive_kb_s", settings.bytes_per_s / 1e3, {8, 1e6});
  settings.image_bytes = static_cast<std::uint64_t>(
      1e6 * log.number("images_mb", static_cast<double>(settings.image_bytes) / 1e6, {0, 1e5}));
  if (settings.image_bytes != 0 && settings.image_bytes < log::kMinRingBytes) {
    log.refuse("images_mb",
               fmt::format("must be 0 or at least {}", log::kMinRingBytes / 1'000'000));
  }
  settings.free_image_bytes = std::max(settings.free_image_bytes, settings.image_bytes);
  read_clip_settings(log, settings);
  return settings;
}

std::string describe(const CustodySettings& settings) {
  const std::string archived =
      fmt::format(" and only once the archive at {} has confirmed them", settings.archive);
  const bool has_clips = settings.clips.disk_bytes > 0;
  const std::string budget = fmt::format(
      ", which{} take {:g} GB of writes a day at most{}", has_clips ? " with clips" : "",
      (settings.image_bytes_a_day + (has_clips ? settings.clips.bytes_a_day : 0)) / 1e9,
      settings.free_image_bytes == 0
          ? ""
          : fmt::format(", after each start's first {} MB", settings.free_image_bytes / 1'000'000));
  const std::string clips =
      fmt::format("\n  keeps {} MB of clips, which take {:g} GB of writes a day at most",
                  settings.clips.disk_bytes / 1'000'000, settings.clips.bytes_a_day / 1e9);
  return fmt::format("deletes records after {} days of running{}, and keeps {} MB of images{}{}",
                     settings.keep.count(), settings.archive.empty() ? "" : archived,
                     settings.image_bytes / 1'000'000, settings.image_bytes == 0 ? "" : budget,
                     has_clips ? clips : "");
}

Result<std::unique_ptr<io::Disk>> take_log_folder(const std::filesystem::path& folder,
                                                  const io::NodeKey& key,
                                                  const CustodySettings& settings) {
  std::unique_ptr<io::Disk> disk = TRY(io::make_disk(folder));
  // Releases up to 0.4.0 left these open. The folder may not be the robot's alone, so it stays.
  for (const io::FileInfo& file : disk->list().value_or(std::vector<io::FileInfo>())) {
    if (std::filesystem::path(file.name).extension().string().starts_with(".leash")) {
      io::close_to_others(folder / file.name);
    }
  }
  if (settings.archive.empty()) return disk;
  const std::vector<log::Segment> segments =
      log::list_segments(*disk).value_or(std::vector<log::Segment>());
  for (const log::Segment& segment : segments | std::views::reverse) {
    const std::string owner = log::read_opening(*disk, segment).robot;
    if (owner == key.claim.identity.name) break;
    if (owner.empty()) continue;
    return fail(
        "{} holds the log of the robot {}, and the key is that of {}; move its .leashlog files "
        "and clips to the first one's folder in the archive",
        folder.string(), in_quotes(owner), in_quotes(key.claim.identity.name));
  }
  return disk;
}

Custodian::Custodian(std::shared_ptr<io::Disk> disk, BootId boot, CustodySettings settings,
                     io::NodeKey key, io::Warn warn)
    : disk_(std::move(disk)),
      boot_(boot),
      robot_(key.claim.identity.name),
      settings_(std::move(settings)),
      key_(std::move(key)),
      warnings_(std::move(warn)),
      clips_(settings_.clips.disk_bytes == 0
                 ? nullptr
                 : std::make_unique<ClipThread>(disk_, boot, settings_.clips,
                                                std::bind_front(&Custodian::warn, this))),
      image_thread_(
          "leash-images", std::bind_front(&Custodian::warn, this),
          [disk = disk_, boot, settings = settings_, inbox = images_](LooseThread::Tether& tether) {
            write_images(*disk, boot, settings, *inbox, tether);
          }),
      segment_thread_([this](const std::stop_token& stop) { archive_segments(stop); }) {}

void Custodian::begin_last_call() {
  if (clips_) clips_->end();
  const std::lock_guard lock(mutex_);
  if (settings_.archive.empty() || phase_ != Phase::kRunning) return;
  phase_ = Phase::kFinishing;
  last_call_ends_ = std::chrono::steady_clock::now() + settings_.last_call_within;
  call_.request_stop();  // It may have died in silence.
  phase_changed_.notify_all();
}

void Custodian::finish() {
  begin_last_call();
  if (clips_) clips_->await_end(kClipsAtExit);
  std::unique_lock lock(mutex_);
  const auto is_over = [this] { return phase_ != Phase::kFinishing; };
  if (phase_changed_.wait_until(lock, last_call_ends_, is_over)) return;
  phase_ = Phase::kFinished;
  call_.request_stop();
  const std::string why = last_call_failed_;
  lock.unlock();
  segment_thread_.request_stop();
  warn(fmt::format("{}: {}", kEndUnsent, why));
}

void Custodian::keep_image(log::Image image) {
  if (settings_.image_bytes == 0) return;
  image.set_robot(robot_);
  const std::lock_guard lock(images_->mutex);
  if (images_->waiting.size() * image.ByteSizeLong() > kMaxWaitingImageBytes) return;
  images_->waiting.push_back(std::move(image));
  images_->came.notify_one();
}

void Custodian::spare_air(Instant now) { air_short_until_ = now + kAirStaysShort; }

void Custodian::film(Shot shot) {
  shot.image.set_robot(robot_);
  if (clips_) clips_->add(std::move(shot));
}

void Custodian::keep_clip(Incident incident) {
  incident.robot = robot_;
  if (clips_) clips_->begin(std::move(incident));
}

void Custodian::record(std::vector<Quota> quotas) {
  if (clips_) clips_->record(std::move(quotas));
}

void Custodian::set_key(const io::NodeKey& key) {
  const std::lock_guard lock(mutex_);
  key_ = key;
}

Duration Custodian::behind(Instant now) const {
  return settings_.archive.empty() ? 0s : std::max<Duration>(now - all_archived_at_.load(), 0s);
}

void Custodian::write_images(io::Disk& disk, BootId boot, const CustodySettings& settings,
                             Images& inbox, LooseThread::Tether& tether) {
  const std::stop_token stop = tether.stop();
  log::ImageRing ring(disk, settings.image_bytes);
  log::ImageBudget budget(io::system_clock().now(), settings.image_bytes_a_day);
  const auto check = [&](const Result<>& done) {
    if (!done) tether.warn("cannot keep images: " + done.error().message);
  };
  log::ClipShelf old_clips(disk, boot, 0);
  auto sync_at = std::chrono::steady_clock::now();
  for (bool stopping = false; !stopping;) {
    tether.note_progress();
    std::unique_lock lock(inbox.mutex);
    inbox.came.wait_until(lock, stop, sync_at, [&] { return !inbox.waiting.empty(); });
    stopping = stop.stop_requested();
    std::vector<log::Image> images = std::exchange(inbox.waiting, {});
    lock.unlock();
    for (log::Image& image : images) {
      const std::uint64_t counted =
          ring.bytes_sent() - std::min(ring.bytes_sent(), settings.free_image_bytes);
      if (!budget.allows_another(io::system_clock().now(), counted)) break;
      check(ring.add(std::move(image)));
    }
    if (stopping || std::chrono::steady_clock::now() >= sync_at) {
      check(ring.sync());
      std::ignore = ring.leave_room(0);  // On a full disk no plan is admitted, so no image comes.
      if (settings.clips.disk_bytes == 0) std::ignore = old_clips.leave_room();
      sync_at = std::chrono::steady_clock::now() + kImageSyncPeriod;
    }
  }
}

void Custodian::archive_segments(const std::stop_token& stop) {
  io::begin_thread("leash-archive");
  // On Linux this holds for one thread. Disk schedulers that know priorities follow it too.
  setpriority(PRIO_PROCESS, gettid(), 19);
  Random random(static_cast<std::uint64_t>(boot_));
  bool told_early = false;
  std::uint64_t told_clips = 0;
  double told_hours = -1;
  Duration patience = kLeastPatience;
  bool failed_before = false;
  std::unique_lock lock(mutex_);
  Archiver archiver(*disk_, boot_, settings_.keep, robot_);
  ClipSender clip_sender(*disk_, boot_, robot_);
  while (!stop.stop_requested() && phase_ != Phase::kFinished) {
    const io::NodeKey key = key_;
    const bool is_last = phase_ == Phase::kFinishing;
    call_ = {};
    const std::stop_token dropped = call_.get_token();
    lock.unlock();
    const Instant began = io::system_clock().now();
    std::unique_ptr<ArchiveLink> link;
    if (!settings_.archive.empty()) {
      link = make_link(settings_.archive, key, settings_.bytes_per_s, dropped, patience,
                       settings_.interfaces);
      clips_unarchived_ = clip_sender.count_unarchived();
    }
    const std::uint64_t checks = archiver.checks();
    const std::uint64_t losses = archiver.losses();
    // A backlog waits for other robots' newest records, and for frames unless the disk is short.
    const auto has_room = [&] {
      const bool spares_air =
          began < air_short_until_.load() && archiver.hours_left() > Archiver::kRoomWanted.count();
      return !link->last_reply().crowded() && !spares_air;
    };
    const Result<> tended = archiver.run(link.get(), is_last, [&] {
      return is_last || (io::system_clock().now() < began + settings_.period / 2 && has_room());
    });
    if (tended && !archiver.has_backlog()) all_archived_at_ = began;
    const bool goes_on = tended && archiver.has_backlog() && has_room();
    // Clips are checked whenever segments are.
    using Check = ClipSender::Check;
    if (archiver.checks() != checks)
      clip_sender.ask_for(is_last ? Check::kSizes : Check::kOneChecksum);
    if (archiver.losses() != losses) clip_sender.ask_for(Check::kAllChecksums);
    const bool may_mend = is_last && !tended && (link->has_failed() || archiver.awaits_seal());
    const bool has_more = link && !link->has_failed() && !may_mend &&
                          send_clips(clip_sender, *link, is_last, dropped);
    const bool failed = link && link->has_failed();
    if (link && link->last_reply().kind() != Reply::REFUSED)
      bucket_fails_ = link->last_reply().bucket_fails();
    link.reset();
    const Duration took = io::system_clock().now() - began;
    if (failed && took >= patience) patience = std::min<Duration>(2 * patience, kMessageWithin);
    if (!failed && took < kLeastPatience) patience = kLeastPatience;
    const bool is_first_failure = !std::exchange(failed_before, failed) && failed;
    if (!tended && !may_mend && !dropped.stop_requested()) {
      warn(fmt::format("{}: {}", is_last ? kEndUnsent : "old logs are piling up",
                       tended.error().message));
    }
    if (archiver.deleted_early() > 0 && !std::exchange(told_early, true)) {
      warn("the log's disk is too small for keep_days, so archived records are deleted sooner");
    }
    const bool lost_clips = std::exchange(told_clips, clip_sender.losses()) != clip_sender.losses();
    if (archiver.losses() != losses || lost_clips) {
      warn(fmt::format(
          "the archive had lost {}, so check its disk; this robot sends again what it has",
          archiver.losses() != losses ? "records" : "clips"));
    }
    const double hours = std::ceil(archiver.hours_left());
    if (hours <= kWarnAtHours && std::exchange(told_hours, hours) != hours) {
      warn(
          fmt::format("the log's disk has room for {} h of driving at most, and then the robot "
                      "takes no plans; {}",
                      hours,
                      !settings_.archive.empty() ? "check the archive, or make room"
                                                 : "make room, lower keep_days or add an archive"));
    }
    lock.lock();
    if (may_mend) {
      last_call_failed_ = tended.error().message;
      phase_changed_.wait_for(lock, stop, kLastCallsApart, [] { return false; });
      continue;
    }
    if (is_last) phase_ = Phase::kFinished;
    phase_changed_.notify_all();
    if (has_more || goes_on) continue;
    // Robots that started together should not all call together.
    Duration pause = from_seconds(to_seconds(settings_.period) * random.uniform(0.5, 1.5));
    if (is_first_failure) pause = pause / 2 - took;
    phase_changed_.wait_for(lock, stop, pause, [this] { return phase_ != Phase::kRunning; });
  }
}

// For one period at most, so that the log's next records never wait for a whole clip. True if the
// next call should follow at once.
bool Custodian::send_clips(ClipSender& sender, ArchiveLink& link, bool is_last,
                           const std::stop_token& dropped) {
  if (is_last && clips_) clips_->await_end(kClipsAtExit);
  const Instant start = io::system_clock().now();
  const auto air_is_short = [&] { return start < air_short_until_.load(); };
  const Result<bool> has_more = sender.run(link, [&] {
    const Duration turn =
        is_last ? kClipsAtExit : settings_.period / (air_is_short() ? kClipsSlowBy : 1);
    const std::lock_guard lock(mutex_);
    return io::system_clock().now() < start + turn && (is_last || phase_ == Phase::kRunning);
  });
  if (clips_) clips_->set_wanted_from(sender.wanted_from());
  if (!has_more && !dropped.stop_requested())
    warn("a clip is not in the archive: " + has_more.error().message);
  if (is_last && has_more.value_or(false))
    warn("a clip goes to the archive only at the next start");
  return has_more.value_or(false) && !air_is_short();
}

void Custodian::warn(const std::string& sentence) {
  const std::lock_guard lock(mutex_);
  warnings_.say(io::system_clock().now(), sentence);
}

}  // namespace leash::retention
