#include "lab/run/rig.h"

#include <algorithm>

#include "io/disk/posix_disk.h"
#include "lab/world/dispatch.h"

namespace leash::lab {

Result<std::unique_ptr<io::Disk>> open_robot_disk(const Station& station) {
  const Site& site = station.site;
  return io::make_disk(site.log_folder(station.node)).map([&](std::unique_ptr<io::Disk> disk) {
    return make_faulty(std::move(disk), site.scenario, station.node, site.clock,
                       site.state(station.node).unsynced);
  });
}

Rig::Rig(Station& station)
    : station_(station),
      bay_(station.site.bay(station.node)),
      skew_(station.scenario.nodes[station.node].clock),
      group_(station.scenario.robot_group(station.node)),
      new_trip_(station.loop, [this] { tell_trip(); }),
      shutter_(station.scenario, station.node),
      picture_(group_.frame_bytes),
      next_capture_(shutter_.next_capture(station.site.clock.now())),
      camera_timer_(station.loop, [this] { on_camera_timer(); }) {}

void Rig::attach(host::RobotHost& robot) {
  robot_ = &robot;
  boot_ = robot.boot();
  tell_trip();
  camera_timer_.set(skew_.read(next_capture_));
}

guard::Senses Rig::sense() {
  return {.base_at_rest = look().at_rest(),
          .speed_limit_um_s =
              station_.scenario.speed_limit_um_s(station_.node, station_.site.clock.now())};
}

void Rig::send(const guard::Command& command) {
  const Duration now = station_.site.clock.now();
  bay_.commands.add({now, boot_, skew_.read(now), command});
  look();  // This command may have ended the trip.
}

Body Rig::look() {
  const Body body = bay_.sense(station_.site.clock.now());
  if (body.trip() != told_trip_) new_trip_.ring();
  return body;
}

void Rig::tell_trip() {
  const Body body = bay_.sense(station_.site.clock.now());
  const std::uint32_t told = told_trip_.exchange(body.trip());
  if (told != body.trip()) dispatch(*robot_->control(), group_, told, body);
}

void Rig::on_camera_timer() {
  const Duration now = station_.site.clock.now();
  heed_orders(*robot_->control(), station_.scenario, station_.node, told_trip_, now);
  if (next_capture_ <= now) {
    // The past cannot be sensed, so a robot that was frozen at the capture loses that frame.
    if (now - next_capture_ <= kTickPeriod) {
      developing_.push_back({next_capture_, state_of(bay_.sense(next_capture_).motion())});
    }
    next_capture_ = shutter_.next_capture(now);
  }
  while (!developing_.empty() && developing_.front().at + group_.camera_delay <= now) {
    show(*robot_->control(), group_, skew_, picture_, developing_.front(),
         [&](const records::Frame& frame) { bay_.frames.add(frame); });
    developing_.pop_front();
  }
  const Duration next_ready =
      developing_.empty() ? next_capture_ : developing_.front().at + group_.camera_delay;
  camera_timer_.set(skew_.read(std::min(next_capture_, next_ready)));
}

}  // namespace leash::lab
