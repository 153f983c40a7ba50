// Each record's fields in the order in which they are stored.
#pragma once

#include <tuple>

#include "lab/records/records.h"

namespace leash::records {

// A record's place in this list is its tag on disk.
using Kinds = std::tuple<Motor, Trip, Frame, Work, Answer, Plan, Life, Fault, HoldUp, Usage>;

// `steady` fields tend to change as much as they last did. `other` fields tend not to change.
// Those that surprise most often come first, so that the mask of surprises is mostly one byte.
template <typename Record>
struct Fields;

template <>
struct Fields<Motor> {
  static auto steady(auto& r) {
    return std::tie(r.at, r.sent, r.to_goal_um, r.velocity.linear_um_s, r.velocity.angular_urad_s,
                    r.base_before.linear_um_s, r.base_before.angular_urad_s, r.valid_until, r.tick);
  }
  static auto other(auto& r) { return std::tie(r.source, r.frame, r.trip, r.boot, r.discarded); }
};

template <>
struct Fields<Trip> {
  static auto steady(auto&) { return std::tie(); }
  static auto other(auto& r) { return std::tie(r.at, r.trip, r.ended, r.to_goal_um); }
};

template <>
struct Fields<Frame> {
  static auto steady(auto& r) { return std::tie(r.at, r.captured, r.frame); }
  static auto other(auto& r) { return std::tie(r.boot); }
};

template <>
struct Fields<Work> {
  static auto steady(auto&) { return std::tie(); }
  static auto other(auto& r) {
    return std::tie(r.at, r.server, r.boot, r.frame, r.ended, r.share_ppm);
  }
};

template <>
struct Fields<Answer> {
  static auto steady(auto&) { return std::tie(); }
  static auto other(auto& r) {
    return std::tie(r.at, r.server, r.frame, r.steps, r.boot, r.model_version, r.bad, r.step);
  }
};

template <>
struct Fields<Plan> {
  static auto steady(auto&) { return std::tie(); }
  static auto other(auto& r) { return std::tie(r.at, r.relay, r.boot, r.epoch, r.frame); }
};

template <>
struct Fields<Life> {
  static auto steady(auto&) { return std::tie(); }
  static auto other(auto& r) { return std::tie(r.at, r.node, r.event); }
};

template <>
struct Fields<Fault> {
  static auto steady(auto&) { return std::tie(); }
  static auto other(auto& r) { return std::tie(r.at, r.index, r.kind, r.node, r.undone); }
};

template <>
struct Fields<HoldUp> {
  static auto steady(auto&) { return std::tie(); }
  static auto other(auto& r) { return std::tie(r.at, r.late); }
};

template <>
struct Fields<Usage> {
  static auto steady(auto&) { return std::tie(); }
  static auto other(auto& r) {
    return std::tie(r.node, r.cpu, r.peak_memory_bytes, r.sent_bytes, r.received_bytes);
  }
};

}  // namespace leash::records
