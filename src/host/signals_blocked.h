// Keeps signals waiting while it lives. Threads and children that start meanwhile inherit the mask,
// so the program's signal handlers never run on them.
#pragma once

#include <pthread.h>

#include <csignal>
#include <initializer_list>

namespace leash::host {

class SignalsBlocked {
 public:
  explicit SignalsBlocked(const sigset_t& signals = all_but_faults()) {
    pthread_sigmask(SIG_BLOCK, &signals, &before_);
  }
  ~SignalsBlocked() { pthread_sigmask(SIG_SETMASK, &before_, nullptr); }

 private:
  static sigset_t all_but_faults() {
    sigset_t all;
    sigfillset(&all);
    for (const int fault : {SIGSEGV, SIGBUS, SIGFPE, SIGILL}) sigdelset(&all, fault);
    return all;
  }

  sigset_t before_{};
};

}  // namespace leash::host
