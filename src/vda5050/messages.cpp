#include "vda5050/messages.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <set>

#include "base/quotes.h"

namespace leash::vda5050 {
namespace {

using Json = nlohmann::json;

constexpr const char* kMalformed = "validationError";
constexpr const char* kUnsupported = "orderError";
constexpr double kFarthestM = 1e5;    // A frame's state is single precision: a centimetre, there.
constexpr double kHalfTurn = 3.1416;  // As people round it.

struct Refusal : std::runtime_error {
  Refusal(const char* type_, std::string field_, const std::string& why)
      : runtime_error(why), type(type_), field(std::move(field_)) {}
  const char* type;
  std::string field;
};

// One JSON object. A null counts as absent. Throws Refusal.
class Fields {
 public:
  Fields(const Json& json, std::string path) : json_(json), path_(std::move(path)) {
    if (!json.is_object()) refuse(kMalformed, "", "must be a JSON object");
  }

  [[noreturn]] void refuse(const char* type, const std::string& key, const std::string& why) const {
    throw Refusal(type, path_of(key), why);
  }

  bool has(const std::string& key) {
    asked_.insert(key);
    const auto found = json_.find(key);
    return found != json_.end() && !found->is_null();
  }

  const Json& get(const std::string& key, bool (Json::*is_kind)() const noexcept,
                  const char* kind) {
    if (!has(key) || !(json_[key].*is_kind)())
      refuse(kMalformed, key, fmt::format("must be {}", kind));
    return json_[key];
  }

  bool flag(const std::string& key) { return get(key, &Json::is_boolean, "true or false"); }
  std::string text(const std::string& key) { return get(key, &Json::is_string, "a string"); }

  std::string id(const std::string& key) {
    std::string id = text(key);
    if (id.empty() || id.size() > kMaxIdBytes) {
      refuse(kMalformed, key, fmt::format("must be 1 to {} bytes", kMaxIdBytes));
    }
    return id;
  }

  double number(const std::string& key, double low, double high = HUGE_VAL) {
    const double value = get(key, &Json::is_number, "a number");
    if (value < low) refuse(kMalformed, key, fmt::format("must be at least {}", low));
    if (value > high) refuse(kMalformed, key, fmt::format("must be at most {}", high));
    return value;
  }

  std::uint32_t count(const std::string& key) {
    const double value = number(key, 0, UINT32_MAX);
    if (value != std::floor(value)) refuse(kMalformed, key, "must be a whole number");
    return static_cast<std::uint32_t>(value);
  }

  Fields object(const std::string& key) {
    return {get(key, &Json::is_object, "a JSON object"), path_of(key)};
  }

  std::vector<Fields> list(const std::string& key, std::size_t most) {
    const Json& all = get(key, &Json::is_array, "an array");
    if (all.size() > most) refuse(kUnsupported, key, fmt::format("may have at most {}", most));
    std::vector<Fields> each;
    for (const Json& one : all) {
      each.emplace_back(one, fmt::format("{}[{}]", path_of(key), each.size()));
    }
    return each;
  }

  // The standard lets no vehicle ignore a field. `remarks` are those that ask for nothing.
  void refuse_the_rest(const Settings& settings, std::initializer_list<std::string> remarks = {}) {
    asked_.insert(remarks);
    asked_.insert(settings.ignored.begin(), settings.ignored.end());
    for (const auto& item : json_.items()) {
      if (!asked_.contains(item.key()) && !item.value().is_null()) {
        refuse(kUnsupported, shorten(item.key(), kMaxIdBytes), "is not supported");
      }
    }
  }

 private:
  [[nodiscard]] std::string path_of(const std::string& key) const {
    return key.empty() ? path_ : path_ + "." + key;
  }

  const Json& json_;
  std::string path_;
  std::set<std::string> asked_;
};

Json parse_message(std::string_view text, const std::string& topic) {
  if (text.size() > kMaxMessageBytes) {
    throw Refusal(kMalformed, topic, fmt::format("is over {} bytes", kMaxMessageBytes));
  }
  // Each takes some 60 bytes of memory.
  constexpr int kMostArrays = 50'000;
  if (std::ranges::count(text, '[') + std::ranges::count(text, '{') > kMostArrays) {
    throw Refusal(kMalformed, topic, fmt::format("has over {} arrays and objects", kMostArrays));
  }
  return Json::parse(text, nullptr, false);
}

Problem explain(Problem problem, const Refusal& refusal) {
  problem.type = refusal.type;
  problem.description = fmt::format("{}: {}", refusal.field, refusal.what());
  problem.references["field"] = refusal.field;
  return problem;
}

// Gives the timestamp.
std::string read_header(Fields& message, const Settings& settings) {
  message.count("headerId");
  std::string timestamp = message.text("timestamp");
  if (!message.text("version").starts_with("2.")) {
    message.refuse(kMalformed, "version", "must be 2.x.x");
  }
  for (const auto& [key, own] : {std::pair("manufacturer", settings.manufacturer),
                                 std::pair("serialNumber", settings.serial_number)}) {
    if (message.text(key) != own) message.refuse(kMalformed, key, "must be " + in_quotes(own));
  }
  return timestamp;
}

Action read_action(Fields& action) {
  const std::string blocking = action.text("blockingType");
  if (blocking != "NONE" && blocking != "SOFT" && blocking != "HARD") {
    action.refuse(kMalformed, "blockingType", "must be NONE, SOFT or HARD");
  }
  // The schema of 2.0.0 has this name, and its text has the other.
  const bool by_name = !action.has("actionType") && action.has("actionName");
  return {action.id("actionId"), action.id(by_name ? "actionName" : "actionType")};
}

class OrderReader {
 public:
  explicit OrderReader(const Settings& settings) : settings_(settings) {}

  std::vector<Node> read_route(Fields& order) {
    std::vector<Fields> nodes = order.list("nodes", kMaxNodes);
    std::vector<Fields> edges = order.list("edges", kMaxNodes);
    if (nodes.size() != edges.size() + 1) {
      order.refuse(kMalformed, "edges", "must be one fewer than the nodes");
    }
    std::vector<Node> route{read_node(nodes[0], false)};
    if (!route[0].released) nodes[0].refuse(kMalformed, "released", "must be true");
    for (std::size_t i = 0; i < edges.size(); ++i) {
      Node node = read_node(nodes[i + 1], true);
      node.edge = read_edge(edges[i], route[i], node);
      route.push_back(std::move(node));
    }
    return route;
  }

 private:
  [[nodiscard]] bool ignores(const std::string& key) const {
    return std::ranges::count(settings_.ignored, key) > 0;
  }
  bool heeds(Fields& fields, const std::string& key) const {
    return fields.has(key) && !ignores(key);
  }

  static std::string fill(const Fields& fields, const Template& words,
                          const Template::Values& values) {
    Result<std::string> filled = words.fill(values);
    if (!filled) fields.refuse(kUnsupported, "", filled.error().message);
    return *std::move(filled);
  }

  void read_position(Fields position, Node& node) const {
    node.x = position.number("x", -kFarthestM, kFarthestM);
    node.y = position.number("y", -kFarthestM, kFarthestM);
    if (position.text("mapId") != settings_.map_id && !ignores("mapId")) {
      position.refuse(kUnsupported, "mapId", "must be " + in_quotes(settings_.map_id));
    }
    const auto deviation = [&](const std::string& key, double usual) {
      const double given = heeds(position, key) ? position.number(key, 0) : 0;
      return given > 0 ? given : usual;
    };
    // The schema of 2.0.0 spells it the second way.
    node.within_m = deviation("allowedDeviationXY",
                              deviation("allowedDeviationXy", settings_.node_tolerance_m));
    node.within_rad = deviation("allowedDeviationTheta", settings_.theta_tolerance_rad);
    if (heeds(position, "theta")) node.theta = position.number("theta", -kHalfTurn, kHalfTurn);
    if (node.within_rad >= 3.14) node.theta.reset();
    position.refuse_the_rest(settings_, {"mapDescription"});
  }

  Node read_node(Fields& fields, bool is_driven_to) {
    Node node{fields.id("nodeId"), fields.count("sequenceId"), fields.flag("released")};
    if (!fields.has("nodePosition")) fields.refuse(kUnsupported, "nodePosition", "is required");
    read_position(fields.object("nodePosition"), node);
    for (Fields& action : fields.list("actions", kMaxActions)) {
      node.actions.push_back(read_node_action(action));
    }
    fields.refuse_the_rest(settings_, {"nodeDescription"});

    // No model is to be given 1e-17 or -0.
    const auto tidy = [](double value) { return std::round(value * 1000) / 1000 + 0.0; };
    Template::Values values{{"x", tidy(node.x)}, {"y", tidy(node.y)}, {"node", node.id}};
    if (fields.has("nodeDescription")) values["description"] = fields.text("nodeDescription");
    if (node.theta) values["theta"] = tidy(*node.theta);
    const Template& words = node.theta ? settings_.instruction_with_theta : settings_.instruction;
    if (!is_driven_to && (words.text.empty() || !words.fill(values))) return node;
    if (words.text.empty()) fields.refuse(kUnsupported, "nodePosition.theta", "is not supported");
    node.instruction = fill(fields, words, values);
    return node;
  }

  Action read_node_action(Fields& fields) {
    Action action = read_action(fields);
    if (!action_ids_.insert(action.id).second) {
      fields.refuse(kMalformed, "actionId", "is that of another action");
    }
    if (action_ids_.size() > kMaxActions) {
      fields.refuse(kUnsupported, "", fmt::format("an order may have at most {}", kMaxActions));
    }
    const auto words = settings_.actions.find(action.type);
    if (words == settings_.actions.end()) {
      fields.refuse(kUnsupported, "actionType", in_quotes(action.type) + " is not supported");
    }
    const auto names = words->second.names();
    Template::Values values;
    for (Fields& parameter : fields.has("actionParameters")
                                 ? fields.list("actionParameters", kMaxActions)
                                 : std::vector<Fields>()) {
      const std::string key = parameter.id("key");
      if (!names.contains(key)) {
        if (ignores(key)) continue;
        parameter.refuse(kUnsupported, "key", in_quotes(key) + " is not supported");
      }
      const Json& value = parameter.get("value", &Json::is_primitive, "a single value");
      if (value.is_number() && std::abs(value.get<double>()) < 1e15) {
        values[key] = value.get<double>();
      } else {  // A long bar code keeps all its digits.
        values[key] = value.is_string() ? value.get<std::string>() : value.dump();
      }
    }
    fields.refuse_the_rest(settings_, {"actionDescription"});
    action.instruction = fill(fields, words->second, values);
    return action;
  }

  Edge read_edge(Fields& fields, const Node& from, const Node& to) const {
    const auto expect = [&](const char* type, const char* key, bool holds, const char* why) {
      if (!holds) fields.refuse(type, key, why);
    };
    Edge edge{fields.id("edgeId")};
    const std::uint64_t sequence = fields.count("sequenceId");
    expect(kMalformed, "sequenceId",
           sequence == from.sequence + 1ULL && sequence + 1 == to.sequence,
           "must be one above that of the node before, and one below that of the node after");
    expect(kMalformed, "startNodeId", fields.text("startNodeId") == from.id,
           "must name the node before");
    expect(kMalformed, "endNodeId", fields.text("endNodeId") == to.id, "must name the node after");
    expect(kMalformed, "released",
           fields.flag("released") == to.released && (from.released || !to.released),
           "must be as that of the node after, and nothing that follows the horizon is released");
    expect(kUnsupported, "actions", fields.list("actions", kMaxActions).empty(),
           "are supported only on nodes");

    if (heeds(fields, "maxSpeed")) edge.max_m_s = fields.number("maxSpeed", 0);
    expect(kUnsupported, "maxSpeed", edge.max_m_s.value_or(1) >= kLeastSpeed,
           "is too low to drive");
    const auto allows = [&](const char* key, double own) {
      expect(kUnsupported, key, !heeds(fields, key) || fields.number(key, 0) >= own,
             "is less than the robot's");
    };
    allows("maxHeight", settings_.height_m);
    allows("maxRotationSpeed", settings_.limits.angular.max_per_s / 1e6);
    expect(kUnsupported, "rotationAllowed",
           !heeds(fields, "rotationAllowed") || fields.flag("rotationAllowed"),
           "cannot be false, since the model chooses the path");
    fields.refuse_the_rest(settings_, {"edgeDescription", "length", "orientationType"});
    return edge;
  }

  const Settings& settings_;
  std::set<std::string> action_ids_;
};

}  // namespace

Problem Order::problem(std::string type, std::string description) const {
  Problem problem{std::move(type), std::move(description), {{"topic", "order"}}};
  if (!id.empty())
    problem.references.insert({{"orderId", id}, {"orderUpdateId", std::to_string(update)}});
  return problem;
}

tl::expected<Order, Problem> read_order(std::string_view text, const Settings& settings) {
  Order order;
  try {
    const Json json = parse_message(text, "order");
    Fields message(json, "order");
    order.update = message.count("orderUpdateId");
    order.id = message.id("orderId");
    order.timestamp = read_header(message, settings);
    order.nodes = OrderReader(settings).read_route(message);
    message.refuse_the_rest(settings);
    return order;
  } catch (const Refusal& refusal) {
    return tl::unexpected(explain(order.problem({}, {}), refusal));
  }
}

// A field that is not known must not keep a pause from being obeyed, so none is refused here.
tl::expected<std::vector<Action>, Problem> read_instant_actions(std::string_view text,
                                                                const Settings& settings) {
  try {
    const Json json = parse_message(text, "instantActions");
    Fields message(json, "instantActions");
    const std::string timestamp = read_header(message, settings);
    std::vector<Action> actions;
    for (Fields& action : message.list("actions", kMaxActions)) {
      actions.emplace_back(read_action(action)).timestamp = timestamp;
    }
    return actions;
  } catch (const Refusal& refusal) {
    return tl::unexpected(explain({.references = {{"topic", "instantActions"}}}, refusal));
  }
}

std::string shorten(std::string text, std::size_t bytes) {
  if (text.size() <= bytes) return text;
  while (bytes > 0 && (text[bytes] & 0xc0) == 0x80) --bytes;
  text.resize(bytes);
  return text;
}

}  // namespace leash::vda5050
