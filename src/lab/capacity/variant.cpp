#include "lab/capacity/variant.h"

#include <toml++/toml.h>

#include <sstream>

#include "base/time.h"
#include "lab/audit/motion.h"

namespace leash::capacity {
namespace {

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

// False if it comes to no node.
bool retarget(toml::table& fault, std::string_view key, const lab::Scenario& fleet,
              const Shape& shape) {
  if (!fault.contains(key)) return true;
  const std::string target = target_in(fleet, shape, *fleet.resolve(fault[key].ref<std::string>()));
  fault.insert_or_assign(key, target);
  return !target.empty();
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
  set_counts(root, "robots", shape.robots);
  set_counts(root, "servers", shape.servers);
  if (shape.relays != fleet.relays.nodes.size()) set_counts(root, "relays", {shape.relays});
  if (root.contains("faults")) {
    toml::array kept;
    for (toml::table* fault : tables_in(root, "faults")) {
      if (retarget(*fault, "target", fleet, shape) && retarget(*fault, "from", fleet, shape)) {
        kept.push_back(*fault);
      }
    }
    root.insert_or_assign("faults", std::move(kept));
  }
  return read_back(root);
}

Result<lab::Scenario> with_latencies(const lab::Scenario& fleet, const std::vector<double>& ms) {
  toml::table root = toml::parse(fleet.text);
  toml::array latencies;
  latencies.insert(latencies.end(), ms.begin(), ms.end());
  for (toml::table* group : tables_in(root, "servers")) {
    for (const std::string_view key : lab::kCurveKeys) group->erase(key);
    group->insert_or_assign("latencies_ms", latencies);
  }
  return read_back(root);
}

}  // namespace leash::capacity
