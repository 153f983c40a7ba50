// Looks a host's name up without holding up the loop.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "io/loop.h"
#include "io/net/address.h"

namespace leash::io {

// Calls back once, on the loop, unless it is destroyed first. It must not outlive its loop.
class Lookup {
 public:
  using Callback = std::function<void(Result<std::vector<Address>>)>;

  Lookup(Loop& loop, std::string address, Callback callback);
  Lookup(const Lookup&) = delete;
  Lookup& operator=(const Lookup&) = delete;
  ~Lookup();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace leash::io
