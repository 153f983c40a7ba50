#include "lab/capacity/variant.h"

#include <toml++/toml.h>

#include <algorithm>
#include <cmath>
#include <sstream>

#include "base/time.h"
#include "lab/audit/distribution.h"

namespace leash::capacity {
namespace {

// Enough for any sample. More would only be in reserve, and each greets all the others.
constexpr std::int64_t kSampleRelays = 16;

bool can_spare_relays(const lab::Scenario& fleet) {
  const lab::NodeRange relays = fleet.relays.nodes;
  const auto names_relays = [&](const lab::Fault& fault) {
    return relays.contains(fault.from.first) ||
           (relays.contains(fault.named.first) && !fault.steering.value_or("").ends_with('%'));
  };
  return fleet.relays.founders.size() > kSampleRelays &&
         std::ranges::none_of(fleet.faults, names_relays);
}

toml::table& table_in(toml::table& root, std::string_view key) {
  return *root.emplace<toml::table>(key).first->second.as_table();
}

// A lone table counts as a list of one, and so does an absent one.
std::vector<toml::table*> tables_in(toml::table& root, std::string_view key) {
  toml::array* list = root[key].as_array();
  if (list == nullptr) return {&table_in(root, key)};
  std::vector<toml::table*> tables;
  for (toml::node& node : *list) tables.push_back(node.as_table());
  return tables;
}

void set_counts(toml::table& root, std::string_view key, const std::vector<std::int64_t>& counts) {
  auto count = counts.begin();
  for (toml::table* group : tables_in(root, key)) group->insert_or_assign("count", *count++);
}

bool strikes_medium(const toml::table& fault) {
  const auto kind = std::ranges::find(lab::kFaultNames, fault["kind"].value_or(std::string_view()));
  return kind != lab::kFaultNames.end() &&
         lab::strikes_medium(static_cast<lab::FaultKind>(kind - lab::kFaultNames.begin()));
}

// False if it comes to no node.
bool retarget(toml::table& fault, std::string_view key, const lab::Scenario& fleet,
              const Shape& shape) {
  if (!fault.contains(key)) return true;
  const Result<lab::NodeRange> nodes = fleet.resolve(fault[key].ref<std::string>());
  if (!nodes) return true;  // Those that steer are found as it runs.
  const std::string target = target_in(fleet, shape, *nodes);
  fault.insert_or_assign(key, target);
  return !target.empty();
}

toml::array array_of(const std::vector<double>& numbers) {
  toml::array array;
  array.insert(array.end(), numbers.begin(), numbers.end());
  return array;
}

void set_median(toml::table& keys, const lab::ServerGroup& group, double ms) {
  if (std::vector<double> times = group.latencies_ms; !times.empty()) {
    std::ranges::sort(times);
    const double factor = ms / times[(times.size() - 1) / 2];
    for (double& time : times) time *= factor;
    keys.insert_or_assign("latencies_ms", array_of(times));
    return;
  }
  keys.insert_or_assign("median_ms", ms);
  keys.insert_or_assign("tail_from_ms",
                        ms * to_seconds(group.tail_from) / to_seconds(group.median));
}

Result<lab::Scenario> read_back(const toml::table& root) {
  return lab::parse_scenario((std::ostringstream() << root << '\n').str());
}

}  // namespace

Result<lab::Scenario> varied(const lab::Scenario& fleet, const Variant& variant) {
  const Shape& shape = variant.shape;
  toml::table root = toml::parse(fleet.text);
  root.insert_or_assign("warmup_s", to_seconds(variant.warmup));
  root.insert_or_assign("duration_s", to_seconds(variant.duration));
  table_in(root, "limits").insert_or_assign("expire_after_ms", audit::to_ms(variant.expiry));
  for (toml::table* group : tables_in(root, "robots")) {
    if (toml::table* own = (*group)["limits"].as_table()) own->erase("expire_after_ms");
  }
  if (shape.scale < 1 && can_spare_relays(fleet)) set_counts(root, "relays", {kSampleRelays});
  set_counts(root, "robots", shape.robots);
  set_counts(root, "servers", shape.servers);
  for (std::size_t i = 0; i < fleet.radios.size() && variant.cells != 1; ++i) {
    toml::table& radio = *tables_in(root, "radios")[i];
    radio.insert_or_assign("cells",
                           std::max(1L, std::lround(variant.cells * fleet.radios[i].cells)));
    radio.insert_or_assign("crowded_cells",
                           std::lround(variant.cells * fleet.radios[i].crowded_cells));
  }
  for (const std::string_view events : {"faults", "orders"}) {
    if (!root.contains(events)) continue;
    toml::array kept;
    for (toml::table* event : tables_in(root, events)) {
      if (strikes_medium(*event) ||
          (retarget(*event, "target", fleet, shape) && retarget(*event, "from", fleet, shape))) {
        kept.push_back(*event);
      }
    }
    root.insert_or_assign(events, std::move(kept));
  }
  return read_back(root);
}

Result<lab::Scenario> with_batching(const lab::Scenario& fleet, const Batching& batching) {
  if (!batching.batch && !batching.batch_cost && batching.curve_ms.empty()) return fleet;
  toml::table root = toml::parse(fleet.text);
  auto group = fleet.servers.begin();
  for (toml::table* keys : tables_in(root, "servers")) {
    if (!batching.curve_ms.empty()) {
      keys->erase("batch");
      keys->erase("batch_cost");
      keys->insert_or_assign("batch_curve", array_of(batching.curve_ms));
      set_median(*keys, *group, batching.curve_ms.front());
    }
    if (batching.batch_cost) {
      keys->erase("batch_curve");
      keys->insert_or_assign("batch_cost", *batching.batch_cost);
      if (!group->batch_curve.empty()) keys->insert_or_assign("batch", group->batch);
    }
    if (batching.batch) keys->insert_or_assign("batch", *batching.batch);
    ++group;
  }
  return read_back(root);
}

Result<lab::Scenario> with_pods(const lab::Scenario& fleet, int gpus) {
  toml::table root = toml::parse(fleet.text);
  for (toml::table* keys : tables_in(root, "servers")) keys->insert_or_assign("pod", gpus);
  return read_back(root);
}

Result<lab::Scenario> with_base(const lab::Scenario& fleet, std::string_view kind) {
  constexpr Duration kUsualTimeout = 50ms;
  const bool times_out = kind == "timeout" || kind == "stamped";
  toml::table root = toml::parse(fleet.text);
  auto group = fleet.robots.begin();
  for (toml::table* keys : tables_in(root, "robots")) {
    keys->insert_or_assign("base", kind);
    if (kind != "keeper") keys->erase("base_link_ms");
    if (kind != "stamped") keys->erase("base_limiter");
    const Duration stated = std::max(group->base.timeout, group->limits.base.timeout);
    const Duration timeout = stated > 0ms ? stated : kUsualTimeout;
    table_in(*keys, "limits")
        .insert_or_assign("base_timeout_ms", times_out ? audit::to_ms(timeout) : 0);
    ++group;
  }
  return read_back(root);
}

Result<lab::Scenario> with_round_trips(const lab::Scenario& fleet,
                                       const std::map<std::string, double>& ms) {
  toml::table root = toml::parse(fleet.text);
  toml::array faults;
  for (const auto& [group, round_trip] : ms) {
    faults.push_back(toml::table{
        {"at_s", 0}, {"kind", "link"}, {"target", group}, {"delay_ms", round_trip / 2}});
  }
  // Of two faults of one link, the later in the list holds.
  if (root.contains("faults")) {
    for (toml::table* fault : tables_in(root, "faults")) faults.push_back(*fault);
  }
  root.insert_or_assign("faults", std::move(faults));
  return read_back(root);
}

Result<lab::Scenario> with_latencies(const lab::Scenario& fleet, const std::vector<double>& ms) {
  toml::table root = toml::parse(fleet.text);
  for (toml::table* group : tables_in(root, "servers")) {
    for (const std::string_view key : lab::kCurveKeys) group->erase(key);
    group->insert_or_assign("latencies_ms", array_of(ms));
  }
  return read_back(root);
}

}  // namespace leash::capacity
