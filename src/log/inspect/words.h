// A log's records in words.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "log/hindrance.h"
#include "log/read/reader.h"

namespace leash::log {

inline constexpr std::string_view kUnnotedEnd =
    "nothing notes how far this boot got, so a loss of its last records would look the same";

// Text from a log, with escapes for whatever a terminal would obey or could not show.
std::string printable(std::string_view text);

// Only letters, digits and single _, with a letter first: fit for a file or a ROS topic.
std::string plain_name(std::string_view name);

// One line, with no time.
std::string describe(const Record& record, const Boot& boot);
// Each after a comma.
using NamedValues = google::protobuf::RepeatedPtrField<NamedValue>;
std::string describe(const NamedValues& values);
// After a comma, the caller's own id, if there is one.
std::string describe_task(const Instruction& instruction);
std::string describe(const Orders::Order& order);
std::string describe(const Lapse& lapse);
// Those of the camera, the disk and the answer that kept the next plan away.
std::vector<std::string> causes_in(const Lapse& lapse);
std::string describe(const Damage& damage);
std::string describe_torn_tail(const std::string& segment, std::uint64_t bytes);
std::string describe_deletion(const std::string& segment);
std::string_view describe(Brake::Reason reason);
// Its version and its server.
// Of an instruction that names a person.
std::string describe_takeover(const Instruction& instruction);
// "model" or "person", and which.
std::string_view kind_of_driver(const Schedule& schedule);
std::string describe_driver(const Schedule& schedule);

// How old the schedule's frame is when `tick` starts.
Duration frame_age(const Schedule& schedule, Tick tick, const Boot& boot);

}  // namespace leash::log
