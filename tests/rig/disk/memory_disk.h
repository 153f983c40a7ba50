// A disk in memory that can fill up and lose power.
#pragma once

#include <map>
#include <mutex>

#include "base/random.h"
#include "io/disk/disk.h"

namespace leash::io {

// It must outlive its files.
class MemoryDisk final : public Disk {
 public:
  Result<std::unique_ptr<File>> create(const std::string& name) override;
  Result<std::unique_ptr<File>> extend(const std::string& name) override;
  Result<> rename(const std::string& from, const std::string& to) override;
  Result<> remove(const std::string& name) override;
  Result<> settle(const std::string& name) override;
  Result<std::vector<FileInfo>> list() override;
  Result<std::string> read(const std::string& name, std::uint64_t offset,
                           std::size_t bytes) override;
  Result<std::uint64_t> free_bytes() override;

  // While the disk is full, every create, append and sync fails.
  void set_full(bool full);
  // Tears what is unsynced in each file, and may bring back files that were just removed.
  void lose_power(Random& random);

 private:
  struct Content {
    std::string bytes;
    std::size_t synced = 0;
  };
  class OpenFile;

  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<Content>> files_;
  std::map<std::string, std::shared_ptr<Content>> removed_;  // Since the names were last synced.
  bool full_ = false;
};

}  // namespace leash::io
