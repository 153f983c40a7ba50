#include "ros/dispatch.h"

#include <fmt/format.h>
#include <openssl/evp.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>
#include <span>
#include <stdexcept>
#include <utility>

#include "base/quotes.h"
#include "base/random.h"
#include "base/try.h"
#include "wire/network.h"

namespace leash::ros {
namespace {

using Json = nlohmann::json;

constexpr std::size_t kMaxMessageBytes = 1 << 20;

struct Key {
  std::string_view name;
  bool (Json::*is_right)() const noexcept = &Json::is_string;
  std::string_view kind = "a string";
};
constexpr Key kPinKeys[] = {{"version"}, {"fallback"}, {"replaces"}};
constexpr Key kRadioKeys[] = {{"cell"}, {"mbit_s", &Json::is_number, "a number"}};
constexpr Key kTaskKeys[] = {{"id"},
                             {"instruction"},
                             {"goal_image"},
                             {"replaces"},
                             {"after", &Json::is_string, "a task's id"},
                             {"priority", &Json::is_number, "a number"},
                             {"first", &Json::is_boolean, "true or false"},
                             {"finish", &Json::is_boolean, "true or false"},
                             {"cancel", &Json::is_boolean, "true or false"}};

Result<Json> parse_object(std::string_view text) {
  if (text.size() > kMaxMessageBytes) return fail("it is over {} bytes", kMaxMessageBytes);
  Json message = Json::parse(text, nullptr, false);
  if (!message.is_object()) return fail("it is not a JSON object");
  return message;
}

Result<> check_keys(const Json& message, std::span<const Key> keys) {
  for (const auto& [name, value] : message.items()) {
    const auto key = std::ranges::find(keys, name, &Key::name);
    if (key == keys.end()) return fail("{} is not one of its keys", in_quotes(name.substr(0, 100)));
    if (!(value.*key->is_right)()) return fail("{} must be {}", name, key->kind);
  }
  return {};
}

Result<Json> parse_radio(std::string_view text) {
  Json message = TRY(parse_object(text));
  TRY(check_keys(message, kRadioKeys));
  return message;
}

Result<robot::Pin> parse_pin(std::string_view text) {
  const Json message = TRY(parse_object(text));
  TRY(check_keys(message, kPinKeys));
  robot::Pin pin{message.value("version", ""), message.value("fallback", "")};
  TRY(host::check_pin(pin));
  return pin;
}

// Of a message that is too large, only the keys that say which task it is, and of what kind.
Json skim(std::string_view text) {
  const auto keep = [](int depth, Json::parse_event_t event, const Json& name) {
    if (depth > 1) throw std::invalid_argument("no key takes a list or an object");
    return event != Json::parse_event_t::key || name == "id" || name == "after" || name == "first";
  };
  try {
    Json message = Json::parse(text.substr(0, 16 * kMaxMessageBytes), keep, false);
    if (message.is_object()) message["instruction"] = nullptr;
    return message;
  } catch (const std::invalid_argument&) {
    return {};
  }
}

bool is_blank(const Json& value) {
  return value.is_string() && value.get_ref<const std::string&>().empty();
}

std::string replaces_in(const Json& message) {
  const auto id = message.find("replaces");
  return id != message.end() && id->is_string() ? id->get<std::string>() : "";
}

std::uint64_t hash_of(const Json& message, std::initializer_list<const char*> keys) {
  std::uint64_t hash = 0;
  for (const char* key : keys) {
    const auto value = message.find(key);
    // Only a flat value is safe to write out.
    const bool flat = value != message.end() && value->is_primitive();
    hash = stable_hash(flat ? value->dump() : "", hash);
  }
  return hash;
}

std::uint64_t goal_of(const Json& message) {
  return hash_of(message, {"instruction", "goal_image"});
}

std::uint64_t whole_of(const Json& message) {
  return hash_of(message, {"instruction", "goal_image", "after", "first", "priority"});
}

// What stands for a task that does not name the last one, which would show that it came after that.
std::optional<Word> start_in(const std::string& id, const Json& message) {
  const bool starts =
      message.contains("instruction") && (!message.contains("after") || is_blank(message["after"]));
  return starts ? std::optional(stable_hash(id, goal_of(message))) : std::nullopt;
}

Result<std::string> from_base64(const std::string& text) {
  std::string bytes(text.size(), '\0');
  const int size = EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                                   reinterpret_cast<const unsigned char*>(text.data()),
                                   static_cast<int>(text.size()));
  bytes.resize(std::max(size - (text.ends_with("==") ? 2 : text.ends_with('=') ? 1 : 0), 0));
  if (!text.empty() && !bytes.starts_with("\xff\xd8")) {
    return fail("goal_image must be a JPEG in base64, on one line");
  }
  return bytes;
}

// A model may name its values with bytes that are not UTF-8.
std::string dump(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::string_view word_for(TaskState state) {
  if (state == TaskState::kDone) return "done";
  if (state == TaskState::kDropped) return "dropped";
  return state == TaskState::kCancelled ? "cancelled" : "accepted";
}

}  // namespace

Dispatch::Dispatch(host::DeployedRobot& robot, Orders& orders, Publish status, Publish answers,
                   std::function<void()> on_untold, io::Warn warn)
    : robot_(robot),
      orders_(orders),
      boot_(fmt::format("{:016x}", static_cast<std::uint64_t>(robot.boot()))),
      status_(std::move(status)),
      answers_(std::move(answers)),
      on_untold_(std::move(on_untold)),
      warn_(std::move(warn)) {}

// No task may follow one from before the fleet manager's order.
std::optional<std::string> Dispatch::last_id() const {
  return robot_.tasks().fleet_orders().begun == orders_seen_ ? last_id_ : std::nullopt;
}

// It comes before the rules are asked, so the robot refuses a task if they have missed an order.
void Dispatch::look_at_fleet_orders() {
  const std::uint64_t begun = robot_.tasks().fleet_orders().begun;
  last_id_ = last_id();
  orders_seen_ = begun;
}

void Dispatch::on_instruction(const Origin& origin, const std::string& text) {
  look_at_fleet_orders();
  const bool only_parks = text.size() > wire::kMaxInstructionBytes;
  if (!orders_.on_instruction(origin, only_parks ? "" : text)) return;
  std::ignore = add({.instruction = text}, &host::DeployedRobot::set_task);  // The robot warns.
}

void Dispatch::on_task(const Origin& origin, std::string_view json) {
  const Result<Json> parsed = parse_object(json);
  const Json outline = json.size() > kMaxMessageBytes ? skim(json) : Json();
  const Json& message = parsed ? *parsed : outline;
  std::string id;
  if (const auto field = message.find("id"); field != message.end() && field->is_string()) {
    id = field->get<std::string>().substr(0, wire::kMaxNameBytes + 1);
  }
  const bool is_new = !known_.contains(id);
  const bool parks = message.contains("instruction") && is_blank(message["instruction"]);
  const std::optional<Word> start = is_new && !id.empty() ? start_in(id, message) : std::nullopt;
  look_at_fleet_orders();
  const auto before = known_.find(last_id_.value_or(""));
  const RouteStart route = start || before == known_.end()
                               ? RouteStart{origin.publisher, start.value_or(0)}
                               : before->second.route;
  const bool gives = message.contains("instruction");
  const Result<> fresh =
      orders_.on_task(origin, start, {is_new && gives ? replaces_in(message) : "", parks});
  if (!is_new && gives) orders_.on_repeat(origin, known_[id].route);
  const bool is_old = !fresh;
  const bool overtaken = is_old && !parks;
  bool replaces = !overtaken && may_replace_all(id, message);
  const Result<> obeyed =
      parsed.and_then([&](const Json&) { return overtaken ? fresh : obey(id, message); });
  // A park is obeyed however old it is, but then no task may follow it.
  if (is_old && parks) last_id_.reset();
  replaces |= parks && !obeyed;
  const bool created = is_new && known_.contains(id);
  if (created) known_[id].route = route;
  using enum ChoiceTopic::Effect;
  if (replaces) {
    orders_.on_effect(origin, !obeyed || parks ? kParks : kReplaces);
  } else if (created) {
    orders_.on_effect(origin, kAdds);
  }
  if (obeyed) return;
  // Its sender wanted the present task ended, whatever else was wrong.
  if (replaces) {
    robot_.set_task({});
    last_id_.reset();
  }
  warn_(fmt::format("task {} was refused{}: {}", in_quotes(id),
                    replaces ? ", and the robot parks" : "", obeyed.error().message));
  Json status{{"id", id}, {"state", "refused"}, {"why", obeyed.error().message}, {"boot", boot_}};
  if (known_.contains(id)) status["task_state"] = word_for(known_[id].state);
  publish(status);
}

// Where a message is too wrong to tell, it may.
bool Dispatch::may_replace_all(const std::string& id, const Json& message) const {
  if (!message.is_object()) return true;
  const bool queues = message.contains("after") && message["after"].is_string();
  if (queues || (message.contains("first") && message["first"] == true)) return false;
  if (const auto known = known_.find(id); known != known_.end()) {
    return message.contains("instruction") && goal_of(message) != known->second.goal;
  }
  return message.contains("instruction") || !check_keys(message, kTaskKeys);
}

Result<> Dispatch::obey(const std::string& id, const Json& message) {
  if (id.empty() || id.size() > wire::kMaxNameBytes) {
    return fail("id must be a string of 1 to {} bytes", wire::kMaxNameBytes);
  }
  TRY(check_keys(message, kTaskKeys));
  if (message.value("priority", 0.0) < 0) return fail("priority must be 0 or more");
  if (!message.contains("instruction")) {
    if (const std::optional<Known> step = find_fleets(id)) return change(id, *step, message);
  }
  const auto known = known_.find(id);
  return known == known_.end() ? create(id, message) : change(id, known->second, message);
}

std::optional<Dispatch::Known> Dispatch::find_fleets(const std::string& id) const {
  const TaskStatus task = robot_.tasks().status(robot_.tasks().named(id));
  if (!is_fleets(task)) return std::nullopt;
  return Known{task.id, std::max(task.state, TaskState::kQueued), task.reason};
}

// Of the bridge's own tasks, `ids_` lacks only those that were refused or have no name.
bool Dispatch::is_fleets(const TaskStatus& task) const {
  return !ids_.contains(task.id) && !task.name.empty() && task.state != TaskState::kRefused;
}

Result<> Dispatch::create(const std::string& id, const Json& message) {
  if (!message.contains("instruction")) {
    return fail("no task has that id since the last restart, and a new one needs an instruction");
  }
  if (message.contains("finish") || message.contains("cancel")) {
    return fail("finish and cancel cannot go with an instruction");
  }
  if (is_blank(message["instruction"]) &&
      (message.value("first", false) || message.contains("after"))) {
    return fail("an empty instruction cannot go with first or after, so the robot parks");
  }
  Add how = &host::DeployedRobot::set_task;
  if (message.value("first", false)) {
    if (message.contains("after")) return fail("first cannot go with after");
    how = &host::DeployedRobot::insert_task;
  } else if (message.contains("after")) {
    // A route that left out a waypoint would lead somewhere else.
    if (message.value("after", "") != last_id_) {
      return fail("after must name the last task that was accepted, {}",
                  last_id_ ? in_quotes(*last_id_) : "and there is none");
    }
    how = &host::DeployedRobot::queue_task;
  }
  std::string goal = TRY(from_base64(message.value("goal_image", "")));
  TRY(add({.instruction = message.value("instruction", ""),
           .goal_image = std::move(goal),
           .priority = message.value("priority", 0.0),
           .name = id},
          how));
  known_[id].goal = goal_of(message);
  known_[id].message = whole_of(message);
  return {};
}

Result<> Dispatch::change(const std::string& id, const Known& task, const Json& message) {
  const bool finish = message.value("finish", false);
  const bool cancel = message.value("cancel", false);
  const bool repeats = message.contains("instruction");
  if ((repeats || message.contains("goal_image")) && whole_of(message) != task.message) {
    return fail(
        "it differs from the first message with that id; give a new task a new id, and change a "
        "priority with only id and priority");
  }
  if (task.state == TaskState::kQueued) {
    if (!repeats && (message.value("first", false) || message.contains("after"))) {
      return fail("a task cannot be moved; cancel it, and give it again with a new id");
    }
    if (finish && cancel) return fail("finish cannot go with cancel");
    if (finish && robot_.tasks().status(task.in_robot).state == TaskState::kQueued) {
      return fail("only the current task can be finished");
    }
    if (finish) robot_.finish_task(task.in_robot);
    if (cancel) robot_.cancel_task(task.in_robot);
    if (finish || cancel) return {};  // Its end is the answer.
    if (!repeats && message.contains("priority")) {
      robot_.set_priority(task.in_robot, message["priority"]);
    }
  }
  tell(id, task);
  return {};
}

Result<> Dispatch::add(host::Task task, Add how) {
  const std::string id = task.name;
  const bool parks = task.instruction.empty();
  if (!parks) task.orders_seen = orders_seen_;
  const TaskStatus status = robot_.tasks().status((robot_.*how)(std::move(task)));
  const bool urgent = how == &host::DeployedRobot::insert_task;
  if (how == &host::DeployedRobot::set_task) last_id_.reset();
  if (status.state == TaskState::kRefused) return fail("{}", status.reason);
  if (!urgent || !last_id_) last_id_ = id;
  ids_[status.id] = id;
  if (id.empty()) last_instruction_ = status.id;
  if (!id.empty()) known_[id] = {.in_robot = status.id, .parks = parks};
  if (!parks) tell(id, {status.id});
  return {};
}

void Dispatch::on_task_end(const TaskStatus& status) {
  if (is_fleets(status)) return tell(status.name, {status.id, status.state, status.reason});
  const auto id = ids_.find(status.id);
  if (id == ids_.end()) return;
  if (status.id == last_instruction_ && status.state != TaskState::kDropped) {
    orders_.on_instruction_end();
  }
  // Every instruction has the same id, and nobody can ask after it.
  if (const auto known = known_.find(id->second); known != known_.end()) {
    known->second.state = status.state;
    known->second.why = status.reason;
    if (!known->second.parks && status.state != TaskState::kDropped) {
      orders_.on_task_end(known->second.route);
      last_end_ = robot_.restraints().ask_for_receipt();
    }
  }
  tell(id->second, {status.id, status.state, status.reason});
  ended_.push_back(status.id);
  if (ended_.size() <= host::Tasks::kEndsRemembered) return;
  known_.erase(ids_.extract(ended_.front()).mapped());
  ended_.pop_front();
}

void Dispatch::catch_up() {
  std::set<TaskId> untold;
  for (const auto& [in_robot, id] : ids_) untold.insert(in_robot);
  for (const TaskId told : ended_) untold.erase(told);
  for (const TaskId in_robot : untold) {
    const TaskStatus status = robot_.tasks().status(in_robot);
    if (status.state >= TaskState::kDone) on_task_end(status);
  }
}

std::string Dispatch::list() const {
  Json tasks = Json::array();
  for (const auto& task : robot_.tasks().open()) {
    tasks.push_back({{"id", task->name}, {"priority", task->priority}});
    if (tasks.size() == 1) tasks.back()["instruction"] = task->instruction;
  }
  const std::optional<std::string> last = last_id();
  return dump({{"boot", boot_}, {"tasks", tasks}, {"last", last ? Json(*last) : Json()}});
}

std::vector<std::string> Dispatch::recap() const {
  std::vector<std::string> statuses;
  std::set<std::string> ids;
  for (const std::string& text : told_ | std::views::reverse) {
    Json status = Json::parse(text);
    const bool only_a_refusal = status.contains("task_state");
    if (only_a_refusal || !ids.insert(status["id"].get<std::string>()).second) continue;
    status["again"] = true;
    statuses.push_back(dump(status));
  }
  std::ranges::reverse(statuses);
  return statuses;
}

void Dispatch::on_model(const Origin& origin, const std::string& json) {
  if (const Result<robot::Pin> pin = parse_pin(json); !pin) {
    orders_.on_refused_pin(origin, json);
    return warn_("a model pin was refused, so the last one stays: " + pin.error().message);
  }
  const std::optional<std::string> chosen =
      orders_.on_pin(origin, json, replaces_in(Json::parse(json)));
  if (const Result<robot::Pin> pin = parse_pin(chosen.value_or(""))) {
    robot_.set_model(pin->version, pin->fallback);
  }
}

void Dispatch::on_radio(const std::string& json) {
  const Result<Json> radio = parse_radio(json);
  if (!radio)
    return warn_("a radio cell was refused, so the last one stays: " + radio.error().message);
  robot_.set_radio(radio->value("cell", ""), radio->value("mbit_s", 0.0));
}

void Dispatch::on_answer(const host::Answer& answer, WallTime captured) {
  answers_(dump({{"id", answer.task_name},
                 {"captured_s", to_seconds(captured.time_since_epoch())},
                 {"model_version", answer.model_version},
                 {"values", answer.values},
                 {"done", answer.done}}));
}

void Dispatch::tell(const std::string& id, const Known& task) {
  Json status{{"id", id}, {"state", word_for(task.state)}, {"boot", boot_}};
  if (!task.why.empty()) status["why"] = task.why;
  publish(status);
}

void Dispatch::publish(const Json& status) {
  untold_.push_back({last_end_, dump(status)});
  if (!tell_saved()) on_untold_();
}

bool Dispatch::tell_saved() {
  while (!untold_.empty() && robot_.restraints().has_saved(untold_.front().first)) {
    told_.push_back(std::move(untold_.front().second));
    untold_.pop_front();
    status_(told_.back());
  }
  return untold_.empty();
}

}  // namespace leash::ros
