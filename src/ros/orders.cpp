#include "ros/orders.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "log/hindrance.h"

namespace leash::ros {
namespace {

using enum StopTopic::State;

constexpr const char* kNoteFile = "ros_publishers.json";

std::string file_for(std::string topic) {
  std::ranges::replace(topic, '/', '.');
  return std::string(host::kStopMark) + topic;
}

}  // namespace

Orders::Orders(const io::Clock& clock, const Settings& settings, Base& base,
               host::DeployedRobot& robot, host::Voice voice)
    : clock_(clock), settings_(settings), base_(base), robot_(robot), voice_(std::move(voice)) {
  host::Restraints& restraints = robot.restraints();
  std::vector<bool> marked;
  for (const std::string& name : settings.stops) {
    const std::string if_inherited =
        fmt::format("a stop on {} stands from before the restart; to release it: {}", name,
                    release_command(settings, "stop"));
    topics_.push_back({name, restraints.add_mark(file_for(name), if_inherited)});
    marked.push_back(topics_.back().mark.is_set());
  }
  const Result<std::string> note = restraints.open_note(kNoteFile);
  Result<> read;
  restraints.change([&](orders::Set& set) {
    rules_.emplace(clock.now(), set, settings.stops, io::kernel_boot());
    read_clocks();
    read = rules_->inherit(marked, note);
    if (robot.had_saved_pin()) rules_->leave_pin_to_robot();
  });
  if (!read) {
    voice_.warn(fmt::format("{} cannot be read, which counts as a stop: {}", kNoteFile,
                            read.error().message));
  }
  review();
  restraints.set_note(kNoteFile, rules_->note());
}

Orders::~Orders() { robot_.restraints().set_note(kNoteFile, rules_->note()); }

Instant Orders::read_clocks() {
  for (;;) {
    const Instant now = clock_.now();
    const WallTime wall = clock_.wall();
    // A pause between the readings would look like a step.
    if (clock_.now() - now > 1ms) continue;
    rules_->set_wall_lead(wall.time_since_epoch() - now.time_since_epoch());
    return now;
  }
}

void Orders::obey(const std::function<void(Instant)>& event) {
  const std::lock_guard lock(mutex_);
  const Instant now = read_clocks();
  const bool was_catching_up = verdict_.catching_up;
  rules_->on_fleet_orders(now, robot_.tasks().fleet_orders().begun);
  std::vector<bool> marked;
  // This comes first, so that the robot is never let go without what it sets.
  robot_.restraints().change([&](const orders::Set& set) {
    event(now);
    verdict_ = rules_->review(now);
    lacks_stop_node_ = std::ranges::any_of(set.all(), [](const orders::Restraint& one) {
      return one.key.source == orders::Source::kNoStopNode;
    });
    for (std::size_t i = 0; i < topics_.size(); ++i) marked.push_back(rules_->is_marked(i));
  });
  tell_base();
  for (std::size_t i = 0; i < topics_.size(); ++i) topics_[i].mark.set(marked[i]);
  if (auto note = rules_->take_note(now)) robot_.restraints().set_note(kNoteFile, *std::move(note));
  if (was_catching_up == verdict_.catching_up) return;
  voice_.inform(verdict_.catching_up
                    ? "an order may have been missed, so the robot waits for it to come again"
                    : "every node has had time to give its orders");
}

void Orders::tell_base() {
  StopTopic::State worst = kClear;
  for (const StopTopic::State state : verdict_.stops) worst = std::max(worst, state);
  if (worst == kPressed) return base_.stop(log::Hindrance::LOCAL_STOP);
  if (verdict_.catching_up || verdict_.awaits_word || (worst == kUnheard && !lacks_stop_node_)) {
    return base_.stop(log::Hindrance::AWAITS_NODES);
  }
  if (worst == kClear) return base_.allow_until(verdict_.until);
  base_.stop(worst == kUnwatched ? log::Hindrance::STOP_SOURCE_UNWATCHED
             : worst == kRemote  ? log::Hindrance::STOP_SOURCE_REMOTE
                                 : log::Hindrance::STOP_SOURCE_LOST);
}

void Orders::go_deaf() {
  obey([&](Instant now) { rules_->go_deaf(now); });
}

void Orders::forget_publishers() {
  obey([&](Instant) { rules_->forget_publishers(); });
}

void Orders::listen() {
  obey([&](Instant now) { rules_->listen(now); });
}

void Orders::on_stop(std::size_t index, const Origin& origin, bool stop) {
  obey([&](Instant now) { rules_->on_stop(now, index, origin, stop); });
}

void Orders::on_presence(std::size_t index, PublisherId id, bool there) {
  obey([&](Instant now) { rules_->on_presence(now, index, id, there); });
}

void Orders::on_restrainer(const std::string& topic, PublisherId id, QosLevel reader, bool there) {
  obey([&](Instant now) { rules_->on_restrainer(now, id, topic, reader, there); });
}

void Orders::on_drops(Instant since, bool reliable) {
  obey([&](Instant now) { rules_->on_drops(now, since, reliable); });
}

std::set<std::string> Orders::topics_to_ask() {
  const std::lock_guard lock(mutex_);
  return rules_->topics_to_ask();
}

void Orders::on_count(PublisherId id, std::uint64_t number, Instant as_of) {
  std::unique_lock lock(mutex_);
  if (!rules_->on_count(clock_.now(), id, number, as_of)) return;
  lock.unlock();
  review();
}

void Orders::on_restraint(PublisherId id, std::uint64_t number, bool found) {
  obey([&](Instant now) { rules_->on_restraint(now, id, number, found); });
}

// Every image and reading comes here too, and changes nothing.
void Orders::on_known(PublisherId id, std::uint64_t number) {
  std::unique_lock lock(mutex_);
  if (!rules_->on_known(clock_.now(), id, number)) return;
  lock.unlock();
  review();
}

void Orders::on_shared_sensor(const std::string& topic) {
  obey([&](Instant) { rules_->on_shared_sensor(topic); });
}

void Orders::on_release(const Origin& origin, std::string_view what) {
  Rules::Release outcome = Rules::Release::kNothing;
  obey([&](Instant now) {
    const Result<Rules::Release> release = rules_->on_release(now, origin, what);
    if (!release) return warnings_.say(now, "a release was refused: " + release.error().message);
    outcome = *release;
  });
  if (outcome == Rules::Release::kNothing) return;
  voice_.inform(outcome == Rules::Release::kDone
                    ? fmt::format("released: {:.300}", what)
                    : fmt::format("nothing stood that \"{}\" lifts", what));
  const std::lock_guard lock(mutex_);
  for (std::size_t i = 0; i < topics_.size(); ++i) {
    if (verdict_.stops[i] != kPressed) continue;
    voice_.warn(topics_[i].name + " still says true, and holds the robot");
  }
}

void Orders::on_hold(const Origin& origin, bool hold) {
  obey([&](Instant now) {
    if (!rules_->on_hold(now, origin, hold)) warn_of_stricter(now, settings_.hold);
  });
}

void Orders::on_limit(const Origin& origin, double m_s) {
  obey([&](Instant now) {
    if (rules_->on_limit(now, origin, host::Restraints::to_limit_um_s(m_s))) return;
    warn_of_stricter(now, settings_.speed_limit);
  });
}

bool Orders::is_idle() const {
  return robot_.tasks().fleet_orders().over && robot_.tasks().head().task == nullptr;
}

bool Orders::on_instruction(const Origin& origin, std::string_view text) {
  const bool idle = is_idle();
  ChoiceTopic::Verdict verdict{};
  obey([&](Instant now) {
    verdict = rules_->on_instruction(now, origin, text, idle);
    if (verdict != ChoiceTopic::Verdict::kPassedOver) return;
    warnings_.say(
        now, origin.other_computer
                 ? "an instruction from another computer was passed over, since it may be older "
                   "than the robot's task or park; send a task that " +
                       how_to_replace("tasks_id")
                 : "an instruction was passed over, since it repeats its publisher's last or may "
                   "be older than the robot's; to give it anew, send an empty one first");
  });
  return verdict == ChoiceTopic::Verdict::kObey;
}

Result<> Orders::on_task(const Origin& origin, std::optional<Word> start, Rules::Claim claim) {
  claim.idle = is_idle();
  bool fresh = false;
  obey([&](Instant now) { fresh = rules_->on_task(now, origin, start, claim); });
  if (fresh) return {};
  return fail(
      "it may have been sent before a park, or before another instruction or task; if it is still "
      "wanted, give it again {}",
      origin.other_computer || !claim.replaces.empty() ? "as one that " + how_to_replace("tasks_id")
                                                       : "in a few seconds with a new id");
}

void Orders::on_effect(const Origin& origin, ChoiceTopic::Effect effect) {
  obey([&](Instant now) { rules_->on_effect(now, origin, effect); });
}

void Orders::on_repeat(const Origin& origin, const RouteStart& route) {
  obey([&](Instant) { rules_->on_repeat(origin, route); });
}

void Orders::on_instruction_end() {
  obey([&](Instant) { rules_->on_instruction_end(); });
}

void Orders::on_task_end(const RouteStart& route) {
  obey([&](Instant) { rules_->on_task_end(route); });
}

std::optional<std::string> Orders::on_pin(const Origin& origin, const std::string& json,
                                          const std::string& replaces) {
  Rules::Pinning pinning;
  obey([&](Instant now) {
    pinning = rules_->on_pin(now, origin, json, replaces);
    if (!pinning.passed_over) return;
    warnings_.say(now,
                  "a model pin was passed over, since it repeats its publisher's last or may be "
                  "older than the robot's; send one that " +
                      how_to_replace("model_id"));
  });
  return std::move(pinning.pin);
}

void Orders::on_refused_pin(const Origin& origin, const std::string& json) {
  obey([&](Instant now) { rules_->on_refused_pin(now, origin, json); });
}

void Orders::review() {
  obey([](Instant) {});
}

std::string Orders::state() {
  std::string json;
  const std::lock_guard lock(mutex_);
  robot_.restraints().change([&](orders::Set& /*set*/) {
    std::vector<Rules::Halt> halts;
    for (const auto reason : log::led_by(robot_.hindrance(), robot_.hindrances())) {
      halts.push_back({log::code_of(reason), log::describe(reason)});
    }
    json = rules_->state(halts);
  });
  return json;
}

std::string Orders::how_to_replace(std::string_view key) const {
  return fmt::format(R"(has the "{}" of {} as its "replaces")", key, settings_.state);
}

void Orders::warn_of_stricter(Instant now, const std::string& topic) {
  warnings_.say(now, fmt::format("a message on {} is a repeat, may be old, or is another "
                                 "computer's, so a stricter one stands; to lift that: {}",
                                 topic, how_to_lift_by_name(settings_)));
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
  const std::set<std::string> earlier = std::exchange(reported_, {});
  robot_.restraints().change([&](const orders::Set& set) {
    for (const orders::Restraint& one : set.all()) {
      if (rules_of(one.key.source).released_by != "stop") continue;
      reported_.insert(fmt::format("held by {}; {}to release it: {}", one.describe(),
                                   one.key.source == orders::Source::kSharedTopic
                                       ? "give each node its own entry in stop_topics, or its own "
                                         "topic if it is a sensor, and then, "
                                       : "",
                                   release_command(settings_, "stop")));
    }
  });
  for (const std::string& sentence : reported_) {
    if (!earlier.contains(sentence)) voice_.warn(sentence);
  }
}

std::string Orders::advice(const std::string& topic, StopTopic::State state) const {
  const std::string without =
      ", or drive without it: " + release_command(settings_, "without " + topic);
  switch (state) {
    case kUnheard:
      return "the robot is held until a node repeats false on it at 10 Hz; start that node" +
             without;
    case kNodeLost:
      return "its node has gone or fallen silent; start that node again" + without;
    case kRemote:
      return "a publisher is on another computer, and nothing shows how long a radio has held its "
             "false back; run the stop node on the robot, and have other computers use " +
             settings_.hold;
    default:
      return "the death of one of its publishers would not be seen within a second; have each "
             "repeat its word at 10 Hz, since a liveliness lease does not count";
  }
}

}  // namespace leash::ros
