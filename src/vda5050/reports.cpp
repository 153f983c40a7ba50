#include "vda5050/reports.h"

#include <fmt/chrono.h>

#include <cmath>
#include <nlohmann/json.hpp>
#include <numbers>

#include "base/build.h"

namespace leash::vda5050 {
namespace {

using Json = nlohmann::json;

Json entry_for(const ActionState& state) {
  constexpr const char* kWords[] = {"WAITING", "RUNNING", "FINISHED", "FAILED"};
  Json entry{{"actionId", state.action.id},
             {"actionType", state.action.type},
             {"actionStatus", kWords[static_cast<int>(state.progress)]}};
  if (!state.result.empty()) entry["resultDescription"] = state.result;
  return entry;
}

Json entry_for(const Problem& problem) {
  Json references = Json::array();
  for (const auto& [key, value] : problem.references) {
    references.push_back({{"referenceKey", key}, {"referenceValue", value}});
  }
  return {{"errorType", problem.type},
          {"errorLevel", problem.fatal ? "FATAL" : "WARNING"},
          {"errorDescription", problem.description},
          {"errorReferences", references}};
}

void add_route(Json& state, const Route& route) {
  state["orderId"] = route.order().id;
  state["orderUpdateId"] = route.order().update;
  state["lastNodeId"] = route.last_node().id;
  state["lastNodeSequenceId"] = route.last_node().sequence;
  const std::deque<Node>& ahead = route.ahead();
  for (const Node& node : ahead) {
    state["nodeStates"].push_back(
        {{"nodeId", node.id}, {"sequenceId", node.sequence}, {"released", node.released}});
    if (!node.has_edge()) continue;
    state["edgeStates"].push_back(
        {{"edgeId", node.edge.id}, {"sequenceId", node.sequence - 1}, {"released", node.released}});
  }
  state["newBaseRequest"] = !ahead.empty() && !ahead[ahead.size() > 1 ? 1 : 0].released;
  for (const ActionState& one : route.actions()) state["actionStates"].push_back(entry_for(one));
}

Json features_of(const Settings& settings) {
  Json parameters = Json::array();
  const auto support = [&](const std::string& parameter, const char* how = "SUPPORTED") {
    parameters.push_back({{"parameter", "order." + parameter}, {"support", how}});
  };
  support("nodes.nodePosition", "REQUIRED");
  support("nodes.nodeDescription",
          settings.instruction.names().contains("description") ? "REQUIRED" : "SUPPORTED");
  support("nodes.nodePosition.allowedDeviationXY");
  if (!settings.instruction_with_theta.text.empty()) {
    support("nodes.nodePosition.theta");
    support("nodes.nodePosition.allowedDeviationTheta");
  }
  support("edges.maxSpeed");
  support("edges.maxHeight");

  Json actions = Json::array();
  for (const std::string_view type : kInstantActions) {
    actions.push_back({{"actionType", type}, {"actionScopes", {"INSTANT"}}});
  }
  for (const auto& [type, words] : settings.actions) {
    Json action{{"actionType", type}, {"actionScopes", {"NODE"}}};
    for (const auto& [key, is_number] : words.names()) {
      action["actionParameters"].push_back({{"key", key},
                                            {"valueDataType", is_number ? "NUMBER" : "STRING"},
                                            {"isOptional", false}});
    }
    actions.push_back(action);
  }
  return {{"optionalParameters", parameters}, {"agvActions", actions}};
}

}  // namespace

bool says_broken(std::string_view text) {
  constexpr std::size_t kLongest = 4096;
  const Json said = Json::parse(text.substr(0, kLongest), nullptr, false);
  return said.contains("connectionState") && said["connectionState"] == "CONNECTIONBROKEN";
}

Report Reports::state(WallTime time, const Vehicle& vehicle, const Facts& facts) {
  const Battery battery = facts.battery();
  const double charge = battery.percent.value_or(settings_.battery_percent);
  // Of the robot's safety system, Leash knows only the local stop, which ends with its cause.
  // A stop whose source cannot be trusted may be on.
  const bool is_stopped = std::ranges::any_of(facts.halts, [](const Problem& halt) {
    return halt.type == "local_stop" || halt.type.starts_with("stop_source_");
  });
  const char* stop = is_stopped ? "AUTOACK" : "NONE";
  Json state{{"driving", !facts.rested_at},
             {"paused", vehicle.is_paused()},
             {"operatingMode", vehicle.is_manual() ? "MANUAL" : "AUTOMATIC"},
             {"batteryState", {{"batteryCharge", charge}, {"charging", battery.charging}}},
             {"safetyState", {{"eStop", stop}, {"fieldViolation", false}}}};
  for (const char* list : {"nodeStates", "edgeStates", "actionStates", "errors", "information"}) {
    state[list] = Json::array();
  }
  add_route(state, vehicle.route());
  for (const ActionState& one : vehicle.instant_actions()) {
    state["actionStates"].push_back(entry_for(one));
  }
  for (const Problem& one : vehicle.problems(facts)) state["errors"].push_back(entry_for(one));
  if (!battery.percent) {
    state["information"].push_back({{"infoType", "batteryUnknown"},
                                    {"infoLevel", "INFO"},
                                    {"infoDescription", "the charge is not measured"}});
  }
  if (const std::optional<Pose>& pose = facts.last_pose) {
    state["agvPosition"] = {{"x", pose->x},
                            {"y", pose->y},
                            {"theta", std::remainder(pose->theta, 2 * std::numbers::pi)},
                            {"mapId", settings_.map_id},
                            {"positionInitialized", facts.pose() != nullptr}};
  }
  if (const Pose* pose = facts.pose(); pose != nullptr && pose->velocity) {
    state["velocity"] = {
        {"vx", pose->velocity->first}, {"vy", 0}, {"omega", pose->velocity->second}};
  }
  return finish("state", time, state);
}

Report Reports::factsheet(WallTime time) {
  const guard::AxisLimits& linear = settings_.limits.linear;
  const bool is_steered = settings_.limits.min_radius_um > 0;
  Json sheet{{"protocolFeatures", features_of(settings_)},
             {"agvGeometry", Json::object()},
             {"loadSpecification", Json::object()}};
  sheet["typeSpecification"] = {{"seriesName", settings_.series},
                                {"seriesDescription", fmt::format("On Leash {}", build())},
                                {"agvKinematic", is_steered ? "THREEWHEEL" : "DIFF"},
                                {"agvClass", "CARRIER"},
                                {"maxLoadMass", settings_.max_load_kg},
                                {"localizationTypes", Json::array()},
                                {"navigationTypes", {"AUTONOMOUS"}}};
  sheet["physicalParameters"] = {{"speedMin", kLeastSpeed},
                                 {"speedMax", settings_.top_m_s()},
                                 {"accelerationMax", linear.accel_per_s2 / 1e6},
                                 {"decelerationMax", linear.brake_per_s2 / 1e6},
                                 {"heightMin", settings_.height_m},
                                 {"heightMax", settings_.height_m},
                                 {"width", settings_.width_m},
                                 {"length", settings_.length_m}};
  Json& limits = sheet["protocolLimits"];
  limits["maxStringLens"] = {{"msgLen", kMaxMessageBytes}, {"idLen", kMaxIdBytes}};
  limits["maxArrayLens"] = {{"order.nodes", kMaxNodes},
                            {"order.edges", kMaxNodes - 1},
                            {"node.actions", kMaxActions},
                            {"instantActions", kMaxActions},
                            {"state.nodeStates", kMaxNodes - 1}};
  limits["timing"] = {{"minOrderInterval", 0},
                      {"minStateInterval", to_seconds(kLeastStateGap)},
                      {"defaultStateInterval", to_seconds(settings_.state_every)}};
  return finish("factsheet", time, sheet);
}

Report Reports::connection(WallTime time, Connection state) {
  constexpr const char* kWords[] = {"ONLINE", "OFFLINE", "CONNECTIONBROKEN"};
  Json body{{"connectionState", kWords[static_cast<int>(state)]}};
  return finish("connection", time, body);
}

Report Reports::finish(const std::string& topic, WallTime time, Json& body) {
  const Duration since_1970 = time.time_since_epoch();
  body["headerId"] = sent_[topic]++;
  body["timestamp"] =
      fmt::format("{:%FT%T}.{:02}Z", fmt::gmtime(since_1970 / 1s), since_1970 % 1s / 10ms);
  body["version"] = settings_.version;
  body["manufacturer"] = settings_.manufacturer;
  body["serialNumber"] = settings_.serial_number;
  return {.topic = settings_.topic_prefix() + topic,
          .text = body.dump(-1, ' ', false, Json::error_handler_t::replace),
          .qos = topic == "connection" ? 1 : 0,
          .retained = topic != "state"};
}

}  // namespace leash::vda5050
