#include "log/copy.h"

#include <ranges>

#include "base/try.h"
#include "log/manifest.h"
#include "log/mark.h"
#include "log/outline.h"

namespace leash::log {
namespace {

constexpr std::size_t kReadBytes = 1 << 20;

// Nothing if it is gone, as the oldest segments and images go all the time.
Result<std::optional<std::string>> read_whole(io::Disk& disk, const std::string& name) {
  // Reserved space that fills while it is read would look like damage.
  const bool grows = parse_segment({name}) && disk.being_written(name);
  const std::uint64_t most =
      grows ? read_intact_bytes(disk, name).value_or(UINT64_MAX) : UINT64_MAX;
  std::string bytes;
  while (bytes.size() < most) {
    const Result<std::string> more = read_file(disk, name, bytes.size(), kReadBytes);
    if (!more && !TRY(disk.size_of(name))) return std::nullopt;
    if (!more) return tl::unexpected(more.error());
    bytes += *more;
    if (more->size() < kReadBytes) break;
  }
  // A block ends in a zero.
  if (bytes.size() > most) bytes.resize(most + 1);
  return bytes;
}

Result<> copy_file(io::Disk& from, io::Disk& to, const std::string& name) {
  const std::optional<std::string> bytes = TRY(read_whole(from, name));
  if (!bytes) return {};
  const std::unique_ptr<io::File> file = TRY(to.create(name));
  return file->append(*bytes).and_then([&] { return file->sync(); });
}

}  // namespace

Result<> copy_log(io::Disk& from, io::Disk& to) {
  // These tell how far the segments reach, so they must not be newer than those. The newest
  // segments go next, so that those which are deleted meanwhile leave no gap.
  Result<> outcome;
  const auto copy = [&](const std::string& name) {
    // One bad sector must not keep the rest from being saved.
    if (Result<> copied = copy_file(from, to, name); outcome) outcome = std::move(copied);
  };
  copy(kMarkName);
  copy(kManifestName);
  const std::vector<io::FileInfo> files = TRY(from.list());
  for (const io::FileInfo& file : files | std::views::reverse) {
    if (file.name != kMarkName && file.name != kManifestName) copy(file.name);
  }
  return outcome;
}

}  // namespace leash::log
