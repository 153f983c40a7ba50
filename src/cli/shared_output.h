// One stream, written by a thread for each of several logs.
#pragma once

#include <functional>
#include <ostream>

namespace leash::cli {

// Calls `write` for each number below `count`, on all cores. What they write comes out in their
// order, except that each whole 16 MB of lines comes out at once. Lines are never mixed.
void write_in_parallel(std::size_t count, std::ostream& out,
                       const std::function<void(std::size_t, std::ostream&)>& write);

}  // namespace leash::cli
