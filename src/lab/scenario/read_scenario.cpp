#include "base/try.h"
#include "config/limits.h"
#include "lab/scenario/keys.h"
#include "lab/scenario/scenario.h"

namespace leash::lab {
namespace {

Wires read_wires(config::Table table) {
  return {.median = table.duration("median_ms", {}, {0, 1'000}),
          .sigma = table.number("sigma", 0, {0, 3}),
          .bit_s = 1e6 * table.number("mbit_s", 0, {1, 1e6})};
}

Result<Scenario> read(config::Document document, Runner runner) {
  config::Table root = document.root();
  Scenario scenario{.text = document.text()};
  scenario.seed = root.integer("seed", 1, {0, 9e18});
  scenario.duration = root.duration("duration_s", scenario.duration, {0.1, kRunSeconds.high});
  scenario.warmup = root.duration("warmup_s", scenario.warmup, kRunSeconds);
  scenario.limits = config::read_limits(root.table("limits"));
  scenario.wires = read_wires(root.table("network"));
  read_groups(root, scenario);
  read_faults(root, runner, scenario);
  return document.finish().map([&] { return std::move(scenario); });
}

}  // namespace

Result<Scenario> load_scenario(const std::filesystem::path& file, Runner runner) {
  return read(TRY(config::Document::load(file)), runner);
}

Result<Scenario> parse_scenario(std::string text, const std::filesystem::path& file) {
  return read(TRY(config::Document::parse(std::move(text), file)), Runner::kSimulator);
}

}  // namespace leash::lab
