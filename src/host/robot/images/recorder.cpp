#include "host/robot/images/recorder.h"

#include <algorithm>
#include <utility>

#include "log/hindrance.h"

namespace leash::host {
namespace {

// Whatever else the model was given, so that a replay can give it the same.
void add_rest_of_request(const robot::Robot& robot, const robot::CameraFrame& frame,
                         log::Image::Request& request) {
  for (const std::string_view past : frame.past_images) request.add_past(past.data(), past.size());
  wire::Observation rest;
  rest.ParseFromString(robot.last_observation());
  rest.clear_instruction();
  rest.clear_state();
  rest.clear_images();
  rest.clear_views();
  rest.SerializeToString(request.mutable_observation());
  robot.profile().SerializeToString(request.mutable_profile());
}

}  // namespace

void Recorder::on_frame(Instant now, WallTime wall, const robot::Robot& robot,
                        const robot::CameraFrame& frame, std::vector<jpeg::SharedRaw> raws,
                        bool sent) {
  const robot::Pilot& pilot = robot.pilot();
  while (!sent_.empty() && sent_.front().captured < now - pilot.settings().limits.accept_within) {
    sent_.pop_front();
  }
  if (!sent && !film_) return;
  if (std::exchange(goal_digest_, pilot.goal_digest()) != pilot.goal_digest()) {
    goal_ = std::make_shared<const std::string>(pilot.goal_image());
  }
  retention::Shot shot{frame.captured, {}, std::move(raws), goal_};
  shot.at_work = pilot.instruction() != InstructionId{} &&
                 (pilot.stops() & log::as_set(log::Hindrance::HELD)) == 0;
  log::Image& image = shot.image;
  image.set_boot(static_cast<std::uint64_t>(pilot.settings().boot));
  image.set_frame(static_cast<std::uint64_t>(frame.number));
  image.set_unix_us((wall - (now - frame.captured)).time_since_epoch().count());
  image.set_jpeg(std::string(frame.image));
  for (const auto& [camera, jpeg] : frame.views) {
    log::Image::View& view = *image.add_views();
    view.set_camera(std::string(camera));
    view.set_jpeg(std::string(jpeg));
  }
  image.mutable_state()->Add(frame.state.begin(), frame.state.end());
  image.set_instruction_id(static_cast<std::uint32_t>(pilot.instruction()));
  image.set_instruction(pilot.instruction_text());
  image.set_goal_digest(goal_digest_);
  if (sent && !pilot.driver().is_person())
    add_rest_of_request(robot, frame, *image.mutable_request());
  if (sent && keep_image_) sent_.push_back(shot);
  if (film_) film_(std::move(shot));
  look_for_halt(now, pilot);  // No report comes while the motor loop is stuck.
  has_filmed_ = true;
}

// A halt that the robot starts under, as the ROS bridge always does, is no incident.
void Recorder::watch(Instant now, const robot::Pilot& pilot, const guard::Report& report) {
  look_for_takeover(now, pilot, report.command && report.command->velocity != Velocity{});
  look_for_halt(now, pilot);
  has_started_ = has_filmed_;
  has_run_free_ |= has_filmed_ && halts_ == 0;
}

// A clip would only burden a disk that is in trouble, and a parked robot may turn its camera off.
void Recorder::look_for_halt(Instant now, const robot::Pilot& pilot) {
  using log::Hindrance;
  if (!keep_clip_) return;
  const log::Reasons before = halts_;
  halts_ = (pilot.stops() | log::as_set(pilot.own_hindrance(now))) & ~log::as_set(Hindrance::HELD);
  if (!has_started_) return;
  for (const Hindrance::Reason why : log::members_of(halts_ & ~before)) {
    // The others may be a start's waits for its base and its stop nodes, which show one by one.
    if (!has_run_free_ && why != Hindrance::LOCAL_STOP && !log::is_base_fault(why)) continue;
    if (why == Hindrance::LOG_FAILED || why == Hindrance::LOG_STALLED) continue;
    if (why != Hindrance::CAMERA_SILENT || pilot.motion(now) == wire::HALTED)
      keep_clip_({.what = fmt::format("halted: {}", log::describe(why))});
  }
}

// The clip goes on while the person drives, so a robot that is left standing spends no budget.
void Recorder::look_for_takeover(Instant now, const robot::Pilot& pilot, bool moves) {
  constexpr Duration kRepeatPeriod = 1s;
  const robot::Driver& driver = pilot.driver();
  const bool repeats = std::exchange(takeover_, driver.takeover) == driver.takeover;
  if (!keep_clip_ || !driver.is_person()) return;
  if (repeats && (!moves || now < takeover_told_ + kRepeatPeriod)) return;
  takeover_told_ = now;
  keep_clip_({.what = "taken over by " + driver.person,
              .cause = retention::ClipCause::kTakeover,
              .repeats = repeats});
}

void Recorder::on_admitted(std::uint64_t frame) {
  const auto found = std::ranges::find(sent_, frame, [](auto& one) { return one.image.frame(); });
  if (found == sent_.end()) return;
  retention::Shot shot = std::move(*found);
  sent_.erase(sent_.begin(), std::next(found));
  if (shot.goal) shot.image.set_goal(*shot.goal);
  keep_image_(std::move(shot.image));
}

}  // namespace leash::host
