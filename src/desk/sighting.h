// What a desk has heard from one robot, and of it.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "base/fading_mean.h"
#include "units/units.h"
#include "wire/messages.pb.h"

namespace leash::desk {

struct Picture {
  std::uint64_t serial = 0;  // Rises. A command names its picture by this.
  std::string jpeg;
  // On the desk's clock. It is early by the way to the robot, so the age that follows from it is
  // never too low, and is the age that the robot would find in a command that was sent now.
  Instant captured;
};

class Sighting {
 public:
  // What a plan for a picture must say, and the relay that the picture came by.
  struct Label {
    std::uint64_t serial = 0;
    wire::Sight::Picture picture;  // With no JPEG.
    std::string relay;
  };

  Sighting(std::string robot, std::uint64_t id) : robot_(std::move(robot)), id_(id | 1) {}

  void fill(Instant now, wire::Gaze& gaze) const;
  void on_report(Instant now, const std::string& relay, const wire::GazeReport& report);
  // True if it brings a new picture.
  bool on_sight(Instant now, const std::string& relay, wire::Sight& sight);

  [[nodiscard]] const std::string& robot() const { return robot_; }
  // The robot's last answer, and whether that is recent.
  [[nodiscard]] const wire::Sight& word() const { return word_; }
  [[nodiscard]] bool is_heard(Instant now) const;
  [[nodiscard]] const std::optional<Picture>& picture() const { return picture_; }
  void forget_picture() { picture_.reset(); }
  [[nodiscard]] const Label* label(std::uint64_t serial) const;

  // `relays` are all that the site has.
  [[nodiscard]] bool is_unknown_to(Instant now, const std::vector<std::string>& relays) const;
  [[nodiscard]] std::string why_unheard(Instant now, const std::vector<std::string>& relays) const;
  // Empty if a person could drive it.
  [[nodiscard]] std::string obstacle(Instant now) const;

 private:
  struct Report {
    Instant at;
    wire::GazeReport report;
  };

  // From a capture until a command for it is back at the robot.
  [[nodiscard]] Duration lag() const;
  [[nodiscard]] const wire::GazeReport* report_of(Instant now, const std::string& relay) const;

  std::string robot_;
  std::uint64_t id_;
  std::map<std::string, Report> reports_;  // By relay.
  wire::Sight word_;
  Instant heard_ = Instant::min();
  std::string relay_;  // That it was last heard by.
  FadingMean<Duration> round_trip_;
  FadingMean<Duration> picture_age_;  // As those to drive by arrive.
  std::optional<Picture> picture_;
  Instant seen_ = Instant::min();     // The last one's capture, on the robot's clock.
  std::uint64_t serial_ = id_ >> 16;  // So another desk's picture names none of these.
  std::deque<Label> labels_;
};

}  // namespace leash::desk
