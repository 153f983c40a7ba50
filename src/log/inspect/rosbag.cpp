#include "log/inspect/rosbag.h"

#include "base/try.h"
#include "log/inspect/dated.h"
#include "log/inspect/json.h"
#include "log/inspect/kept.h"
#include "log/inspect/words.h"

namespace leash::log {

// Also the plans and the events.
class Rosbag::Commands final : public DatedVisitor {
 public:
  Commands(io::Disk& disk, Rosbag& bag, Owners& owners)
      : DatedVisitor(disk), bag_(bag), owners_(owners) {}

 private:
  const std::string& robot() { return bag_.space_of(owners_.of(BootId{boot().id()})); }

  void on_dated_record(When time, const Record& record) override {
    now_ = time.value_or(now_);
    if (record.has_schedule() || record.has_started() || record.has_anchor() || record.has_track())
      return;
    tell(describe(record, boot()));
  }

  void on_dated_row(When time, const Row& row) override {
    now_ = time.value_or(now_);
    if (row.confirmed && row.source == Source::kPlan && row.tick == row.schedule->first_tick()) {
      bag_.add('/' + robot() + "/plan", now_, ros_string(json_of(*row.schedule, boot())));
    }
    bag_.add('/' + robot() + (row.confirmed ? "/command" : "/unconfirmed"), now_,
             ros_twist({now_, robot() + "/base_link"}, row.command.linear_um_s / 1e6,
                       row.command.angular_urad_s / 1e6));
  }

  [[nodiscard]] bool needs(Record::BodyCase kind) const override { return kind != Record::kTrack; }

  void tell(const std::string& words) override {
    if (now_ != WallTime{}) bag_.add('/' + robot() + "/events", now_, ros_string(words));
  }

  Rosbag& bag_;
  Owners& owners_;
  WallTime now_;  // What has no time of its own goes with what came before.
};

Result<Findings> Rosbag::add_robot(io::Disk& disk, Window window) {
  spaces_.clear();
  Owners owners = TRY(Owners::make(disk));
  Findings findings = TRY(Commands(disk, *this, owners).replay_window(window));
  findings.add(TRY(add_track(disk, window)));
  findings.add(TRY(add_frames(disk, window)));
  if (is_full_)
    return fail("a file holds at most {} topics; export fewer robots", channels_.size());
  return findings;
}

const std::string& Rosbag::space_of(const std::string& robot) {
  std::string& space = spaces_[robot];
  if (!space.empty()) return space;
  space = plain_name(robot);
  for (int twin = 2; !robots_.insert(space).second; ++twin)
    space = fmt::format("{}_no{}", plain_name(robot), twin);
  return space;
}

Result<Findings> Rosbag::add_track(io::Disk& disk, Window window) {
  return for_each_point(disk, window, [&](const TrackPoint& point) {
    const std::string& robot = space_of(point.robot);
    const std::string space = '/' + robot;
    const std::string body = robot + "/base_link";
    const WallTime time = point.measured;
    if (const auto& pose = point.pose) {
      add(space + "/pose", time, ros_pose({time, "map"}, *pose));
      add("/tf", time, ros_transform({time, "map"}, body, *pose));
    }
    if (const auto& speeds = point.speeds) {
      add(space + "/odometry", time, ros_twist({time, body}, (*speeds)[0], (*speeds)[1]));
    }
  });
}

Result<Findings> Rosbag::add_frames(io::Disk& disk, Window window) {
  std::uint64_t last_goal = 0;
  return for_each_frame(disk, window, [&](const KeptFrame& frame) {
    const Image& image = frame.image;
    const auto add_jpeg = [&](const std::string& camera, const std::string& jpeg) {
      const std::string lens = fmt::format("{}/{}", space_of(frame.robot), camera);
      add(fmt::format("/{}/compressed", lens), frame.captured,
          ros_jpeg({frame.captured, lens}, jpeg));
    };
    add_jpeg("image", image.jpeg());
    for (const auto& view : image.views())
      add_jpeg("view/" + plain_name(view.camera()), view.jpeg());
    if (std::exchange(last_goal, image.goal_digest()) != image.goal_digest() &&
        !image.goal().empty()) {
      add_jpeg("goal", image.goal());
    }
    if (!image.state().empty()) {
      add(fmt::format("/{}/state", space_of(frame.robot)), frame.captured,
          ros_floats({image.state().data(), static_cast<std::size_t>(image.state_size())}));
    }
    return Result<>();
  });
}

void Rosbag::add(const std::string& topic, WallTime time, const RosMessage& message) {
  if (!channels_.contains(topic)) {
    is_full_ = channels_.size() == UINT16_MAX;
    if (is_full_) return;
    channels_[topic] = mcap_.add_channel(topic, message.type, ros_definition(message.type));
  }
  mcap_.add_message(channels_.at(topic), time, message.bytes);
}

}  // namespace leash::log
