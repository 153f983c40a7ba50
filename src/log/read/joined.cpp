#include "log/read/joined.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "base/parallel.h"
#include "base/try.h"
#include "log/images/images.h"
#include "log/segment.h"

namespace leash::log {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMark = "~folder";

// The name of each segment, clip and part of a ring gains its folder's place, as a variant.
class JoinedDisk final : public io::Disk {
 public:
  explicit JoinedDisk(std::vector<std::unique_ptr<io::Disk>> parts) : parts_(std::move(parts)) {}

  Result<std::unique_ptr<io::File>> create(const std::string&) override { return fail(kOnlyReads); }
  Result<> rename(const std::string&, const std::string&) override { return fail(kOnlyReads); }
  Result<> remove(const std::string&) override { return fail(kOnlyReads); }
  Result<std::uint64_t> free_bytes() override { return 0; }

  // Twice, so that it misses no segment that moves from the robot to the archive meanwhile.
  Result<std::vector<io::FileInfo>> list() override {
    std::map<std::string, std::uint64_t> all;
    for (int pass = 0; pass < 2; ++pass) {
      for (std::size_t part = 0; part < parts_.size(); ++part) {
        for (const io::FileInfo& file : TRY(parts_[part]->list())) {
          const fs::path name = file.name;
          const std::string kind = name.extension();
          if (!parse_segment(file) && kind != kClipExtension && kind != kImageExtension) continue;
          all[fmt::format("{}{}{}{}", name.stem().string(), kMark, part, kind)] = file.bytes;
        }
      }
    }
    std::vector<io::FileInfo> files;
    files.reserve(all.size());
    for (const auto& [name, bytes] : all) files.push_back({name, bytes});
    return files;
  }

  Result<std::optional<std::uint64_t>> size_of(const std::string& name) override {
    const auto [disk, own_name] = locate(name);
    return disk->size_of(own_name);
  }

  Result<std::string> read(const std::string& name, std::uint64_t offset,
                           std::size_t bytes) override {
    const auto [disk, own_name] = locate(name);
    return disk->read(own_name, offset, bytes);
  }

  bool being_written(const std::string& name) override {
    const auto [disk, own_name] = locate(name);
    return disk->being_written(own_name);
  }

  [[nodiscard]] std::span<const std::unique_ptr<io::Disk>> parts() const { return parts_; }

 private:
  static constexpr std::string_view kOnlyReads = "joined logs can only be read";

  // A manifest is that of the first folder that has one.
  std::pair<io::Disk*, std::string> locate(const std::string& name) {
    if (const std::size_t mark = name.rfind(kMark); mark != std::string::npos) {
      return {parts_.at(std::stoul(name.substr(mark + kMark.size()))).get(),
              name.substr(0, mark) + fs::path(name).extension().string()};
    }
    const auto has_it = [&](const auto& part) {
      return part->size_of(name).value_or(0).has_value();
    };
    const auto part = std::ranges::find_if(parts_, has_it);
    return {(part != parts_.end() ? *part : parts_.front()).get(), name};
  }

  std::vector<std::unique_ptr<io::Disk>> parts_;
};

}  // namespace

Result<std::vector<OpenLog>> join_logs(std::vector<OpenLog> logs) {
  std::vector<std::set<BootId>> boots(logs.size());
  const auto list_boots = [&](std::size_t i) -> Result<> {
    for (const Segment& segment : TRY(list_segments(*logs[i].disk))) boots[i].insert(segment.boot);
    for (const ClipFile& clip : TRY(list_clips(*logs[i].disk))) boots[i].insert(clip.boot);
    return {};
  };
  TRY(in_parallel(logs.size(), list_boots));
  std::vector<std::size_t> group(logs.size());  // Each is named by its first folder.
  std::iota(group.begin(), group.end(), 0);
  std::map<BootId, std::size_t> first_with;
  for (std::size_t i = 0; i < logs.size(); ++i) {
    for (const BootId boot : boots[i]) {
      const std::size_t other = group[first_with.try_emplace(boot, i).first->second];
      const std::size_t own = group[i];
      if (other != own) std::ranges::replace(group, std::max(own, other), std::min(own, other));
    }
  }
  std::vector<OpenLog> joined(logs.size());
  std::map<std::size_t, std::vector<std::unique_ptr<io::Disk>>> groups;
  for (std::size_t i = 0; i < logs.size(); ++i) {
    joined[group[i]].folders.push_back(logs[i].folders.front());
    groups[group[i]].push_back(std::move(logs[i].disk));
  }
  for (auto& [first, parts] : groups) {
    joined[first].disk = parts.size() == 1 ? std::move(parts.front())
                                           : std::make_unique<JoinedDisk>(std::move(parts));
  }
  std::erase_if(joined, [](const OpenLog& one) { return !one.disk; });
  return joined;
}

std::span<const std::unique_ptr<io::Disk>> parts_of(const io::Disk& disk) {
  if (const auto* joined = dynamic_cast<const JoinedDisk*>(&disk)) return joined->parts();
  return {};
}

std::string name_of(const OpenLog& log) {
  if (log.folders.size() == 1) return log.folders.front();
  std::string name;
  for (std::size_t i = 0; i < log.folders.size(); ++i)
    name += fmt::format("{}{} ({}{})", i > 0 ? " and " : "", log.folders[i].string(), kMark, i);
  return name;
}

}  // namespace leash::log
