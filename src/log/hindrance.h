// Why a robot gets no plans, in the words that its log, its console and the fleet's status share.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "log/record.pb.h"
#include "units/units.h"

namespace leash::log {

// A camera that is sound can be silent for this long.
inline constexpr Duration kLongestFrameGap = 200ms;

std::string_view describe(Hindrance::Reason reason);

// A stop, a hold or a base's fault: the robot is told to stand, and knows it at once.
bool is_an_order(Hindrance::Reason reason);
// Only a person ends these.
bool is_base_fault(int reason);
// A word for programs: its name in record.proto, in lower case.
std::string code_of(Hindrance::Reason reason);

// A set, with a bit for each reason. The bits are never stored.
using Reasons = std::uint64_t;
Reasons as_set(Hindrance::Reason reason);  // NONE gives the empty set.
std::vector<Hindrance::Reason> members_of(Reasons set);
// `first`, and then the rest of the set. Empty if `first` is NONE.
std::vector<Hindrance::Reason> led_by(Hindrance::Reason first, Reasons set);

}  // namespace leash::log
