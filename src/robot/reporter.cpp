#include "robot/reporter.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/build.h"
#include "log/space.h"
#include "wire/spare_radio.h"
#include "wire/stamp.h"

namespace leash::robot {
namespace {

constexpr Duration kTelemetryPeriod = 900ms;
constexpr std::size_t kTelemetryInstructionBytes = 200;
constexpr std::size_t kNoteBytes = 600;
// With the telemetry, they fit in the 2,048 bytes that a relay allows a heartbeat.
constexpr std::size_t kTasksNamed = 10;
constexpr std::size_t kTaskNameBytes = 80;
constexpr std::size_t kRoomForVersionsUnder = 1200;
constexpr std::size_t kVersionsBytes = 400;
constexpr std::size_t kRecordingsTold = 4;

// Of a Heartbeat or a Progress.
void fill_progress(Instant now, const Pilot& pilot, auto& message) {
  message.set_motion(pilot.motion(now));
  message.set_waited_ms(pilot.tally().waited / 1ms);
  message.set_advanced_mm(static_cast<std::uint32_t>(pilot.tally().advanced_um / 1000));
  if (const auto leased = pilot.leased_capture()) {
    message.set_leased_capture_us(wire::to_wire(*leased));
  }
}

}  // namespace

wire::Progress progress_of(Instant now, const Pilot& pilot) {
  wire::Progress progress;
  fill_progress(now, pilot, progress);
  return progress;
}

void Reporter::on_frame(Instant now, Instant captured, std::size_t bytes) {
  frame_bytes_.add(static_cast<double>(bytes), frame_bytes_.get() > 0 ? 8 : 1);
  camera_.on_frame(captured);
  camera_lag_.add(now - captured, camera_.period() > 0s ? 8 : 1);
}

void Reporter::set_restraints(std::string_view words) {
  constexpr std::size_t kMostBytes = 200;
  telemetry_.set_restraints(words.data(), std::min(words.size(), kMostBytes));
}

void Reporter::set_note(std::string_view note) {
  telemetry_.set_note(note.data(), std::min(note.size(), kNoteBytes));
}

void Reporter::set_measured(std::optional<double> metres) {
  if (!metres) return;
  const auto mm = static_cast<std::uint64_t>(1e3 * *metres);
  if (pilot_.tally().gets_nowhere) spun_mm_ = mm - telemetry_.measured_mm();
  telemetry_.set_measured_mm(mm - spun_mm_);
}

void Reporter::set_plea(Instant now, const std::optional<wire::Plea>& plea) {
  if (plea.has_value() != telemetry_.has_plea()) next_telemetry_ = now;
  if (!plea) return telemetry_.clear_plea();
  *telemetry_.mutable_plea() = *plea;
}

void Reporter::set_archiving(Archiving archiving) {
  telemetry_.set_archive_behind_s(archiving.behind / 1s);
  telemetry_.set_clips_unarchived(archiving.clips_unarchived);
  telemetry_.set_bucket_fails(archiving.bucket_fails);
  telemetry_.set_clips_refused(archiving.clips_refused);
  recordings_ = std::move(archiving.recordings);
  recordings_.resize(std::min(recordings_.size(), kRecordingsTold));
}

void Reporter::set_log_space(Instant now, std::uint64_t bytes_written, std::uint64_t bytes_free) {
  telemetry_.set_log_bytes_written(bytes_written);
  telemetry_.set_log_bytes_free(bytes_free);
  const Duration uptime = now - pilot_.settings().grid.origin;
  telemetry_.set_log_hours_left(
      static_cast<float>(log::hours_left(bytes_free, bytes_written, uptime)));
}

void Reporter::fill_profile(const RelayLink& to, wire::Profile& profile) const {
  const guard::Limits& limits = pilot_.settings().limits;
  profile.set_accept_within_us(wire::to_wire(limits.accept_within));
  profile.set_start_margin_us(wire::to_wire(guard::start_margin(limits)));
  profile.set_blends(guard::blends(limits));
  profile.set_expire_after_us(wire::to_wire(guard::lease_length(limits)));
  profile.set_max_speed_um_s(static_cast<std::uint32_t>(limits.linear.max_per_s));
  profile.set_max_accel_um_s2(static_cast<std::uint32_t>(limits.linear.accel_per_s2));
  profile.set_brake_um_s2(static_cast<std::uint32_t>(limits.linear.brake_per_s2));
  if (pilot_.speed_limit_um_s() != guard::kNoSpeedLimit) {
    profile.set_speed_limit_um_s(static_cast<std::uint32_t>(pilot_.speed_limit_um_s()));
  }
  profile.set_max_turn_rate_urad_s(static_cast<std::uint32_t>(limits.angular.max_per_s));
  profile.set_min_radius_um(static_cast<std::uint32_t>(limits.min_radius_um));
  profile.set_frame_period_us(wire::to_wire(camera_.period()));
  profile.set_frame_bytes(static_cast<std::uint32_t>(frame_bytes_.get()));
  if (const std::size_t interface = to.channel.interface_use().frames; interface > 0) {
    profile.mutable_radio()->set_cell(fmt::format("{}{}", wire::kSpareRadio, interface + 1));
  } else if (!radio_.cell().empty()) {
    *profile.mutable_radio() = radio_;
  }
  profile.set_camera_us(wire::to_wire(camera_lag_.get()));
  profile.set_round_trip_us(wire::to_wire(to.path().round_trip()));
  profile.set_sync_us(wire::to_wire(pilot_.expected_sync()));
  profile.set_model_version(pilot_.pin().version);
  profile.set_fallback_version(pilot_.pin().fallback);
}

void Reporter::fill_telemetry(wire::Telemetry& telemetry) const {
  const Tally& tally = pilot_.tally();
  telemetry = telemetry_;
  if (fix_) {
    telemetry.set_x_m(fix_->position.x_m);
    telemetry.set_y_m(fix_->position.y_m);
    if (fix_->position.yaw_rad) telemetry.set_yaw_rad(*fix_->position.yaw_rad);
  }
  telemetry.set_build(std::string(build()));
  telemetry.set_driven_mm(tally.driven_um / 1000);
  telemetry.set_ticks(tally.ticks);
  telemetry.set_wanting_ticks(tally.wanting_ticks);
  telemetry.set_fresh_ticks(tally.fresh_ticks);
  tally.timesheet.fill(telemetry);
  telemetry.set_plans(tally.plans);
  telemetry.set_unplanned_ms(tally.unplanned / 1ms);
  telemetry.set_halted_ms(tally.halted / 1ms);
  telemetry.set_recurring_halt(tally.recurring_halt);
  telemetry.set_last_failure(tally.last_failure);
  telemetry.set_frame_period_ms(camera_.period() / 1ms);
  telemetry.set_expire_after_ms(pilot_.settings().limits.expire_after / 1ms);
  telemetry.set_missed_ticks(tally.missed_ticks);
  telemetry.set_timed_stops(tally.timed_stops);
  telemetry.set_last_stop_ms(tally.last_stop / 1ms);
  telemetry.set_slowest_stop_ms(tally.slowest_stop / 1ms);
  telemetry.mutable_refusals()->Add(pilot_.refusals().begin(), pilot_.refusals().end());
  telemetry.set_instruction(pilot_.instruction_text().substr(0, kTelemetryInstructionBytes));
}

void Reporter::fill_state(Instant now, const RelayLink& primary, wire::Heartbeat& beat) {
  const wire::InterfaceUse use = primary.channel.interface_use();
  told_interface_ = use.frames;
  telemetry_.set_silent_interfaces(use.silent);
  told_changes_ = pilot_.changes();
  fill_progress(now, pilot_, beat);
  beat.set_instruction(static_cast<std::uint32_t>(pilot_.instruction()));
  beat.set_weight(pilot_.priority());
  beat.set_chained(pilot_.chained());
  const Tally& tally = pilot_.tally();
  if (tally.held_since) beat.set_held_ms(wire::to_wire(now - *tally.held_since) / 1000);
  if (pilot_.ended_at_rest()) {
    *beat.mutable_sign_off() = sign_off_;
    farewell_.on_said(now);
  }
  const log::Hindrance::Reason why = pilot_.own_hindrance(now);
  const auto others = log::members_of(pilot_.own_hindrances(now) & ~log::as_set(why));
  if (why != telemetry_.hindrance() || !std::ranges::equal(others, telemetry_.other_hindrances())) {
    telemetry_.set_hindrance(why);
    telemetry_.clear_other_hindrances();
    telemetry_.mutable_other_hindrances()->Add(others.begin(), others.end());
    next_telemetry_ = now;
  }
  if (!std::exchange(told_trouble_, tally.timesheet.troubled()) && told_trouble_)
    next_telemetry_ = now;
  if (now >= next_telemetry_) {
    next_telemetry_ = now + kTelemetryPeriod;
    fill_telemetry(*beat.mutable_telemetry());
    if (beat.ByteSizeLong() < kRoomForVersionsUnder) {
      tally.versions.fill(*beat.mutable_telemetry(), kVersionsBytes);
      *beat.mutable_telemetry()->mutable_recordings() = {recordings_.begin(), recordings_.end()};
    }
  }
}

bool Reporter::has_news(Instant now, const RelayLink* primary) const {
  if (primary == nullptr) return false;
  return pilot_.changes() != told_changes_ ||
         (signing_off() &&
          (!farewell_.said() || now - kSignOffPeriod >= primary->path().last_sent()));
}

log::End Reporter::prepare_sign_off(std::span<const std::string_view> unfinished) {
  log::End end;
  end.set_unfinished(static_cast<std::uint32_t>(unfinished.size()));
  for (const std::string_view name : unfinished.first(std::min(unfinished.size(), kTasksNamed))) {
    end.add_tasks(std::string(name.substr(0, kTaskNameBytes)));
  }
  sign_off_.set_unfinished(end.unfinished());
  *sign_off_.mutable_tasks() = end.tasks();
  return end;
}

void Reporter::on_timer(Instant now) {
  if (signing_off()) farewell_.pass(now);
}

// No relay will miss a robot that has never had one.
bool Reporter::signing_off() const {
  return pilot_.ended_at_rest() && pilot_.epoch() != Epoch{} && !farewell_.over();
}

}  // namespace leash::robot
