// Reads the records of one run, a robot at a time.
#pragma once

#include <cstddef>
#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "lab/records/records.h"

namespace leash::records {

class Reader {
 public:
  // Takes sealed folders, one for each machine. A file may end in a block that a kill cut short;
  // any other damage is an Error, here or in read().
  static Result<Reader> open(const std::vector<std::filesystem::path>& dirs);

  // Several threads may call it at once.
  [[nodiscard]] Result<RobotRecords> read(std::string_view robot) const;
  // One for each folder.
  [[nodiscard]] const std::vector<HostRecords>& hosts() const { return hosts_; }

 private:
  struct File {
    std::filesystem::path path;
    std::shared_ptr<const char> bytes;
  };
  struct Block {
    std::size_t file = 0;
    std::size_t offset = 0;
  };

  Result<> add_file(const std::filesystem::path& path);
  // Fills each list with the records of its kind, in order of time.
  template <typename... Records>
  Result<> decode(std::string_view robot, std::vector<Records>&... lists) const;

  std::vector<File> files_;
  std::map<std::string, std::vector<Block>, std::less<>> blocks_;  // By robot.
  std::vector<HostRecords> hosts_;
};

}  // namespace leash::records
