#include "lab/run/site.h"

#include <sys/socket.h>

#include <algorithm>
#include <memory>

#include "lab/records/folder.h"

namespace leash::lab {

std::size_t Site::memory_bytes() const {
  return sizeof(Floor) + sizeof(Checkpoint) + nodes.size() * sizeof(NodeState) +
         robots().size() * sizeof(Bay) + scenario.faults.size() * sizeof(RelaySet);
}

void Site::lay_out(char* memory, bool has_run) {
  const auto carve = [&]<typename T>(T*& items, std::size_t count) {
    static_assert(std::is_trivially_destructible_v<T> && alignof(T) == alignof(std::size_t));
    items = reinterpret_cast<T*>(std::exchange(memory, memory + count * sizeof(T)));
  };
  carve(floor, 1);
  carve(checkpoint, 1);
  carve(states, nodes.size());
  carve(bays, robots().size());
  carve(struck, scenario.faults.size());
  if (has_run) return;
  std::construct_at(floor);
  std::construct_at(checkpoint);
  std::uninitialized_value_construct_n(states, nodes.size());
  for (const NodeIndex robot : robots()) std::construct_at(&bay(robot), Body(scenario, robot));
}

std::filesystem::path Site::log_folder(NodeIndex robot) const {
  return records::log_folder(disks, scenario.nodes[robot].name, state(robot).wipes);
}

std::size_t Site::place_of(NodeIndex node) const {
  return std::ranges::lower_bound(nodes, node) - nodes.begin();
}

std::span<const NodeIndex> Site::robots() const {
  return std::span(nodes).first(place_of(scenario.robot_count()));
}

Result<int> Site::socket_for(NodeIndex node) const {
  if (!relay_sockets.contains(node)) return io::bind_udp(dial_from);
  const int socket = relay_sockets.at(node).number();
  for (char byte = 0; ::recv(socket, &byte, 1, MSG_DONTWAIT) >= 0;) continue;
  return socket;
}

std::filesystem::path Site::warnings_file() const {
  return records::records_folder(dir) / "warnings.txt";
}

}  // namespace leash::lab
