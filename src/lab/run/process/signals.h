// Signals taken in turn, by processes that have no event loop.
#pragma once

#include <algorithm>
#include <csignal>
#include <ctime>
#include <initializer_list>

#include "units/units.h"

namespace leash::lab {

inline sigset_t signal_set(std::initializer_list<int> signals) {
  sigset_t set;
  sigemptyset(&set);
  for (const int signal : signals) sigaddset(&set, signal);
  return set;
}

// The first of these blocked signals to come, or 0 if none has within `patience`.
inline int wait_for_signal(std::initializer_list<int> signals, Duration patience) {
  const sigset_t set = signal_set(signals);
  patience = std::max(patience, Duration::zero());
  const timespec timeout{.tv_sec = patience / 1s, .tv_nsec = patience % 1s / 1ns};
  return std::max(0, sigtimedwait(&set, nullptr, &timeout));
}

inline bool is_ignored(int signal) {
  struct sigaction action {};
  sigaction(signal, nullptr, &action);
  return action.sa_handler == SIG_IGN;
}

}  // namespace leash::lab
