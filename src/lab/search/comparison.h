// Judges whether a change cost a fleet more than it may, beyond what luck explains.
#pragma once

#include <cstdint>
#include <filesystem>

#include "base/result.h"
#include "lab/search/pair.h"
#include "lab/search/verdict.h"

namespace leash::search {

// Runs both files with this seed, in `dir` and `dir`/reference. While the variant falls short, it
// tries further seeds, and fails only if the mean of six is three standard errors past its limit.
Result<Verdict> compare(const Pair& pair, std::uint64_t seed, const std::filesystem::path& dir);

}  // namespace leash::search
