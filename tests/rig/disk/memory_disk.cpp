#include "rig/disk/memory_disk.h"

#include <algorithm>
#include <utility>

#include "lab/world/power_cut.h"

namespace leash::io {
namespace {

constexpr std::uint64_t kFreeBytes = std::uint64_t{8} << 30;

tl::unexpected<Error> no_space() { return fail("the disk is full"); }

}  // namespace

class MemoryDisk::OpenFile final : public File {
 public:
  OpenFile(MemoryDisk& disk, std::shared_ptr<Content> content)
      : disk_(disk), content_(std::move(content)) {}

  Result<> append(std::string_view bytes) override {
    const std::lock_guard lock(disk_.mutex_);
    if (disk_.full_) return no_space();
    content_->bytes += bytes;
    return {};
  }

  Result<> sync() override {
    const std::lock_guard lock(disk_.mutex_);
    if (disk_.full_) return no_space();
    content_->synced = content_->bytes.size();
    return {};
  }

 private:
  MemoryDisk& disk_;
  std::shared_ptr<Content> content_;
};

Result<std::unique_ptr<File>> MemoryDisk::create(const std::string& name) {
  const std::lock_guard lock(mutex_);
  if (full_) return no_space();
  const auto [file, is_new] = files_.try_emplace(name, std::make_shared<Content>());
  if (!is_new) return fail("cannot create {}: it exists", name);
  removed_.clear();
  return std::make_unique<OpenFile>(*this, file->second);
}

Result<std::unique_ptr<File>> MemoryDisk::extend(const std::string& name) {
  const std::lock_guard lock(mutex_);
  const auto file = files_.find(name);
  if (file == files_.end()) return fail("cannot open {}: no such file", name);
  return std::make_unique<OpenFile>(*this, file->second);
}

Result<> MemoryDisk::rename(const std::string& from, const std::string& to) {
  const std::lock_guard lock(mutex_);
  const auto file = files_.extract(from);
  if (!file) return fail("cannot rename {}: no such file", from);
  files_[to] = file.mapped();
  removed_.clear();
  return {};
}

Result<> MemoryDisk::remove(const std::string& name) {
  const std::lock_guard lock(mutex_);
  removed_.insert(files_.extract(name));
  return {};
}

Result<> MemoryDisk::settle(const std::string& name) {
  const std::lock_guard lock(mutex_);
  if (const auto file = files_.find(name); file != files_.end()) {
    file->second->synced = file->second->bytes.size();
  }
  removed_.clear();
  return {};
}

Result<std::vector<FileInfo>> MemoryDisk::list() {
  const std::lock_guard lock(mutex_);
  std::vector<FileInfo> files;
  files.reserve(files_.size());
  for (const auto& [name, content] : files_) files.push_back({name, content->bytes.size()});
  return files;
}

Result<std::string> MemoryDisk::read(const std::string& name, std::uint64_t offset,
                                     std::size_t bytes) {
  const std::lock_guard lock(mutex_);
  const auto file = files_.find(name);
  if (file == files_.end()) return fail("cannot open {}: no such file", name);
  const std::string& content = file->second->bytes;
  return content.substr(std::min<std::uint64_t>(offset, content.size()), bytes);
}

Result<std::uint64_t> MemoryDisk::free_bytes() {
  const std::lock_guard lock(mutex_);
  return full_ ? 0 : kFreeBytes;
}

void MemoryDisk::set_full(bool full) {
  const std::lock_guard lock(mutex_);
  full_ = full;
}

void MemoryDisk::lose_power(Random& random) {
  const std::lock_guard lock(mutex_);
  for (const auto& file : std::exchange(removed_, {})) {
    if (random.chance(0.5)) files_.insert(file);
  }
  for (auto& [name, content] : files_) {
    const std::string left =
        lab::tear(std::string_view(content->bytes).substr(content->synced), random);
    content->bytes.replace(content->synced, std::string::npos, left);
    content->synced = content->bytes.size();
  }
}

}  // namespace leash::io
