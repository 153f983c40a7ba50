// What a deployed node tells its operator: one line for each event, on standard error.
#pragma once

#include <functional>
#include <string>

namespace leash::host {

// Neither waits. While nobody reads standard error, lines beyond a thousand are dropped and
// counted. An exit waits up to a second for those that are left.
void inform(const std::string& sentence);
void warn(const std::string& sentence);

// Sends what is logged through spdlog the same way. Only for a program that is Leash's own.
void route_spdlog_to_console();

// For a node inside another program, which may have a log of its own.
struct Voice {
  std::function<void(const std::string&)> inform = host::inform;
  std::function<void(const std::string&)> warn = host::warn;
};

// Calls `listener` from a thread of its own, as the console writes. The last copy of the Voice to
// be destroyed waits for it.
Voice voice_to(const std::function<void(const std::string&)>& listener);

}  // namespace leash::host
