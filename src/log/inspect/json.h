// The JSON that exports share. It is formatted directly, because building each message as a tree
// took most of an export's time.
#pragma once

#include <string>

#include "log/record.pb.h"

namespace leash::log {

// In quotes.
std::string json_text(const std::string& text);
// Its origin, steps and named values, with no braces around them.
std::string json_fields_of(const Schedule& plan);
// An object with those, its frame and its age.
std::string json_of(const Schedule& plan, const Boot& boot);

}  // namespace leash::log
