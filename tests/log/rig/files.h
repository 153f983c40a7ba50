// Looking at and meddling with the files of a test.
#pragma once

#include <gtest/gtest.h>

#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <map>
#include <string>

#include "io/disk/disk.h"

namespace leash::log::rig {

using Files = std::map<std::string, std::string>;

inline Files files_of(io::Disk& disk) {
  Files files;
  const std::vector<io::FileInfo> listed = disk.list().value();
  for (const auto& [name, bytes] : listed) files[name] = disk.read(name, 0, bytes).value();
  return files;
}

inline void put(io::Disk& disk, const std::string& name, std::string_view bytes) {
  ASSERT_TRUE(disk.remove(name));
  const std::unique_ptr<io::File> file = disk.create(name).value();
  ASSERT_TRUE(file->append(bytes));
  ASSERT_TRUE(file->sync());
}

class ScratchFolder {
 public:
  ScratchFolder() {
    std::string pattern = testing::TempDir() + "leash-XXXXXX";
    path_ = std::filesystem::canonical(::mkdtemp(pattern.data()));
  }
  ScratchFolder(const ScratchFolder&) = delete;
  ~ScratchFolder() {
    if (testing::Test::HasFailure()) {
      std::printf("The test's files are in %s\n", path_.c_str());
      return;
    }
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace leash::log::rig
