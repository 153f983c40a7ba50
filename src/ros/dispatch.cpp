#include "ros/dispatch.h"

#include <fmt/format.h>
#include <openssl/evp.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "wire/network.h"

namespace leash::ros {
namespace {

using Json = nlohmann::json;

constexpr std::size_t kMaxMessageBytes = 1 << 20;
constexpr std::size_t kRememberedIds = 2 * host::Tasks::kMaxQueued;
// The copy of the robot's list needs no ids of its own, since only its first task ever ends.
constexpr host::TaskId kAnyTask{};

using IsRight = bool (Json::*)() const noexcept;
struct Key {
  std::string_view name;
  IsRight is_right;
  std::string_view kind;
};

Result<Json> parse_object(std::string_view text) {
  if (text.size() > kMaxMessageBytes) return fail("it is over {} bytes", kMaxMessageBytes);
  Json message = Json::parse(text, nullptr, false);
  if (!message.is_object()) return fail("it is not a JSON object");
  return message;
}

Result<> check_keys(const Json& message, std::initializer_list<Key> keys) {
  for (const auto& [name, value] : message.items()) {
    const auto* key = std::ranges::find(keys, name, &Key::name);
    if (key == keys.end()) return fail("{:?} is not one of its keys", name.substr(0, 100));
    if (!(value.*key->is_right)()) return fail("{} must be {}", name, key->kind);
  }
  return {};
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

}  // namespace

Dispatch::Dispatch(host::DeployedRobot& robot, Publish status, Publish answers, io::Warn warn)
    : robot_(robot),
      status_(std::move(status)),
      answers_(std::move(answers)),
      warn_(std::move(warn)) {}

// ROS nodes often repeat themselves, and each new instruction ends the lease.
void Dispatch::on_instruction(std::string text) {
  if (text == instruction_) return;
  if (const Result<> added = add("", {.instruction = text}, false); !added) {
    warn_("an instruction was refused, so the robot parks: " + added.error().message);
  }
  instruction_ = std::move(text);
}

void Dispatch::on_task(std::string_view json) {
  std::string id;
  const Result<> obeyed = parse_object(json).and_then([&](const Json& message) -> Result<> {
    if (const auto field = message.find("id"); field != message.end() && field->is_string()) {
      id = field->get<std::string>().substr(0, wire::kMaxNameBytes + 1);
    }
    if (id.empty() || id.size() > wire::kMaxNameBytes) {
      return fail("id must be a string of 1 to {} bytes", wire::kMaxNameBytes);
    }
    return check_keys(message, {{"id", &Json::is_string, "a string"},
                                {"instruction", &Json::is_string, "a string"},
                                {"after", &Json::is_string, "a task's id"},
                                {"priority", &Json::is_number, "a number"},
                                {"goal_image", &Json::is_string, "a string"},
                                {"finish", &Json::is_boolean, "true or false"}})
        .and_then([&] { return obey(id, message); });
  });
  if (obeyed) return;
  warn_(fmt::format("task {:?} was refused: {}", id, obeyed.error().message));
  status_(dump({{"id", id}, {"state", "refused"}, {"why", obeyed.error().message}}));
}

Result<> Dispatch::obey(const std::string& id, const Json& message) {
  const double priority = message.value("priority", 0.0);
  if (priority < 0) return fail("priority must be 0 or more");
  const auto known = states_.find(id);
  if (message.contains("instruction") && known == states_.end()) {
    if (message.contains("finish")) return fail("finish cannot go with an instruction");
    // A route that left out a waypoint would lead somewhere else.
    const bool queued = message.contains("after");
    if (queued && message.value("after", "") != last_id_) {
      return fail("after must name the last task that was accepted, {}",
                  last_id_ ? fmt::format("{:?}", *last_id_) : "and there is none");
    }
    return from_base64(message.value("goal_image", "")).and_then([&](std::string goal) {
      return add(id, {kAnyTask, message.value("instruction", ""), std::move(goal), priority},
                 queued);
    });
  }
  if (known == states_.end())
    return fail("no task has that id, and a new one needs an instruction");
  const auto task = std::ranges::find(open_, id, &Open::id);
  if (task != open_.end() && !message.contains("instruction")) {
    if (message.value("finish", false)) {
      if (task != open_.begin()) return fail("only the current task can be finished");
      robot_.finish_task(task->in_robot);
      finish();
      return {};
    }
    if (message.contains("priority")) robot_.set_priority(task->in_robot, priority);
  }
  tell(id, known->second);
  return {};
}

Result<> Dispatch::add(const std::string& id, host::Task task, bool queued) {
  Result<> taken = queued ? tasks_.queue(task) : tasks_.replace(task);
  instruction_.reset();
  if (!queued) {
    for (const Open& dropped : std::exchange(open_, {})) tell(dropped.id, "dropped");
    last_id_.reset();
    if (!taken || task.instruction.empty()) robot_.set_task({});
  }
  if (!taken) return taken;
  last_id_ = id;
  if (task.instruction.empty()) {
    tell(id, "done");
    return {};
  }
  open_.push_back(
      {id, queued ? robot_.queue_task(std::move(task)) : robot_.set_task(std::move(task))});
  tell(id, "accepted");
  return {};
}

void Dispatch::on_model(std::string_view json) {
  const Result<> pinned = parse_object(json).and_then([&](const Json& message) {
    return check_keys(message, {{"version", &Json::is_string, "a string"},
                                {"fallback", &Json::is_string, "a string"}})
        .map(
            [&] { robot_.set_model(message.value("version", ""), message.value("fallback", "")); });
  });
  if (!pinned) warn_("a model pin was refused, so the last one stays: " + pinned.error().message);
}

void Dispatch::on_answer(const host::Answer& answer, WallTime captured) {
  if (open_.empty() || open_.front().in_robot != answer.task) return;
  answers_(dump({{"id", open_.front().id},
                 {"captured_s", to_seconds(captured.time_since_epoch())},
                 {"model_version", answer.model_version},
                 {"values", answer.values},
                 {"done", answer.done}}));
  if (answer.done) finish();
}

void Dispatch::finish() {
  tasks_.finish(kAnyTask);
  tell(open_.front().id, "done");
  open_.pop_front();
}

// `state` is a literal.
void Dispatch::tell(const std::string& id, std::string_view state) {
  status_(dump({{"id", id}, {"state", state}}));
  if (!states_.insert_or_assign(id, state).second) return;
  ids_.push_back(id);
  if (ids_.size() <= kRememberedIds) return;
  states_.erase(ids_.front());
  ids_.pop_front();
}

}  // namespace leash::ros
