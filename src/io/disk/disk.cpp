#include "io/disk/disk.h"

#include <algorithm>

namespace leash::io {

Result<std::optional<std::uint64_t>> Disk::size_of(const std::string& name) {
  return list().map([&](const std::vector<FileInfo>& files) {
    const auto file = std::find_if(files.begin(), files.end(),
                                   [&](const FileInfo& other) { return other.name == name; });
    return file == files.end() ? std::nullopt : std::optional(file->bytes);
  });
}

}  // namespace leash::io
