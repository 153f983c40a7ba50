// What a deployed node tells its operator: one line for each event, on standard error.
#pragma once

#include <functional>
#include <mutex>
#include <string>

#include "host/outlet.h"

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

// Calls a listener from a thread of its own, as the console writes.
class Notices {
 public:
  using Listener = std::function<void(const std::string&)>;

  explicit Notices(Listener listener);

  // Valid while this lives.
  Voice voice();
  // Later sentences go to the console. It waits for the listener to take those before, and returns
  // false if one call lasts longer than `patience`. The destructor would still wait for that.
  bool close(Duration patience);
  void abandon() { outlet_.abandon(); }

 private:
  const Listener listener_;
  std::mutex mutex_;
  bool closed_ = false;
  Outlet outlet_;
};

}  // namespace leash::host
