#include "ros/stops.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace leash::ros {
namespace {

using enum StopTopic::State;

// A publisher that is left repeating a release must not undo the next stop.
constexpr Duration kLeastReleaseGap = 3s;

std::string file_for(std::string topic) {
  std::ranges::replace(topic, '/', '.');
  return "stopped" + topic;
}

}  // namespace

Stops::Stops(const io::Clock& clock, const Settings& settings, Base& base,
             host::DeployedRobot& robot, host::Voice voice)
    : clock_(clock), settings_(settings), base_(base), robot_(robot), voice_(std::move(voice)) {
  for (const std::string& name : settings.stops) {
    const std::string if_inherited =
        fmt::format("a stop on {} stands from before the restart; to release it: {}", name,
                    release_command(settings, "stop"));
    topics_.push_back({name, robot.restraints().add_flag(file_for(name), if_inherited)});
  }
  apply();
}

void Stops::on_word(std::size_t index, Origin origin, bool stop) {
  const std::lock_guard lock(mutex_);
  topics_[index].rules.on_word(clock_.now(), origin, stop);
  apply();
}

void Stops::on_presence(std::size_t index, PublisherId id, Presence presence) {
  const std::lock_guard lock(mutex_);
  topics_[index].rules.on_presence(clock_.now(), id, presence);
  apply();
}

void Stops::on_release(PublisherId id, std::string_view what) {
  const std::lock_guard lock(mutex_);
  const Instant now = clock_.now();
  what = what.substr(0, 300);
  const bool repeated = std::ranges::any_of(releases_, [&](const Release& earlier) {
    return earlier.publisher == id && earlier.what == what && earlier.at > now - kLeastReleaseGap;
  });
  releases_.push_back({id, std::string(what), now});
  if (repeated) return;
  if (const Result<> released = release(what); !released) {
    return voice_.warn("a release was refused: " + released.error().message);
  }
  apply();
  voice_.inform(fmt::format("released: {}", what));
  for (const Topic& topic : topics_) {
    if (topic.state == kPressed) voice_.warn(topic.name + " still says true, and holds the robot");
  }
}

Result<> Stops::release(std::string_view what) {
  if (what == "fault") {
    robot_.base().clear_fault();
    return {};
  }
  if (what == "stop") {
    for (Topic& topic : topics_) topic.rules.unlatch();
    return {};
  }
  for (Topic& topic : topics_) {
    if (what != "without " + topic.name) continue;
    topic.rules.do_without_lost_sources(clock_.now());
    return {};
  }
  return fail(R"({:?} is not "stop", "fault", or "without" and one of [{}])", what,
              fmt::join(settings_.stops, ", "));
}

void Stops::forget_publishers() {
  const std::lock_guard lock(mutex_);
  for (Topic& topic : topics_) topic.rules.forget_publishers(clock_.now());
  apply();
}

void Stops::review() {
  const std::lock_guard lock(mutex_);
  apply();
}

void Stops::report() {
  const std::lock_guard lock(mutex_);
  apply();
  for (Topic& topic : topics_) {
    // A press is a topic that works.
    const StopTopic::State state = topic.state == kPressed ? kClear : topic.state;
    if (std::exchange(topic.reported, state) == state) continue;
    if (state == kClear) {
      voice_.inform(topic.name + " works now");
    } else {
      voice_.warn(fmt::format("held by {}: {}", topic.name, advice(topic.name, state)));
    }
  }
}

std::string Stops::advice(const std::string& topic, StopTopic::State state) const {
  const std::string without =
      ", or drive without it: " + release_command(settings_, "without " + topic);
  switch (state) {
    case kUnheard:
      return "the robot is held until a node repeats false on it at 10 Hz; start that node" +
             without;
    case kSourceLost:
      return "a node that published it has gone or fallen silent; start that node again" + without;
    case kUnwatched:
      return "the death of one of its publishers would not be seen within a second; have each "
             "repeat its word at 10 Hz, or offer a liveliness lease of 1 s or less";
    default:
      return "it was stopped by hand, or a command's word was lost; to release it: " +
             release_command(settings_, "stop");
  }
}

void Stops::apply() {
  const Instant now = clock_.now();
  StopTopic::State worst = kClear;
  Instant clear_until = kNever;
  for (Topic& topic : topics_) {
    topic.state = topic.rules.review(now);
    topic.saved_stop.set(topic.rules.must_be_saved(now));
    worst = std::max(worst, topic.state);
    clear_until = std::min(clear_until, topic.rules.clear_until());
  }
  if (worst == kClear) return base_.allow_until(clear_until);
  base_.stop(worst == kSourceLost  ? log::Hindrance::STOP_SOURCE_LOST
             : worst == kUnwatched ? log::Hindrance::STOP_SOURCE_UNWATCHED
                                   : log::Hindrance::LOCAL_STOP);
}

}  // namespace leash::ros
