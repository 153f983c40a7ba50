#include "log/inspect/kept.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "base/try.h"
#include "log/images/images.h"
#include "log/inspect/dated.h"
#include "log/inspect/words.h"

namespace leash::log {
namespace {

Schedule plan_of(const Done& done) {
  Schedule plan;
  plan.set_frame(done.frame());
  plan.set_instruction(done.instruction());
  plan.set_model_version(done.model_version());
  plan.set_server(done.server());
  *plan.mutable_named() = done.named();
  return plan;
}

// Finds what the records say of the kept frames.
class PlanFinder final : public DatedVisitor {
 public:
  PlanFinder(io::Disk& disk, ImageIndex& images) : DatedVisitor(disk), images_(images) {}

  void complete(KeptFrame& frame, ImageIndex::Key key) const {
    if (plans_.contains(key)) frame.plan = &plans_.at(key);
    frame.tick =
        captures_.contains(key) ? captures_.at(key) : only_tick_at(key.first, frame.captured);
    const auto driven = driven_.find({key.first, frame.instruction()});
    if (driven != driven_.end()) frame.instruction_ticks = driven->second;
  }

 private:
  void on_dated_record(When time, const Record& record) override {
    if (!time || (!record.has_schedule() && !record.has_done())) return;
    const Schedule& plan = record.has_done() ? done_ = plan_of(record.done()) : record.schedule();
    const ImageIndex::Key key(BootId{boot().id()}, FrameNumber{plan.frame()});
    const bool has_age = boot().has_linear() && record.has_schedule();
    const Duration age = has_age ? frame_age(plan, record.tick(), boot()) : 0s;
    if (!images_.date(key, *time - age)) return;
    if (Schedule& kept = plans_[key]; !kept.has_steps()) kept = plan;
    if (has_age) captures_[key] = (record.tick() * kTickPeriod - age) / kTickPeriod;
  }

  void on_dated_row(When /*time*/, const Row& row) override {
    if (!row.confirmed || row.source != Source::kPlan) return;
    const std::pair key(BootId{boot().id()}, row.schedule->instruction());
    driven_.try_emplace(key, row.tick, row.tick).first->second.second = row.tick;
  }

  void on_clock(Tick from, WallTime tick_zero) override {
    std::map<Tick, WallTime>& clocks = clocks_[BootId{boot().id()}];
    if (clocks.empty() || std::chrono::abs(clocks.rbegin()->second - tick_zero) > kTickPeriod / 4)
      clocks[from] = tick_zero;
  }

  // Nothing if the clock was set back, and so showed that time twice.
  [[nodiscard]] std::optional<Tick> only_tick_at(BootId id, WallTime time) const {
    // A frame is dated when it reaches the robot, which may be after a step of the clock.
    constexpr Tick kDatedWithin = 1s / kTickPeriod;
    if (!clocks_.contains(id)) return std::nullopt;
    const std::map<Tick, WallTime>& clocks = clocks_.at(id);
    std::optional<Tick> found;
    for (auto clock = clocks.begin(); clock != clocks.end(); ++clock) {
      const auto next = std::next(clock);
      const Tick tick = (time - clock->second) / kTickPeriod;
      if (tick < clock->first - kDatedWithin) continue;
      if (next != clocks.end() && tick > next->first + kAnchorSlack) continue;
      if (found && std::abs(tick - *found) > kAnchorSlack) return std::nullopt;
      if (!found) found = tick;
    }
    return found;
  }

  ImageIndex& images_;
  Schedule done_;
  std::map<ImageIndex::Key, Schedule> plans_;
  std::map<ImageIndex::Key, Tick> captures_;
  std::map<std::pair<BootId, std::uint32_t>, std::pair<Tick, Tick>> driven_;  // By instruction.
  std::map<BootId, std::map<Tick, WallTime>> clocks_;
};

class PointFinder final : public DatedVisitor {
 public:
  PointFinder(io::Disk& disk, std::function<void(const TrackPoint&)> take)
      : DatedVisitor(disk), take_(std::move(take)) {}

 private:
  void on_dated_record(When time, const Record& record) override {
    for (TrackPoint& point : points_of(time, BootId{boot().id()}, record)) {
      point.site = site();
      take_(point);
    }
  }

  [[nodiscard]] bool needs(Record::BodyCase kind) const override { return kind == Record::kTrack; }

  std::function<void(const TrackPoint&)> take_;
};

}  // namespace

Window with_later_records(Window window, Duration logged_within) {
  return {window.from, std::min(window.to, WallTime::max() - logged_within) + logged_within};
}

Findings findings_of(const ImageIndex& images) {
  Findings findings{.damage = images.damage()};
  for (const auto& [clip, bytes] : images.torn_tails())
    findings.unknown.push_back(describe_torn_tail(clip, bytes));
  return findings;
}

Result<Findings> for_each_frame(io::Disk& disk, Window window,
                                const std::function<Result<>(const KeptFrame&)>& take) {
  ImageIndex images = TRY(ImageIndex::make(disk, window.from, window.to));
  Owners owners = TRY(Owners::make(disk));
  PlanFinder finder(disk, images);
  Findings findings = TRY(finder.replay_what_is_in(with_later_records(window)));
  findings.add(findings_of(images));
  for (const auto& [captured, key] : images.between(window.from, window.to)) {
    std::optional<Image> image = images.find(key.first, key.second);
    if (!image) continue;  // A running robot has just written over it.
    KeptFrame frame{captured, *std::move(image)};
    frame.robot = owners.of(frame.image);
    finder.complete(frame, key);
    TRY(take(frame));
  }
  return findings;
}

std::vector<TrackPoint> points_of(When time, BootId boot, const Record& record) {
  if (!record.has_track() || !time) return {};
  const Track& track = record.track();
  std::vector<TrackPoint> points;
  const auto at = [&](std::int32_t ms) -> TrackPoint& {
    return points.emplace_back(TrackPoint{*time + ms * 1ms, boot});
  };
  for (int i = 0; i < std::min(track.pose_ms_size(), track.poses_size() / 3); ++i) {
    at(track.pose_ms(i)).pose = {track.poses(3 * i), track.poses(3 * i + 1),
                                 track.poses(3 * i + 2)};
  }
  for (int i = 0; i < std::min(track.speed_ms_size(), track.speeds_size() / 2); ++i) {
    at(track.speed_ms(i)).speeds = {track.speeds(2 * i), track.speeds(2 * i + 1)};
  }
  std::ranges::stable_sort(points, {}, &TrackPoint::measured);
  return points;
}

Result<Findings> for_each_point(io::Disk& disk, Window window,
                                const std::function<void(const TrackPoint&)>& take) {
  Owners owners = TRY(Owners::make(disk));
  PointFinder finder(disk, [&](TrackPoint point) {
    point.robot = owners.of(point.boot);
    if (window.overlaps({point.measured, point.measured})) take(point);
  });
  return finder.replay_what_is_in(with_later_records(window));
}

}  // namespace leash::log
