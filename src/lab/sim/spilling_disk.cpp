#include "lab/sim/spilling_disk.h"

#include <fstream>

#include "base/try.h"
#include "io/disk/descriptor.h"
#include "lab/world/power_cut.h"

namespace leash::sim {
namespace {

constexpr std::size_t kSpillBytes = 15 << 10;

}  // namespace

// The log's writer is done with a file before it removes it.
class SpillingDisk::OpenFile final : public io::File {
 public:
  OpenFile(SpillingDisk& disk, const std::string& name, Content& content)
      : disk_(disk), name_(name), content_(content) {}

  Result<> append(std::string_view bytes) override {
    return disk_.spend_call().map([&] { content_.tail += bytes; });
  }

  Result<> sync() override {
    return disk_.spend_call().map([&] {
      content_.synced = content_.tail.size();
      if (content_.synced >= kSpillBytes) disk_.spill(name_, content_);
    });
  }

 private:
  SpillingDisk& disk_;
  const std::string& name_;
  Content& content_;
};

Result<std::unique_ptr<io::File>> SpillingDisk::create(const std::string& name) {
  TRY(spend_call());
  const auto [file, is_new] = files_.try_emplace(name);
  if (!is_new) return fail("cannot create {}: it exists", name);
  return std::make_unique<OpenFile>(*this, file->first, file->second);
}

Result<> SpillingDisk::remove(const std::string& name) {
  files_.erase(name);
  std::error_code not_spilled;
  std::filesystem::remove(folder_ / name, not_spilled);
  return {};
}

Result<std::vector<io::FileInfo>> SpillingDisk::list() {
  std::vector<io::FileInfo> files;
  files.reserve(files_.size());
  for (const auto& [name, file] : files_) files.push_back({name, file.spilled + file.tail.size()});
  return files;
}

void SpillingDisk::lose_power(Random& random) {
  for (auto& [name, file] : files_) {
    const std::string left = lab::tear(std::string_view(file.tail).substr(file.synced), random);
    file.tail.replace(file.synced, std::string::npos, left);
    file.synced = file.tail.size();
  }
}

Result<> SpillingDisk::close() {
  for (auto& [name, file] : files_) spill(name, file);
  return spilled_;
}

Result<> SpillingDisk::spend_call() {
  if (calls_left_ == 0) return fail("the disk is full");
  if (calls_left_) --*calls_left_;
  return {};
}

void SpillingDisk::spill(const std::string& name, Content& content) {
  std::error_code seen_below;
  if (content.spilled == 0) std::filesystem::create_directories(folder_, seen_below);
  std::ofstream file(folder_ / name, std::ios::binary | std::ios::app);
  if (!(file << content.tail << std::flush) && spilled_) {
    spilled_ = io::cannot("write", folder_ / name);
  }
  content.spilled += content.tail.size();
  content.tail.clear();
  content.synced = 0;
}

}  // namespace leash::sim
