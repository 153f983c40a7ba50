#include "log/segment.h"

#include <algorithm>
#include <charconv>
#include <map>

#include "base/try.h"

namespace leash::log {
namespace {

constexpr std::string_view kExtension = ".leashlog";
constexpr std::size_t kNumberDigits = 10;
constexpr std::size_t kBootDigits = 16;

std::optional<std::uint64_t> parse_digits(std::string_view digits, int base) {
  std::uint64_t value = 0;
  if (std::from_chars(digits.begin(), digits.end(), value, base).ptr != digits.end()) return {};
  return value;
}

std::string open_suffix() { return fmt::format("~{}", kOpenVariant); }

}  // namespace

std::vector<io::FileInfo> Segment::files() const {
  std::vector<io::FileInfo> all{{name, bytes}};
  all.insert(all.end(), copies.begin(), copies.end());
  return all;
}

std::string segment_name(std::uint64_t number, BootId boot, std::string_view variant) {
  return fmt::format("{:0{}}-{:0{}x}{}{}{}", number, kNumberDigits,
                     static_cast<std::uint64_t>(boot), kBootDigits, variant.empty() ? "" : "~",
                     variant, kExtension);
}

std::optional<Segment> parse_segment(const io::FileInfo& file) {
  const std::string_view name = file.name;
  if (name.size() < kNumberDigits + 1 + kBootDigits + kExtension.size()) return std::nullopt;
  const auto number = parse_digits(name.substr(0, kNumberDigits), 10);
  const auto boot = parse_digits(name.substr(kNumberDigits + 1, kBootDigits), 16);
  if (!number || !boot || !name.ends_with(kExtension)) return std::nullopt;
  return Segment{file.name, *number, BootId{*boot}, file.bytes};
}

bool is_open_copy(std::string_view name) { return name.find(open_suffix()) != std::string::npos; }

Result<std::string> read_file(io::Disk& disk, std::string name, std::uint64_t offset,
                              std::size_t bytes) {
  Result<std::string> read = disk.read(name, offset, bytes);
  if (read || !is_open_copy(name) || disk.size_of(name).value_or(0)) return read;
  return disk.read(name.erase(name.find(open_suffix()), open_suffix().size()), offset, bytes);
}

Result<Salvaged> salvage(io::Disk& disk, const std::string& name, std::uint64_t offset,
                         std::size_t bytes) {
  constexpr std::uint64_t kSectorBytes = 4096;
  Result<std::string> whole = read_file(disk, name, offset, bytes);
  if (whole) return Salvaged{*std::move(whole)};
  const std::optional<std::uint64_t> size = TRY(disk.size_of(name));
  if (!size) return tl::unexpected(whole.error());
  Salvaged read;
  for (const std::uint64_t end = std::min(*size, offset + bytes); offset < end;) {
    const std::size_t part = std::min(end - offset, kSectorBytes - offset % kSectorBytes);
    const Result<std::string> sector = disk.read(name, offset, part);
    if (!sector) {
      TRY(disk.read(name, 0, 0));
      read.bad_sector = sector.error();
      read.bad_offset = offset;
    }
    read.bytes += sector.value_or(std::string(part, '\0'));
    offset += part;
  }
  return read;
}

Result<std::vector<Segment>> list_segments(io::Disk& disk) {
  std::vector<Segment> segments;
  for (const io::FileInfo& file : TRY(disk.list())) {
    if (const std::optional<Segment> segment = parse_segment(file)) segments.push_back(*segment);
  }
  // A robot whose disk was replaced counts from 1 again, so in an archive two boots can interleave.
  std::map<BootId, std::size_t> order;
  for (const Segment& segment : segments) order.try_emplace(segment.boot, order.size());
  std::ranges::stable_sort(segments, {}, [&](const Segment& one) { return order[one.boot]; });
  return segments;
}

}  // namespace leash::log
