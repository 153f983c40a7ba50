// Starts Cyclone DDS as the config asks.
#pragma once

#include <dds/dds.h>

#include <cstdint>
#include <optional>
#include <string>

#include "ros/dds/reach.h"
#include "ros/dds/sockets.h"

namespace leash::ros {

// Throws std::runtime_error if `handle` is an error.
dds_entity_t checked(dds_entity_t handle, const std::string& what);

// CYCLONEDDS_URI, for an instance that joins `domain` under another `id`.
std::string config_for_instance(const std::string& uri, std::uint32_t domain, dds_domainid_t id);

// With one participant. The arguments are as in Participant::Options.
class Domain {
 public:
  Domain(const Reach& reach, std::uint32_t instance, std::optional<std::uint16_t> introducer,
         Sockets& sockets);
  Domain(const Domain&) = delete;
  Domain& operator=(const Domain&) = delete;
  ~Domain();

  [[nodiscard]] dds_entity_t participant() const { return participant_; }

 private:
  dds_entity_t handle_ = 0;
  dds_entity_t participant_ = 0;
};

}  // namespace leash::ros
