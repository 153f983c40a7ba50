// [[radios]], and a robot group's choice of them.
#include <algorithm>

#include "config/suggest.h"
#include "lab/scenario/keys.h"

namespace leash::lab {
namespace {

constexpr double kMaxCells = 100'000;  // Of all radios together.

void read_choices(config::Table& table, std::string_view key, config::Range range,
                  std::vector<double>& choices) {
  if (!table.has(key)) return;
  std::vector<double> given = table.numbers(key, range);
  if (given.empty()) return table.refuse(key, "must list some to draw from, like [50, 100]");
  choices = std::move(given);
}

Radio read_radio(config::Table table, const Scenario& scenario) {
  Radio radio;
  radio.name = read_plain_name(table, radio.name);
  if (std::ranges::count(scenario.radios, radio.name, &Radio::name) > 0) {
    table.refuse("name", fmt::format("\"{}\" is taken; give each radio its own name", radio.name));
  }
  radio.place = read_place_of(table, scenario);
  radio.cells = static_cast<int>(table.integer("cells", radio.cells, {1, kMaxCells}));
  radio.crowded_cells =
      static_cast<int>(table.integer("crowded_cells", radio.cells / 10, {0, 1.0 * radio.cells}));
  radio.crowding = table.number("crowding", radio.crowding, {1, 100});
  radio.room = table.number("room", radio.room, {1, 1'000});
  read_choices(table, "mbit_s", {0.1, 100'000}, radio.mbit_s);
  radio.access = table.duration("access_ms", radio.access, {0, 100});
  radio.marked_access = table.duration("marked_access_ms", radio.marked_access, {0, 100});
  radio.burst = table.duration("burst_ms", radio.burst, {0, 100});
  radio.busy = table.number("busy", radio.busy, {0, 0.99});
  radio.collisions = table.number("collisions", radio.collisions, kShare);
  radio.marks = table.boolean("marks", radio.marks);
  radio.queue = table.duration("queue_ms", radio.queue, {1, kDelayMs.high});
  radio.delay = table.duration("delay_ms", radio.delay, kDelayMs);
  radio.roam_every_m = table.number("roam_every_m", radio.roam_every_m, {0, 1e6});
  read_choices(table, "roam_ms", kDelayMs, radio.roam_ms);
  radio.fade_every = table.duration("fade_every_s", radio.fade_every, {0, 1e6});
  if (radio.fade_every > 0s && radio.fade_every < 10ms) {
    table.refuse("fade_every_s", "must be at least 0.01, or 0 for no fades");
  }
  radio.fade = table.duration("fade_ms", radio.fade, kDelayMs);
  radio.rejoin = table.duration("rejoin_s", radio.rejoin, kRunSeconds);
  return radio;
}

Result<std::size_t> find_radio(const Scenario& scenario, std::string_view name) {
  if (scenario.radios.empty()) return fail("the scenario has no radio; add a [[radios]] table");
  std::vector<std::string_view> names;
  for (const Radio& radio : scenario.radios) {
    if (radio.name == name) return names.size();
    names.push_back(radio.name);
  }
  return fail("no radio is named \"{:.100}\"; {}", name, config::suggest(name, names));
}

}  // namespace

void read_radios(config::Table root, Scenario& scenario) {
  double cells = 0;
  for (config::Table table : read_tables(root, "radios", kMaxTables)) {
    cells += scenario.radios.emplace_back(read_radio(table, scenario)).cells;
    if (cells > kMaxCells) {
      table.refuse("cells", fmt::format("makes over {} cells in all; lower it", kMaxCells));
    }
  }
}

std::vector<std::size_t> read_radios_of(config::Table& table, const Scenario& scenario,
                                        std::size_t place) {
  std::vector<std::size_t> radios;
  for (std::size_t radio = 0; radio < scenario.radios.size() && !table.has("radios"); ++radio) {
    if (scenario.radios[radio].place == place) radios.push_back(radio);
  }
  for (const std::string& name : table.texts("radios")) {
    const Result<std::size_t> radio = find_radio(scenario, name);
    if (!radio) {
      table.refuse("radios", radio.error().message);
    } else if (scenario.radios[*radio].place != place) {
      table.refuse("radios", fmt::format("\"{}\" is at another place; name one at {}", name,
                                         scenario.places[place].name));
    } else if (std::ranges::count(radios, *radio) > 0) {
      table.refuse("radios", fmt::format("names \"{}\" twice; remove one", name));
    } else {
      radios.push_back(*radio);
    }
  }
  if (radios.size() > kMaxInterfaces) {
    table.refuse("radios",
                 fmt::format("a robot has at most {} radios; list those that it has, like [\"{}\"]",
                             kMaxInterfaces, scenario.radios[radios.front()].name));
  }
  return radios;
}

void read_cells_struck(config::Table& table, const Scenario& scenario, Fault& fault) {
  const std::string_view target = fault.target_name;
  const std::size_t colon = target.find(':');
  const Result<std::size_t> found = find_radio(scenario, target.substr(0, colon));
  if (!found) return table.refuse("target", found.error().message);
  const Radio& radio = scenario.radios[*found];
  const NodeRange all{0, static_cast<NodeIndex>(radio.cells)};
  const auto cells = colon == target.npos ? all : select(all, target.substr(colon + 1));
  if (!cells) {
    return table.refuse(
        "target", fmt::format("\"{0:.100}\" is no part of {1}, whose {2} cells are numbered from "
                              "0; write it like {1}:0 or {1}:0-{3}",
                              target, radio.name, radio.cells, radio.cells - 1));
  }
  if (fault.every > 0s && fault.every < 100ms) {
    table.refuse("every_s", "must be at least 0.1 for an access point, or 0 for one failure");
  }
  fault.medium = *found;
  fault.cells = *cells;
}

}  // namespace leash::lab
