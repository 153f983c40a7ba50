#include "archive/bucket/shelf.h"

#include <algorithm>

#include "archive/intake.h"
#include "base/try.h"
#include "log/images/clips.h"
#include "log/read/folders.h"

namespace leash::archive {
namespace {

bool has_changed(const Object& object) {
  return !object.sha256.empty() && object.sha256 != retention::sha256_of(object.bytes);
}

}  // namespace

std::string second_name(const std::string& name, const std::string& sha256) {
  const std::string digest = digest_of(sha256);
  if (name.find(digest) != std::string::npos) return name;
  const std::optional<log::Segment> segment = log::parse_segment({name});
  if (!segment) return log::second_copy_name(name, digest);
  return log::segment_name(
      segment->number, segment->boot,
      log::is_open_copy(name) ? fmt::format("{}-{}", log::kOpenVariant, digest) : digest);
}

bool is_log_file(const io::FileInfo& file) {
  return log::parse_segment(file) || file.name.ends_with(log::kClipExtension);
}

Result<Listing> Shelf::list() {
  const auto is_unsafe = [](const std::string& name) {
    return name.empty() || name.starts_with('.') || name.find('/') != std::string::npos;
  };
  Listing listing = TRY(bucket_.list(folder_));
  std::erase_if(listing.files, [&](const io::FileInfo& file) {
    return is_unsafe(file.name) || !is_log_file(file);
  });
  std::erase_if(listing.folders, is_unsafe);
  return listing;
}

Result<std::string> Shelf::keep(io::Disk& disk, const std::string& name,
                                const std::optional<Object>& there) {
  const std::uint64_t size = TRY(disk.size_of(name)).value_or(0);
  if (size > retention::kMaxSegmentBytes) return fail("{} is over 64 MiB", name);
  const std::string bytes = TRY(disk.read(name, 0, size));
  std::string sha256 = retention::sha256_of(bytes);
  const auto is_same = [&](const std::optional<Object>& one) {
    return one && one->sha256 == sha256;
  };
  const std::string key = there ? second_name(name, sha256) : name;
  if (is_same(there) || (there && is_same(TRY(head(key))))) return sha256;
  if (there && there->sha256.empty() &&
      TRY(bucket_.get(folder_ + name)).value_or(Object()).bytes == bytes) {
    return sha256;
  }
  TRY(bucket_.put(folder_ + key, bytes));
  // Any web server might say yes to the line above.
  if (!is_same(TRY(head(key)))) return fail("it does not show {} after taking it", key);
  return sha256;
}

Result<std::string> Shelf::fetch(const io::FileInfo& file) {
  std::optional<Object> object = TRY(bucket_.get(folder_ + file.name));
  if (!object || object->bytes.size() != file.bytes)
    return fail("it does not give {} as it lists it", file.name);
  if (has_changed(*object)) return fail("{} does not read back with its checksum", file.name);
  return std::move(object->bytes);
}

Result<> Shelf::fetch_site(io::Disk& disk) {
  if (TRY(disk.size_of(log::kSiteName))) return {};
  const std::optional<Object> note = TRY(bucket_.get(folder_ + log::kSiteName));
  if (note && !has_changed(*note)) disk.jot(log::kSiteName, note->bytes);
  return {};
}

Result<log::Manifest> Shelf::manifest() {
  const Object object = TRY(bucket_.get(folder_ + log::kManifestName)).value_or(Object());
  has_damaged_manifest_ = has_changed(object);
  return log::Manifest::parse(has_damaged_manifest_ ? "" : object.bytes);
}

Result<bool> Shelf::add_to_manifest(io::Disk& disk, std::span<const log::Segment> kept) {
  if (kept.empty()) return true;
  const log::Manifest own = TRY(log::Manifest::read(disk));
  log::Manifest its = TRY(manifest());
  if (const auto site = disk.read(log::kSiteName, 0, 256); site && its.entries().empty())
    TRY(bucket_.put(folder_ + log::kSiteName, *site));
  const std::uint64_t before = kept.back().number - 1;
  const bool goes_on = before == 0 || std::ranges::any_of(its.entries(), [&](const auto& entry) {
                         return entry.first <= before && before <= entry.last;
                       });
  bool has_news = false;
  for (auto segment = kept.begin(); segment != kept.end(); ++segment) {
    const bool is_inner = segment != kept.begin() && segment + 1 != kept.end() &&
                          segment[-1].boot == segment->boot && segment[1].boot == segment->boot;
    if (is_inner || !own.lists(*segment)) continue;
    log::Manifest::Entry entry = *own.find(segment->boot);
    const bool is_open = log::is_open_copy(segment->name);
    if (entry.last == segment->number && entry.found == is_open) {
      entry.first = entry.last;
      has_news |= its.add(entry);
    } else if (!its.lists(*segment) || (its.find(segment->boot)->found && !is_open)) {
      has_news |= its.add(disk, *segment, is_open || entry.last == segment->number);
    }
  }
  if (has_news) TRY(bucket_.put(folder_ + log::kManifestName, its.text()));
  return goes_on;
}

Result<> store(io::Disk& disk, const std::string& name, std::string_view bytes) {
  constexpr const char* kFetched = "bucket.part";
  TRY(disk.remove(kFetched));
  const std::unique_ptr<io::File> file = TRY(disk.create(kFetched));
  TRY(file->append(bytes).and_then([&] { return file->sync(); }));
  return disk.rename(kFetched, name);
}

}  // namespace leash::archive
