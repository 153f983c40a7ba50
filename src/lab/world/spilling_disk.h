// A simulated disk for a robot. What a power cut could still take stays in memory; the rest
// spills into a real folder, so a long run needs no more memory than a short one.
#pragma once

#include <filesystem>
#include <fstream>
#include <map>
#include <optional>

#include "base/random.h"
#include "base/try.h"
#include "io/disk/descriptor.h"
#include "io/disk/disk.h"
#include "lab/world/power_cut.h"

namespace leash::lab {

// It must outlive its files.
class SpillingDisk final : public io::Disk {
 public:
  // A sync spills a file once so many of its bytes wait. Those that wait die with the process.
  explicit SpillingDisk(std::filesystem::path folder, std::size_t spill_bytes = 15 << 10)
      : folder_(std::move(folder)), spill_bytes_(spill_bytes) {}

  Result<std::unique_ptr<io::File>> create(const std::string& name) override {
    TRY(spend_call());
    const auto [file, is_new] = files_.try_emplace(name);
    if (!is_new) return fail("cannot create {}: it exists", name);
    return std::make_unique<OpenFile>(*this, file->first, file->second);
  }

  Result<> rename(const std::string&, const std::string&) override { return fail(kOnlyWrites); }

  Result<> remove(const std::string& name) override {
    files_.erase(name);
    std::error_code not_spilled;
    std::filesystem::remove(folder_ / name, not_spilled);
    return {};
  }

  Result<std::vector<io::FileInfo>> list() override {
    std::vector<io::FileInfo> files;
    files.reserve(files_.size());
    for (const auto& [name, file] : files_)
      files.push_back({name, file.spilled + file.tail.size()});
    return files;
  }

  Result<std::string> read(const std::string&, std::uint64_t, std::size_t) override {
    return fail(kOnlyWrites);
  }
  Result<std::uint64_t> free_bytes() override { return std::uint64_t{1} << 34; }

  // Lets so many more creates, appends and syncs succeed. Absent: all of them.
  void fail_after(std::optional<int> calls) { calls_left_ = calls; }

  // Tears what is unsynced in each file.
  void lose_power(Random& random) {
    for (auto& [name, file] : files_) {
      const std::string left = lab::tear(std::string_view(file.tail).substr(file.synced), random);
      file.tail.replace(file.synced, std::string::npos, left);
      file.synced = file.tail.size();
    }
  }

  // Spills everything. An Error is the real folder's, from now or earlier.
  Result<> close() {
    for (auto& [name, file] : files_) spill(name, file);
    return spilled_;
  }

 private:
  static constexpr std::string_view kOnlyWrites = "a simulated robot only writes its log";

  struct Content {
    std::uint64_t spilled = 0;
    std::string tail;
    std::size_t synced = 0;  // Of the tail.
  };

  // The log's writer is done with a file before it removes it.
  class OpenFile final : public io::File {
   public:
    OpenFile(SpillingDisk& disk, const std::string& name, Content& content)
        : disk_(disk), name_(name), content_(content) {}

    Result<> append(std::string_view bytes) override {
      return disk_.spend_call().map([&] { content_.tail += bytes; });
    }

    Result<> sync() override {
      return disk_.spend_call().map([&] {
        content_.synced = content_.tail.size();
        if (content_.synced >= disk_.spill_bytes_) disk_.spill(name_, content_);
      });
    }

   private:
    SpillingDisk& disk_;
    const std::string& name_;
    Content& content_;
  };

  Result<> spend_call() {
    if (calls_left_ == 0) return fail("the disk is full");
    if (calls_left_) --*calls_left_;
    return {};
  }

  void spill(const std::string& name, Content& content) {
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

  std::filesystem::path folder_;
  std::size_t spill_bytes_;
  std::map<std::string, Content> files_;
  std::optional<int> calls_left_;
  Result<> spilled_;
};

}  // namespace leash::lab
