// The addresses of hosts, looked up in the background and remembered.
#pragma once

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "io/clock.h"
#include "io/net/address.h"

namespace leash::io {

// Any thread may use it. A name server that is slow, silent or wrong leaves the last good answer.
class Names {
 public:
  static constexpr std::size_t kMaxAddresses = 64;

  struct Found {
    std::vector<Address> addresses;  // The likeliest first. Empty until a look-up has succeeded.
    std::string trouble;             // Why the last look-up failed, or that this one is slow.
  };

  explicit Names(const Clock& clock);
  ~Names();

  // Takes "host:port", and never waits. Starts a look-up unless one is under way, or the last began
  // within `max_age`. One that failed is repeated within a few seconds anyway.
  Found find(const std::string& target, Duration max_age);
  // The addresses in the other IP version of each name that has this one.
  [[nodiscard]] std::set<Address> twins_of(const Address& address) const;
  // Waits until each name that find() has been given has had one look-up, but at most for `limit`.
  void await_first_answers(Duration limit);

 private:
  struct State;
  const Clock& clock_;
  std::unique_ptr<State> state_;
};

}  // namespace leash::io
