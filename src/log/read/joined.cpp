#include "log/read/joined.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "base/try.h"
#include "io/disk/posix_disk.h"
#include "log/segment.h"

namespace leash::log {
namespace {

namespace fs = std::filesystem;

// Each segment's name gains its folder's place among the parts, as a variant.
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
        for (const Segment& segment : TRY(list_segments(*parts_[part]))) {
          all[fmt::format("{}{}{}.leashlog", fs::path(segment.name).stem().string(), kMark, part)] =
              segment.bytes;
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

 private:
  static constexpr std::string_view kOnlyReads = "joined logs can only be read";
  static constexpr std::string_view kMark = "~folder";

  // A manifest is that of the first folder that has one.
  std::pair<io::Disk*, std::string> locate(const std::string& name) {
    if (const std::size_t mark = name.rfind(kMark); mark != std::string::npos) {
      return {parts_.at(std::stoul(name.substr(mark + kMark.size()))).get(),
              name.substr(0, mark) + ".leashlog"};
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

Result<std::vector<fs::path>> find_logs(const fs::path& dir) try {
  std::set<fs::path> logs;
  std::set<fs::path> met;
  for (std::vector<fs::path> ahead{fs::canonical(dir)}; !ahead.empty();) {
    const fs::path folder = std::move(ahead.back());
    ahead.pop_back();
    if (!met.insert(folder).second) continue;
    for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
      const fs::path name = entry.path().filename();
      if (parse_segment({name})) {
        logs.insert(folder);
      } else if (name != "lost+found" && (entry.is_symlink() || entry.is_directory())) {
        // A link that leads nowhere is an error, as it may stand for a robot.
        if (fs::path real = fs::canonical(entry.path()); fs::is_directory(real)) {
          ahead.push_back(std::move(real));
        }
      }
    }
  }
  return std::vector(logs.begin(), logs.end());
} catch (const fs::filesystem_error& error) {
  return fail("cannot read {}: {}", error.path1().string(), error.code().message());
}

Result<std::vector<JoinedLog>> join_logs(const std::vector<fs::path>& folders) {
  std::vector<std::unique_ptr<io::Disk>> disks;
  std::vector<std::size_t> group(folders.size());  // Each is named by its first folder.
  std::iota(group.begin(), group.end(), 0);
  std::map<BootId, std::size_t> first_with;
  for (std::size_t i = 0; i < folders.size(); ++i) {
    disks.push_back(TRY(io::open_disk(folders[i])));
    for (const Segment& segment : TRY(list_segments(*disks.back()))) {
      const std::size_t other = group[first_with.try_emplace(segment.boot, i).first->second];
      const std::size_t own = group[i];
      if (other != own) std::ranges::replace(group, std::max(own, other), std::min(own, other));
    }
  }
  std::map<std::size_t, std::vector<std::unique_ptr<io::Disk>>> groups;
  for (std::size_t i = 0; i < folders.size(); ++i) groups[group[i]].push_back(std::move(disks[i]));
  std::vector<JoinedLog> logs;
  logs.reserve(groups.size());
  for (auto& [first, parts] : groups) {
    logs.push_back({folders[first], parts.size() == 1
                                        ? std::move(parts.front())
                                        : std::make_unique<JoinedDisk>(std::move(parts))});
  }
  return logs;
}

}  // namespace leash::log
