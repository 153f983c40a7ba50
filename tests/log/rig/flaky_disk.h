// A disk in memory whose calls can be made to fail, one chosen call or all from there on.
#pragma once

#include <gtest/gtest.h>

#include <limits>
#include <utility>

#include "rig/disk/memory_disk.h"

namespace leash::log::rig {

class FlakyDisk : public io::Disk {
 public:
  // Counts the calls that change something. A failing append writes half of its bytes.
  void fail(int after, int calls = std::numeric_limits<int>::max()) {
    good_calls_ = after;
    bad_calls_ = calls;
  }
  [[nodiscard]] int failures() const { return failures_; }
  // The disk then works again.
  void lose_power(Random& random) {
    fail(0, 0);
    memory.lose_power(random);
  }

  Result<std::unique_ptr<io::File>> create(const std::string& name) override {
    return flaky(spend().and_then([&] { return memory.create(name); }));
  }
  Result<std::unique_ptr<io::File>> extend(const std::string& name) override {
    return flaky(memory.extend(name));
  }
  Result<> rename(const std::string& from, const std::string& to) override {
    return spend().and_then([&] { return memory.rename(from, to); });
  }
  Result<> remove(const std::string& name) override {
    return spend().and_then([&] { return memory.remove(name); });
  }
  Result<> settle(const std::string& name) override {
    return spend().and_then([&] { return memory.settle(name); });
  }
  Result<std::vector<io::FileInfo>> list() override { return memory.list(); }
  Result<std::string> read(const std::string& name, std::uint64_t offset,
                           std::size_t bytes) override {
    const bool is_hit =
        !bad_sector || (offset < *bad_sector + 4096 && offset + bytes > *bad_sector);
    if (name == unreadable && is_hit) return leash::fail("cannot read {}: a bad sector", name);
    return memory.read(name, offset, bytes);
  }
  Result<std::uint64_t> free_bytes() override { return memory.free_bytes(); }

  io::MemoryDisk memory;
  std::string unreadable;                   // A file's name.
  std::optional<std::uint64_t> bad_sector;  // Where, if the rest of that file can be read.

 private:
  class FlakyFile final : public io::File {
   public:
    FlakyFile(FlakyDisk& disk, std::unique_ptr<io::File> file)
        : disk_(disk), file_(std::move(file)) {}

    Result<> append(std::string_view bytes) override {
      const Result<> spent = spend();
      const Result<> written = file_->append(spent ? bytes : bytes.substr(0, bytes.size() / 2));
      return spent ? written : spent;
    }
    Result<> sync() override {
      return spend().and_then([&] { return file_->sync(); });
    }

   private:
    Result<> spend() {
      EXPECT_FALSE(failed_) << "a file was used again after a failure";
      return disk_.spend().map_error([&](Error error) {
        failed_ = true;
        return error;
      });
    }

    FlakyDisk& disk_;
    std::unique_ptr<io::File> file_;
    bool failed_ = false;
  };

  Result<std::unique_ptr<io::File>> flaky(Result<std::unique_ptr<io::File>> file) {
    if (!file) return file;
    return std::make_unique<FlakyFile>(*this, *std::move(file));
  }

  Result<> spend() {
    if (bad_calls_ == 0 || good_calls_-- > 0) return {};
    --bad_calls_;
    ++failures_;
    return leash::fail("input/output error");
  }

  int good_calls_ = 0;
  int bad_calls_ = 0;
  int failures_ = 0;
};

}  // namespace leash::log::rig
