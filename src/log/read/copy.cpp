#include "log/read/copy.h"

#include <algorithm>
#include <ranges>

#include "base/try.h"
#include "log/mark.h"
#include "log/read/manifest.h"
#include "log/read/outline.h"

namespace leash::log {
namespace {

constexpr std::uint64_t kCopiedAtOnce = 1 << 20;

Result<> copy_file(io::Disk& from, io::Disk& to, const std::string& name) {
  std::uint64_t left = UINT64_MAX;
  // Reserved space that fills while it is read would look like damage. A block ends in a zero.
  if (parse_segment({name}) && from.being_written(name)) {
    left = read_intact_bytes(from, name).map([](auto bytes) { return bytes + 1; }).value_or(left);
  }
  const std::unique_ptr<io::File> file = TRY(to.create(name));
  Result<> intact;
  for (std::uint64_t offset = 0; left > 0; offset += kCopiedAtOnce) {
    const Result<Salvaged> read = salvage(from, name, offset, std::min(left, kCopiedAtOnce));
    // The oldest segments and images go all the time.
    if (!read) return TRY(from.size_of(name)) ? tl::unexpected(read.error()) : to.remove(name);
    if (const std::optional<Error>& why = read->bad_sector) {
      intact = fail("{}; that file's copy has all but its bad sectors", why->message);
    }
    TRY(file->append(read->bytes));
    left = read->bytes.size() < kCopiedAtOnce ? 0 : left - kCopiedAtOnce;
  }
  TRY(file->sync());
  return intact;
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
