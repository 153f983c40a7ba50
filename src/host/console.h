// What a deployed node tells its operator: one line for each event, on standard error.
#pragma once

#include <string>

namespace leash::host {

void inform(const std::string& sentence);
void warn(const std::string& sentence);

}  // namespace leash::host
