// Runs the `leash` program as a user would.
#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <spawn.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <fstream>
#include <sstream>
#include <utility>

#include "site/site.h"

namespace leash::test {

inline std::string text_of(const std::filesystem::path& file) {
  return (std::ostringstream() << std::ifstream(file).rdbuf()).str();
}

// Of a status from `wait`. A shell reports its command's signal as 128 more.
inline bool is_crash(int status) {
  const int signal = WIFSIGNALED(status) ? WTERMSIG(status) : WEXITSTATUS(status) - 128;
  return std::ranges::count(std::array{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV}, signal) > 0;
}

// Killed if it has not ended by the time that it is destroyed.
class Leash {
 public:
  explicit Leash(const std::string& arguments) {
    std::string shell = "sh";
    std::string flag = "-c";
    std::string line = fmt::format("exec '{}' {} >{} 2>&1", LEASH_PROGRAM, arguments,
                                   (folder_ / "output").string());
    const std::array argv{shell.data(), flag.data(), line.data(), static_cast<char*>(nullptr)};
    EXPECT_EQ(posix_spawn(&pid_, "/bin/sh", nullptr, nullptr, argv.data(), environ), 0);
  }
  ~Leash() {
    if (pid_ > 0 && kill(pid_, SIGKILL) == 0) finish();
  }

  void signal(int number) const { kill(pid_, number); }
  // Its output, then its exit status.
  std::string finish() {
    int status = 0;
    waitpid(std::exchange(pid_, 0), &status, 0);
    EXPECT_FALSE(is_crash(status)) << "CRASHED: " << output();
    return fmt::format("{}exit {}", output(), WEXITSTATUS(status));
  }
  [[nodiscard]] std::string output() const { return text_of(folder_ / "output"); }

 private:
  Folder folder_;
  pid_t pid_ = 0;
};

inline std::string run(const std::string& arguments) { return Leash(arguments).finish(); }

}  // namespace leash::test
