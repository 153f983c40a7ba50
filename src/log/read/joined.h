// A robot's own folder and its folder in an archive hold some of the same segments.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "log/read/folders.h"

namespace leash::log {

// Folders that have a boot in common become one log, so that a reader gives each record once.
Result<std::vector<OpenLog>> join_logs(std::vector<OpenLog> logs);

// The folders that it joins. None for any other disk.
std::span<const std::unique_ptr<io::Disk>> parts_of(const io::Disk& disk);

// Its folder. If it has several, also how the names of their files are told apart.
std::string name_of(const OpenLog& log);

}  // namespace leash::log
