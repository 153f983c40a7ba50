// What a robot tells its relay about itself: its profile, its state, telemetry and its sign-off.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "base/fading_mean.h"
#include "robot/camera_period.h"
#include "robot/pilot/pilot.h"
#include "robot/relays/attachment.h"
#include "robot/whereabouts.h"
#include "wire/farewell.h"

namespace leash::robot {

// What each frame says in place of a heartbeat.
wire::Progress progress_of(Instant now, const Pilot& pilot);

// As in wire::Telemetry.
struct Archiving {
  Duration behind{};
  std::uint32_t clips_unarchived = 0;
  bool bucket_fails = false;
  std::uint32_t clips_refused = 0;
  std::vector<wire::Recording> recordings;
};

class Reporter {
 public:
  Reporter(Instant now, const Pilot& pilot) : pilot_(pilot), next_telemetry_(now) {}

  void on_frame(Instant now, Instant captured, std::size_t bytes);
  [[nodiscard]] const CameraPeriod& camera() const { return camera_; }

  void set_fix(const std::optional<Fix>& fix) { fix_ = fix; }
  void set_note(std::string_view note);
  void set_restraints(std::string_view words);
  void set_archiving(Archiving archiving);
  void set_log_space(Instant now, std::uint64_t bytes_written, std::uint64_t bytes_free);
  void set_measured(std::optional<double> metres);
  void set_plea(Instant now, const std::optional<wire::Plea>& plea);
  // That of the first interface. True if it has roamed.
  bool set_radio(const wire::Radio& radio) {
    return std::exchange(radio_, radio).cell() != radio.cell();
  }
  // Its frames now take another interface than the primary has booked them on.
  [[nodiscard]] bool has_changed_radio(const RelayLink& primary) const {
    return primary.channel.interface_use().frames != told_interface_;
  }
  void count_malformed() { telemetry_.set_malformed(telemetry_.malformed() + 1); }

  // For any relay.
  void fill_profile(const RelayLink& to, wire::Profile& profile) const;
  // For the primary alone.
  void fill_state(Instant now, const RelayLink& primary, wire::Heartbeat& beat);
  void on_attached(Instant now) { next_telemetry_ = now; }
  void on_timer(Instant now);
  // The primary has echoed the heartbeat that left at `asked`.
  void on_echo(Instant asked) { farewell_.on_echo(asked); }
  // A heartbeat should go to the primary at once.
  [[nodiscard]] bool has_news(Instant now, const RelayLink* primary) const;

  // The sign-off goes out once the Pilot has ended at rest. Returns the same for the log.
  log::End prepare_sign_off(std::span<const std::string_view> unfinished);
  [[nodiscard]] bool signing_off() const;

  static constexpr Duration kSignOffPeriod = 50ms;

 private:
  void fill_telemetry(wire::Telemetry& telemetry) const;

  const Pilot& pilot_;
  CameraPeriod camera_;
  FadingMean<Duration> camera_lag_;
  FadingMean<> frame_bytes_;
  std::optional<Fix> fix_;
  wire::Radio radio_;
  wire::Telemetry telemetry_;  // The parts that the Pilot does not know.
  std::vector<wire::Recording> recordings_;
  Instant next_telemetry_;
  std::uint64_t spun_mm_ = 0;  // That odometry counted while the robot got nowhere.
  std::uint64_t told_changes_ = 0;
  std::size_t told_interface_ = 0;
  bool told_trouble_ = false;
  wire::SignOff sign_off_;
  wire::Farewell farewell_;
};

}  // namespace leash::robot
