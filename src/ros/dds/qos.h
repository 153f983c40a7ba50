// The QoS of a reader or writer, as a ROS 2 node would give it.
#pragma once

#include <dds/dds.h>

#include <memory>
#include <string>

#include "ros/dds/origin.h"
#include "ros/dds/types.h"

namespace leash::ros {

using Qos = std::unique_ptr<dds_qos_t, decltype(&dds_delete_qos)>;

inline Qos make_qos(MessageType type, QosLevel delivery, int depth) {
  Qos qos(dds_create_qos(), dds_delete_qos);
  const std::string hash = fmt::format("typehash=RIHS01_{};", type.sha256);
  dds_qset_userdata(qos.get(), hash.data(), hash.size());
  dds_qset_history(qos.get(), DDS_HISTORY_KEEP_LAST, depth);
  const bool reliable = delivery != QosLevel::kBestEffort;
  dds_qset_reliability(qos.get(), reliable ? DDS_RELIABILITY_RELIABLE : DDS_RELIABILITY_BEST_EFFORT,
                       0);
  if (delivery == QosLevel::kLatched)
    dds_qset_durability(qos.get(), DDS_DURABILITY_TRANSIENT_LOCAL);
  return qos;
}

}  // namespace leash::ros
