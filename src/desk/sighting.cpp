#include "desk/sighting.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/time.h"
#include "wire/stamp.h"

namespace leash::desk {
namespace {

using wire::GazeReport;

constexpr Duration kWordLasts = 1500ms;
constexpr std::size_t kLabelsKept = 64;
// Of a lease, the next frame and the robot's log take about so much.
constexpr Duration kNeededOfLease = 100ms;

}  // namespace

void Sighting::fill(Instant now, wire::Gaze& gaze) const {
  gaze.set_robot(robot_);
  gaze.set_desk(id_);
  gaze.set_sent_us(wire::to_wire(now));
  if (!picture_) return;
  gaze.set_boot(word_.boot());
  gaze.set_seen_us(wire::to_wire(seen_));
}

void Sighting::on_report(Instant now, const std::string& relay, const GazeReport& report) {
  if (report.desk() == id_) reports_[relay] = {now, report};
}

bool Sighting::on_sight(Instant now, const std::string& relay, wire::Sight& sight) {
  if (sight.robot() != robot_) return false;
  if (!sight.has_picture()) {
    const Instant asked = wire::to_instant(sight.gaze_sent_us());
    const bool is_first = heard_ == Instant::min();
    if (sight.desk() != id_ || asked > now) return false;
    if (!is_first && sight.gaze_sent_us() <= word_.gaze_sent_us()) return false;
    if (sight.boot() != word_.boot()) picture_.reset();
    round_trip_.add(now - asked, is_first ? 1 : 4);
    word_.Swap(&sight);
    heard_ = now;
    relay_ = relay;
    return false;
  }
  wire::Sight::Picture& picture = *sight.mutable_picture();
  const Instant captured = wire::to_instant(picture.captured_us());
  // Only an answer of the same boot can date a picture.
  if (!is_heard(now) || sight.boot() != word_.boot() || (picture_ && captured <= seen_))
    return false;
  seen_ = captured;
  picture_ = {
      ++serial_, std::move(*picture.mutable_jpeg()),
      wire::to_instant(word_.gaze_sent_us()) - (wire::to_instant(word_.sent_us()) - captured)};
  if (picture.has_frame()) {
    picture_age_.add(now - picture_->captured, 4);
    picture.clear_jpeg();
    if (labels_.size() == kLabelsKept) labels_.pop_front();
    labels_.push_back({serial_, picture, relay});
  }
  return true;
}

bool Sighting::is_heard(Instant now) const { return heard_ >= now - kWordLasts; }

const Sighting::Label* Sighting::label(std::uint64_t serial) const {
  const auto found = std::ranges::find(labels_, serial, &Label::serial);
  return found == labels_.end() ? nullptr : &*found;
}

Duration Sighting::lag() const {
  const Duration least = round_trip_.get() + Duration(word_.profile().camera_us());
  return label(serial_) != nullptr ? picture_age_.get() : least;
}

const GazeReport* Sighting::report_of(Instant now, const std::string& relay) const {
  const auto found = reports_.find(relay);
  return found == reports_.end() || found->second.at < now - kWordLasts ? nullptr
                                                                        : &found->second.report;
}

bool Sighting::is_unknown_to(Instant now, const std::vector<std::string>& relays) const {
  return !relays.empty() && std::ranges::all_of(relays, [&](const std::string& relay) {
    const GazeReport* report = report_of(now, relay);
    return report != nullptr && report->finding() == GazeReport::UNKNOWN_ROBOT;
  });
}

std::string Sighting::why_unheard(Instant now, const std::vector<std::string>& relays) const {
  std::vector<std::string> mute;
  for (const std::string& relay : relays) {
    if (report_of(now, relay) == nullptr) mute.push_back(relay);
  }
  const std::string of_mute =
      fmt::format("{} gave no answer, as a relay does that is down, or too old to pass pictures on",
                  fmt::join(mute, ", "));
  const GazeReport* best = nullptr;
  for (const auto& [relay, last] : reports_) {
    if (report_of(now, relay) == nullptr) continue;
    if (best == nullptr || last.report.finding() > best->finding()) best = &last.report;
  }
  if (best == nullptr)
    return mute.empty()
               ? "no relay has answered; check the address, and that the key is for that site"
               : of_mute;
  const std::string rest = mute.empty() ? "" : "; " + of_mute;
  switch (best->finding()) {
    case GazeReport::PASSED_ON:
      return fmt::format(
          "its relay heard {} {:.1f} s ago, but it gives no answer; if that lasts, its software "
          "is too old to show pictures, so upgrade it",
          robot_, best->silent_ms() / 1e3);
    case GazeReport::STANDBY:
      return fmt::format("{} is running, but no relay that answers steers it{}", robot_, rest);
    case GazeReport::SILENT:
      return fmt::format("{} has been silent for {:.0f} s{}", robot_, best->silent_ms() / 1e3,
                         rest);
    case GazeReport::UNKNOWN_ROBOT:
      return fmt::format("no relay that answers hears a robot named {}{}", robot_, rest);
    default:
      return "a relay has just started, or waits for the others; see `leash status`" + rest;
  }
}

std::string Sighting::obstacle(Instant now) const {
  if (!word_.hindrance().empty()) return word_.hindrance();
  if (const GazeReport* report = report_of(now, relay_); report && !report->obstacle().empty())
    return report->obstacle();
  const Duration lease(word_.profile().accept_within_us());
  if (lag() > lease - kNeededOfLease) {
    return fmt::format(
        "the link is too slow: a command is back at the robot {} ms after its picture was taken. "
        "The robot acts on no picture that is over {} ms old, so driving needs under {} ms",
        lag() / 1ms, lease / 1ms, (lease - kNeededOfLease) / 1ms);
  }
  if (picture_ && picture_->captured >= now - kWordLasts) return "";
  return "no fresh picture comes from the robot's camera";
}

}  // namespace leash::desk
