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

class PlanFinder final : public DatedVisitor {
 public:
  PlanFinder(io::Disk& disk, ImageIndex& images) : DatedVisitor(disk), images_(images) {}

  std::map<ImageIndex::Key, Schedule> plans;

 private:
  void on_dated_record(When time, const Record& record) override {
    if (!record.has_schedule() || !time) return;
    const Schedule& plan = record.schedule();
    const ImageIndex::Key key(BootId{boot().id()}, FrameNumber{plan.frame()});
    const Duration age = boot().has_linear() ? frame_age(plan, record.tick(), boot()) : 0s;
    if (images_.date(key, *time - age)) plans.try_emplace(key, plan);
  }

  ImageIndex& images_;
};

class PointFinder final : public DatedVisitor {
 public:
  PointFinder(io::Disk& disk, std::function<void(const TrackPoint&)> take)
      : DatedVisitor(disk), take_(std::move(take)) {}

 private:
  void on_dated_record(When time, const Record& record) override {
    std::ranges::for_each(points_of(time, BootId{boot().id()}, record), std::ref(take_));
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
    const auto plan = finder.plans.find(key);
    const std::string robot = owners.of(*image);
    TRY(take({captured, *std::move(image), plan == finder.plans.end() ? nullptr : &plan->second,
              robot}));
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
