// Which relay holds each slot of a lone GPU.
#pragma once

#include <cstdint>

#include "base/random.h"
#include "server/borrowers.h"
#include "server/slots.h"

namespace leash::server {

class Lender {
 public:
  // `borrowers` and `slots` must outlive it.
  Lender(Borrowers& borrowers, Slots& slots, std::uint64_t seed);

  // Gives away the slots whose relay has gone, and those that the `asker` needs more.
  void lend(Instant now, const Borrower* asker = nullptr);
  // Call it once in each lending period.
  void note_loans();

 private:
  LinkId next_holder(Instant now, const Slot& slot, const Borrower* asker);

  Borrowers& borrowers_;
  Slots& slots_;
  Random random_;
};

}  // namespace leash::server
