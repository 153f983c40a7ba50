#include "lab/run/site.h"

#include <algorithm>
#include <utility>

namespace leash::lab {

Site::Site(const Scenario& whole, std::filesystem::path folder, std::vector<NodeIndex> here)
    : scenario(whole),
      dir(std::move(folder)),
      nodes(std::move(here)),
      lockers_(nodes.size()),
      bays_(robots().size(),
            [this](std::size_t place) {
              return Bay({scenario, nodes[place]});
            }),
      floor_(1) {}

bool Site::has(NodeIndex node) const { return std::ranges::binary_search(nodes, node); }

std::span<const NodeIndex> Site::robots() const {
  return std::span(nodes).first(place_of(scenario.robot_count()));
}

std::size_t Site::place_of(NodeIndex node) const {
  return std::ranges::lower_bound(nodes, node) - nodes.begin();
}

}  // namespace leash::lab
