// What the readers of a scenario's tables share. Private to this folder.
#pragma once

#include "config/document.h"
#include "lab/scenario/scenario.h"

namespace leash::lab {

inline constexpr config::Range kRunSeconds{0, 86'400};
inline constexpr config::Range kDelayMs{0, 60'000};
inline constexpr config::Range kShare{0, 1};
inline constexpr double kMaxRelaysOfAMesh = 256;
inline constexpr std::size_t kMaxTables =
    10'000;  // Of places, of radios, and of each kind of group.

inline double read_drift_ppm(config::Table& table) {
  return table.number("clock_drift_ppm", 100, {0, 10'000});
}

// [[key]]. None, if there are over `most`.
std::vector<config::Table> read_tables(config::Table& root, std::string_view key, std::size_t most);
// Names end up in paths, keys and targets, so they are plain.
std::string read_plain_name(config::Table& table, std::string_view fallback);
void read_pin(config::Table& table, std::string& version, std::string& fallback);
void read_base(config::Table& table, RobotGroup& group);  // After the group's limits.
// The key `place`, and a robot group's `radios`.
std::size_t read_place_of(config::Table& table, const Scenario& scenario);
std::vector<std::size_t> read_radios_of(config::Table& table, const Scenario& scenario,
                                        std::size_t place);
// The targets of the faults that strike no node.
void read_cells_struck(config::Table& table, const Scenario& scenario, Fault& fault);
void read_line_struck(config::Table& table, const Scenario& scenario, Fault& fault);

bool takes_guests(const Scenario& scenario, std::size_t place);

// Each fills its part of `scenario`, and may name the parts before it.
void read_places(config::Table root, Scenario& scenario);
void read_radios(config::Table root, Scenario& scenario);
void read_groups(config::Table root, Scenario& scenario);
void find_customers(config::Table root, Scenario& scenario);
void read_orders(config::Table root, Runner runner, Scenario& scenario);
void read_persons(config::Table root, Runner runner, Scenario& scenario);
void read_faults(config::Table root, Runner runner, Scenario& scenario);
// Gives each place with no `planned_slots` those that an operator would, by its number of robots.
void plan_sites(Scenario& scenario);

}  // namespace leash::lab
