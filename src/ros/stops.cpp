#include "ros/stops.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace leash::ros {
namespace {

using Hold = StopTopic::State;

std::string file_for(std::string topic) {
  std::ranges::replace(topic, '/', '.');
  return "stopped" + topic;
}

std::string advice(Hold state, const std::string& topic) {
  const std::string release = fmt::format(
      "ros2 topic pub --once --keep-alive 4 {} std_msgs/msg/Bool '{{data: false}}'", topic);
  switch (state) {
    case Hold::kUnheard:
      return "the robot is held until this topic first says false";
    case Hold::kSourceLost:
      return "a node that published it has gone or fallen silent; start that node again, or "
             "drive without it: " +
             release;
    case Hold::kStoppedByHand:
      return "it was stopped by hand, or a command's word was lost; to release it: " + release;
    default:
      return "";
  }
}

}  // namespace

Stops::Stops(const io::Clock& clock, const std::vector<std::string>& names, Base& base,
             io::Disk& disk, host::Voice voice)
    : clock_(clock), base_(base), disk_(disk), voice_(std::move(voice)) {
  for (const std::string& name : names) {
    const bool stopped = disk.size_of(file_for(name)).value_or(0).has_value();
    topics_.push_back({name, StopTopic(stopped)});
    handled_.push_back({.saved_stop = stopped});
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

void Stops::forget_publishers() {
  const std::lock_guard lock(mutex_);
  for (Topic& topic : topics_) topic.rules.forget_publishers(clock_.now());
  apply();
}

bool Stops::review() {
  bool released = false;
  std::unique_lock lock(mutex_);
  apply();
  for (std::size_t i = 0; i < topics_.size(); ++i) {
    const StopTopic& rules = topics_[i].rules;
    Handled& handled = handled_[i];
    released |= handled.releases != rules.releases_by_hand();
    handled.releases = rules.releases_by_hand();
    if (std::exchange(handled.saved_stop, rules.stopped_by_hand()) == rules.stopped_by_hand()) {
      continue;
    }
    lock.unlock();
    const std::string file = file_for(topics_[i].name);
    const Result<> saved =
        handled.saved_stop ? disk_.create(file).map([](auto&&) {}) : disk_.remove(file);
    if (!saved)
      voice_.warn("a restart will forget what was done by hand: " + saved.error().message);
    lock.lock();
  }
  return released;
}

void Stops::report() {
  for (std::size_t i = 0; i < topics_.size(); ++i) {
    const std::string& name = topics_[i].name;
    std::unique_lock lock(mutex_);
    Hold state = topics_[i].state;
    const bool quiet = topics_[i].rules.has_quiet_source(clock_.now());
    lock.unlock();
    if (quiet && !std::exchange(handled_[i].told_of_quiet, true)) {
      voice_.warn(fmt::format(
          "a node does not repeat its word on {}, so unless it offers a liveliness lease, its "
          "death can go unnoticed for 20 s; publish at 10 Hz to make that half a second",
          name));
    }
    // A press is a topic that works.
    if (state == Hold::kPressed) state = Hold::kClear;
    if (std::exchange(handled_[i].reported, state) == state) continue;
    if (state == Hold::kClear) {
      voice_.inform(name + " works now");
    } else {
      voice_.warn(fmt::format("held by {}: {}", name, advice(state, name)));
    }
  }
}

void Stops::apply() {
  bool asked = false;
  bool lost = false;
  for (Topic& topic : topics_) {
    topic.state = topic.rules.review(clock_.now());
    lost |= topic.state == Hold::kSourceLost;
    asked |= topic.state != Hold::kSourceLost && topic.state != Hold::kClear;
  }
  base_.set_stop(asked || lost,
                 asked ? log::Hindrance::LOCAL_STOP : log::Hindrance::STOP_SOURCE_LOST);
}

}  // namespace leash::ros
