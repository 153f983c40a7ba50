// Where a scan's data ends, and whether all of it is there.
#pragma once

#include <cstddef>
#include <functional>
#include <string_view>

#include "base/result.h"
#include "jpeg/huffman.h"

namespace leash::jpeg {

// What the unit of that number is added to.
using ContentsOf = std::function<Contents&(std::size_t)>;

// Each takes the bytes after a scan's header, and returns those that are the scan's data.

// Counts the blocks of a sequential scan. A `restart_interval` of 0 means that it has no restarts.
Result<std::string_view> count_scan(std::string_view bytes, Unit unit, std::size_t units,
                                    std::size_t restart_interval,
                                    const ContentsOf& contents_of = {});

// Goes by the markers alone.
std::string_view delimit_scan(std::string_view bytes);

// True if the last few bytes are all alike, as padding is and a photograph's data is not.
bool ends_in_a_run(std::string_view bytes);

}  // namespace leash::jpeg
