#include "lab/run/site.h"

#include <algorithm>
#include <memory>

#include "lab/records/folder.h"

namespace leash::lab {

std::size_t Site::memory_bytes() const {
  return sizeof(Floor) + sizeof(Bookmark) + nodes.size() * sizeof(Locker) +
         robots().size() * sizeof(Bay) + scenario.faults.size() * sizeof(RelaySet);
}

void Site::furnish(SharedMemory& memory, bool has_run) {
  floor = memory.carve<Floor>(1);
  bookmark = memory.carve<Bookmark>(1);
  lockers = memory.carve<Locker>(nodes.size());
  bays = memory.carve<Bay>(robots().size());
  struck = memory.carve<RelaySet>(scenario.faults.size());
  if (has_run) return;
  std::construct_at(floor);
  std::construct_at(bookmark);
  std::uninitialized_value_construct_n(lockers, nodes.size());
  for (const NodeIndex robot : robots()) std::construct_at(&bay(robot), Body(scenario, robot));
}

std::filesystem::path Site::log_folder(NodeIndex robot) const {
  return records::log_folder(disks, scenario.nodes[robot].name, locker(robot).wipes);
}

std::size_t Site::place_of(NodeIndex node) const {
  return std::ranges::lower_bound(nodes, node) - nodes.begin();
}

std::span<const NodeIndex> Site::robots() const {
  return std::span(nodes).first(place_of(scenario.robot_count()));
}

std::filesystem::path Site::warnings_file() const {
  return records::records_folder(dir) / "warnings.txt";
}

}  // namespace leash::lab
