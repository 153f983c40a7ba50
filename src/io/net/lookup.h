// Looks a host's name up in the background. Names, in names.h, also remembers the answers.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "io/net/address.h"

namespace leash::io {

// Calls back once, on a thread of its own, unless it is destroyed first. The destructor waits for a
// callback that has begun, so the callback should only hand the answer over. If no thread can
// start, the constructor calls back with that failure.
class Lookup {
 public:
  using Answer = Result<std::vector<Address>>;
  using Callback = std::function<void(const Answer&)>;

  // Takes "host:port".
  Lookup(std::string target, Callback callback);
  Lookup(const Lookup&) = delete;
  Lookup& operator=(const Lookup&) = delete;
  ~Lookup();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace leash::io
