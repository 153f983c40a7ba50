#include "ros/orders.h"

#include <fmt/format.h>

#include <algorithm>
#include <type_traits>
#include <utility>

#include "log/hindrance.h"

namespace leash::ros {
namespace {

using enum StopTopic::State;

constexpr const char* kNoteFile = "ros_publishers.json";

std::string file_for(std::string topic) {
  std::ranges::replace(topic, '/', '.');
  return "stopped" + topic;
}

}  // namespace

Orders::Orders(const io::Clock& clock, const Settings& settings, Base& base,
               host::DeployedRobot& robot, host::Voice voice)
    : clock_(clock),
      settings_(settings),
      base_(base),
      robot_(robot),
      voice_(std::move(voice)),
      rules_(clock.now(), settings.stops, io::kernel_boot()) {
  Rules::Restraints saved{.held = robot.restraints().take().held,
                          .limit_um_s = robot.restraints().speed_limit_um_s()};
  for (const std::string& name : settings.stops) {
    const std::string if_inherited =
        fmt::format("a stop on {} stands from before the restart; to release it: {}", name,
                    release_command(settings, "stop"));
    topics_.push_back({name, robot.restraints().add_mark(file_for(name), if_inherited)});
    saved.stopped_by_hand.push_back(topics_.back().saved_stop.is_set());
  }
  read_clocks();
  const Result<> read = rules_.inherit(saved, robot.restraints().open_note(kNoteFile));
  if (!read) {
    voice_.warn(fmt::format("{} cannot be read, which counts as a stop by hand: {}", kNoteFile,
                            read.error().message));
  }
  review();
  robot.restraints().set_note(rules_.note());
}

Orders::~Orders() { robot_.restraints().set_note(rules_.note()); }

Instant Orders::read_clocks() {
  for (;;) {
    const Instant now = clock_.now();
    const WallTime wall = clock_.wall();
    // A pause between the readings would look like a step.
    if (clock_.now() - now > 1ms) continue;
    rules_.set_wall_lead(wall.time_since_epoch() - now.time_since_epoch());
    return now;
  }
}

auto Orders::obey(auto event) {
  const std::lock_guard lock(mutex_);
  const Instant now = read_clocks();
  if constexpr (std::is_void_v<decltype(event(now))>) {
    event(now);
    apply(now);
  } else {
    auto result = event(now);
    apply(now);
    return result;
  }
}

void Orders::go_deaf() {
  obey([&](Instant now) { rules_.go_deaf(now); });
}

void Orders::forget_publishers() {
  obey([&](Instant) { rules_.forget_publishers(); });
}

void Orders::listen() {
  obey([&](Instant now) { rules_.listen(now); });
}

void Orders::on_stop(std::size_t index, const Origin& origin, bool stop) {
  obey([&](Instant now) { rules_.on_stop(now, index, origin, stop); });
}

void Orders::on_presence(std::size_t index, PublisherId id, QosLevel reader, Presence presence) {
  obey([&](Instant now) { rules_.on_presence(now, index, id, reader, presence); });
}

void Orders::on_restraint(PublisherId id, std::uint64_t number, bool found) {
  obey([&](Instant now) { rules_.on_restraint(now, id, number, found); });
}

// Every image and reading comes here too, and changes nothing.
void Orders::on_known(PublisherId id, std::uint64_t number) {
  const std::lock_guard lock(mutex_);
  const Instant now = read_clocks();
  if (rules_.on_known(now, id, number)) apply(now);
}

void Orders::on_release(const Origin& origin, std::string_view what) {
  obey([&](Instant now) {
    const Result<Rules::Release> release = rules_.on_release(now, origin, what);
    if (!release) return warnings_.say(now, "a release was refused: " + release.error().message);
    if (*release == Rules::Release::kNothing) return;
    if (*release == Rules::Release::kClearFault) robot_.base().clear_fault();
    apply(now);
    voice_.inform(fmt::format("released: {}", what));
    for (std::size_t i = 0; i < topics_.size(); ++i) {
      if (verdict_.stops[i] != kPressed) continue;
      voice_.warn(topics_[i].name + " still says true, and holds the robot");
    }
  });
}

void Orders::on_hold(const Origin& origin, bool hold) {
  obey([&](Instant now) {
    if (rules_.on_hold(now, origin, hold)) return;
    warn_of_stricter(now, settings_.hold, lift_hold_command(settings_));
  });
}

void Orders::on_limit(const Origin& origin, double m_s) {
  obey([&](Instant now) {
    if (rules_.on_limit(now, origin, host::Restraints::to_limit_um_s(m_s))) return;
    warn_of_stricter(now, settings_.speed_limit, lift_limit_command(settings_));
  });
}

bool Orders::on_instruction(const Origin& origin, std::string_view text) {
  return obey([&](Instant now) {
    const ChoiceTopic::Verdict verdict = rules_.on_instruction(now, origin, text);
    if (verdict == ChoiceTopic::Verdict::kPassedOver) {
      warnings_.say(now,
                    "an instruction was passed over, since it repeats its publisher's last or may "
                    "be older than the robot's; to give it anew, send an empty one first");
    }
    return verdict == ChoiceTopic::Verdict::kObey;
  });
}

bool Orders::on_task(const Origin& origin, std::optional<Word> start) {
  return obey([&](Instant now) { return rules_.on_task(now, origin, start); });
}

void Orders::on_effect(const Origin& origin, ChoiceTopic::Effect effect) {
  obey([&](Instant now) { rules_.on_effect(now, origin, effect); });
}

std::optional<std::string> Orders::on_pin(const Origin& origin, const std::string& json) {
  return obey([&](Instant now) {
    Rules::Pinning pinning = rules_.on_pin(now, origin, json);
    if (pinning.passed_over) {
      warnings_.say(now,
                    "a model pin was passed over, since it repeats its publisher's last or may be "
                    "older than the robot's; to give it anew, send {} first");
    }
    return std::move(pinning.pin);
  });
}

void Orders::on_refused_pin(const Origin& origin, const std::string& json) {
  obey([&](Instant now) { rules_.on_refused_pin(now, origin, json); });
}

void Orders::review() {
  obey([](Instant) {});
}

bool Orders::awaits_lease(std::size_t index) {
  return obey([&](Instant) { return rules_.awaits_lease(index); });
}

void Orders::warn_of_stricter(Instant now, const std::string& topic,
                              const std::string& how_to_lift) {
  warnings_.say(now, fmt::format("a message on {} is a repeat, or may be old, so another "
                                 "publisher's stricter one stands; to lift that: {}",
                                 topic, how_to_lift));
}

void Orders::report() {
  const std::lock_guard lock(mutex_);
  for (std::size_t i = 0; i < topics_.size(); ++i) {
    Topic& topic = topics_[i];
    // A press is a topic that works.
    const StopTopic::State state = verdict_.stops[i] == kPressed ? kClear : verdict_.stops[i];
    if (std::exchange(topic.reported, state) == state) continue;
    if (state == kClear) {
      voice_.inform(topic.name + " works now");
    } else {
      voice_.warn(fmt::format("held by {}: {}", topic.name, advice(topic.name, state)));
    }
  }
}

std::string Orders::advice(const std::string& topic, StopTopic::State state) const {
  const std::string without =
      ", or drive without it: " + release_command(settings_, "without " + topic);
  switch (state) {
    case kUnheard:
      return "the robot is held until a node repeats false on it at 10 Hz; start that node" +
             without;
    case kSourceLost:
      return "a node that published it, now or before a restart, has gone or fallen silent; start "
             "that node again, or, if it relies on a lease, have it speak again and latch its "
             "word" +
             without;
    case kUnwatched:
      return "the death of one of its publishers would not be seen within a second; have each "
             "repeat its word at 10 Hz, or, on this computer, be reliable and offer a liveliness "
             "lease of 1 s or less; from another computer, words must come within 0.9 s, and "
             "pings over IPv4 be answered";
    default:
      return "it was stopped by hand, or a command's word was lost; to release it: " +
             release_command(settings_, "stop");
  }
}

void Orders::apply(Instant now) {
  const bool faulted = log::is_base_fault(robot_.hindrance());
  if (!std::exchange(faulted_, faulted) && faulted) rules_.on_fault(now);
  const bool was_catching_up = std::exchange(verdict_, rules_.review(now)).catching_up;
  const auto& [by_hand, held, limit_um_s] = verdict_.restraints;
  // These two come first, so that the robot is never let go without them.
  robot_.restraints().set_hold(held);
  if (robot_.restraints().speed_limit_um_s() != limit_um_s) {
    robot_.restraints().set_speed_limit(limit_um_s / 1e6);
  }
  StopTopic::State worst = kClear;
  for (const StopTopic::State state : verdict_.stops) worst = std::max(worst, state);
  if (worst == kClear && !verdict_.catching_up) {
    base_.allow_until(verdict_.until);
  } else if (verdict_.catching_up || (worst != kSourceLost && worst != kUnwatched)) {
    base_.stop(log::Hindrance::LOCAL_STOP);
  } else {
    base_.stop(worst == kSourceLost ? log::Hindrance::STOP_SOURCE_LOST
                                    : log::Hindrance::STOP_SOURCE_UNWATCHED);
  }
  for (std::size_t i = 0; i < topics_.size(); ++i) topics_[i].saved_stop.set(by_hand[i]);
  if (auto note = rules_.take_note(now)) robot_.restraints().set_note(*std::move(note));
  if (was_catching_up == verdict_.catching_up) return;
  voice_.inform(verdict_.catching_up
                    ? "an order may have been missed, so the robot waits for it to come again"
                    : "every node has had time to give its orders");
}

}  // namespace leash::ros
