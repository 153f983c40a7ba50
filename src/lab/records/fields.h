// Each record's fields in the order in which they are stored.
#pragma once

#include <tuple>

#include "lab/records/records.h"

namespace leash::records {

// A record's place in this list is its tag on disk.
using Kinds = std::tuple<Motor, Trip, Frame, Work, Answer, Plan, Life, Fault, HoldUp, Usage>;

template <typename Given, typename Record>
concept Is = std::is_same_v<std::remove_const_t<Given>, Record>;

// Steady fields tend to change as much as they last did. The others tend not to change. Those that
// surprise most often come first, so that the mask of surprises is mostly one byte.
auto steady_fields(auto& /*record*/) { return std::tie(); }
auto steady_fields(Is<Motor> auto& r) {
  return std::tie(r.at, r.sent, r.to_goal_um, r.velocity.linear_um_s, r.velocity.angular_urad_s,
                  r.base_before.linear_um_s, r.base_before.angular_urad_s, r.valid_until, r.tick);
}
auto steady_fields(Is<Frame> auto& r) { return std::tie(r.at, r.captured, r.frame); }

auto other_fields(Is<Motor> auto& r) {
  return std::tie(r.source, r.frame, r.trip, r.boot, r.discarded);
}
auto other_fields(Is<Trip> auto& r) { return std::tie(r.at, r.trip, r.ended, r.to_goal_um); }
auto other_fields(Is<Frame> auto& r) { return std::tie(r.boot); }
auto other_fields(Is<Work> auto& r) {
  return std::tie(r.at, r.server, r.boot, r.frame, r.ended, r.share_ppm);
}
auto other_fields(Is<Answer> auto& r) {
  return std::tie(r.at, r.server, r.frame, r.steps, r.boot, r.model_version, r.bad, r.step);
}
auto other_fields(Is<Plan> auto& r) { return std::tie(r.at, r.relay, r.boot, r.epoch, r.frame); }
auto other_fields(Is<Life> auto& r) { return std::tie(r.at, r.node, r.event); }
auto other_fields(Is<Fault> auto& r) { return std::tie(r.at, r.index, r.kind, r.node, r.undone); }
auto other_fields(Is<HoldUp> auto& r) { return std::tie(r.at, r.late); }
auto other_fields(Is<Usage> auto& r) {
  return std::tie(r.node, r.cpu, r.peak_memory_bytes, r.sent_bytes, r.received_bytes);
}

}  // namespace leash::records
