// What a deployed node tells its operator: one line for each event, on standard error.
#pragma once

#include <functional>
#include <string>

namespace leash::host {

void inform(const std::string& sentence);
void warn(const std::string& sentence);

// For a node inside another program, which may have a log of its own.
struct Voice {
  std::function<void(const std::string&)> inform = host::inform;
  std::function<void(const std::string&)> warn = host::warn;
};

}  // namespace leash::host
