// A temporary folder that is removed however this process and its children end.
#pragma once

#include <sys/types.h>

#include <filesystem>

namespace leash::records {

class Scratch {
 public:
  // It forks, so make it before any thread. Throws std::system_error.
  explicit Scratch(const std::string& name);
  Scratch(const Scratch&) = delete;
  ~Scratch();

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
  pid_t sweeper_ = 0;  // A child that waits for the pipe to close.
  int pipe_ = -1;
};

}  // namespace leash::records
