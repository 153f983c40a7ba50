// A vehicle on real tasks, whose position and time a test sets.
#pragma once

#include <nlohmann/json.hpp>

#include "host/robot/tasks.h"
#include "vda5050/reports.h"

namespace leash::vda5050 {

inline constexpr const char* kTable = R"(
  broker = "mqtts://localhost"
  map_id = "floor"
  instruction = "drive to {node} at x={x} y={y}"
  length_m = 1
  width_m = 0.5
  height_m = 1.2
  actions = [{type = "pick", instruction = "pick up the {loadType} at {height:.1f} m"}]
)";

inline Result<Settings> settings_from(const std::string& toml) {
  config::Document document = config::Document::parse(toml, "robot.toml").value();
  Settings settings = read_settings(document.root(), "picker", {});
  return document.finish().map([&] { return settings; });
}

inline nlohmann::json with_header(nlohmann::json body) {
  body.update({{"headerId", 1},
               {"timestamp", "2026-01-01T00:00:00.00Z"},
               {"version", "2.1.0"},
               {"manufacturer", "leash"},
               {"serialNumber", "picker"}});
  return body;
}

// Node nK is at x = 10 K. Those up to `base` are released.
inline nlohmann::json line(const std::string& id, int update, int first, int base, int last) {
  using Json = nlohmann::json;
  Json order{{"orderId", id}, {"orderUpdateId", update}, {"edges", Json::array()}};
  const auto name = [](char kind, int k) { return kind + std::to_string(k); };
  for (int k = first; k <= last; ++k) {
    order["nodes"].push_back({{"nodeId", name('n', k)},
                              {"sequenceId", 2 * k},
                              {"released", k <= base},
                              {"nodePosition", {{"x", 10 * k}, {"y", 0}, {"mapId", "floor"}}},
                              {"actions", Json::array()}});
    if (k == first) continue;
    order["edges"].push_back({{"edgeId", name('e', k)},
                              {"sequenceId", 2 * k - 1},
                              {"released", k <= base},
                              {"startNodeId", name('n', k - 1)},
                              {"endNodeId", name('n', k)},
                              {"actions", Json::array()}});
  }
  return with_header(order);
}

inline nlohmann::json action(const std::string& type, const std::string& id) {
  return {{"actionType", type}, {"actionId", id}, {"blockingType", "HARD"}};
}

inline nlohmann::json pick(const std::string& id, const nlohmann::json& load = "box") {
  nlohmann::json pick = action("pick", id);
  pick["actionParameters"] = {{{"key", "loadType"}, {"value", load}},
                              {{"key", "height"}, {"value", 1}}};
  return pick;
}

inline nlohmann::json instant(const std::string& type, const std::string& id) {
  return with_header({{"actions", nlohmann::json::array({action(type, id)})}});
}

struct Floor : Robot {
  explicit Floor(const std::string& more = "", std::string saved = "")
      : settings(settings_from(kTable + more).value()), replays(std::move(saved)) {
    move_to(0);
  }

  // Each of these takes 100 ms.
  void hear(std::string_view topic, std::string_view text, bool retained = false) {
    vehicle.on_message(facts, topic, text, retained ? Delivery::kStored : Delivery::kLive);
    wait();
  }
  void send(nlohmann::json message, bool retained = false) {
    message["headerId"] = ++headers;
    hear(message.contains("actions") ? "instantActions" : "order", message.dump(), retained);
  }
  void move_to(double x, double theta = 0) {
    facts.last_pose = Pose{.x = x, .theta = theta};
    wait();
  }
  void wait() {
    facts.now += 100ms;
    if (sees) facts.last_pose->seen = facts.now;
    facts.rested_at = rests ? std::optional(facts.now) : std::nullopt;
    due = vehicle.step(facts);
    if (due.state) state = nlohmann::json::parse(reports.state({}, vehicle, facts).text);
  }

  [[nodiscard]] std::string task() const {
    return tasks.head().task ? tasks.head().task->instruction : "";
  }

  void begin_order() override { tasks.begin_order(); }
  void reopen_order() override { tasks.reopen_order(); }
  TaskId follow(std::string name, std::string instruction) override {
    const TaskId id{++ids};
    limit_when_given = limit;
    std::ignore = tasks.follow({.id = id, .instruction = instruction, .name = name});
    return id;
  }
  void finish_step(std::string reason) override { tasks.finish_step(reason); }
  void end_order(const std::string& reason) override { tasks.end_order(reason); }
  std::optional<std::string> why_order_is_over() override { return tasks.fleet_orders().over; }
  TaskStatus status(TaskId id) override { return tasks.status(id); }
  bool awaits_log(TaskId id) override { return tasks.awaits_log(id); }
  void save_replays(std::string text, bool /*awaited*/) override { replays = text; }
  bool has_saved() override { return disk_works; }
  bool has_tasks() override { return !task().empty(); }
  void set_pause(bool on) override { paused = on; }
  void set_limit(const Edge& edge) override { limit = edge.max_m_s; }
  void warn(const std::string& /*sentence*/) override {}

  [[nodiscard]] Replays load_replays() const {
    Replays loaded;
    std::ignore = loaded.load(replays);
    return loaded;
  }

  const Settings settings;
  std::string replays;
  bool disk_works = true;
  int headers = 0;
  host::Tasks tasks;
  std::uint64_t ids = 0;
  bool paused = false;
  std::optional<double> limit;
  std::optional<double> limit_when_given;
  bool rests = true;
  bool sees = true;
  Facts facts{.wall = WallTime(1'767'225'600s)};  // As in with_header().
  Vehicle vehicle{settings, *this, false, load_replays()};
  Reports reports{settings};
  Vehicle::Due due;
  nlohmann::json state;  // The last that was published.
};

}  // namespace leash::vda5050
