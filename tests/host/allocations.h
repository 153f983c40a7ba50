// Counts what a thread takes from the heap.
#pragma once

#include <cstdint>

namespace leash::test {

// The calling thread's calls to `new` so far.
std::uint64_t allocations();

}  // namespace leash::test
