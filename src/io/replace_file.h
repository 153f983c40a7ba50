// Writes a small file in one step, so that no reader ever finds half of it.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace leash::io {

// kAsBefore: a new file is its owner's alone. An old one keeps its owner and its group's rights.
enum class Readers : std::uint8_t { kAsBefore, kGroup, kEveryone };

Result<> replace_file(const std::filesystem::path& given, std::string_view text, Readers readers);

// Deletes what replace_file() left of these files when it was killed. None may be being replaced.
void remove_drafts(const std::vector<std::filesystem::path>& files);

}  // namespace leash::io
