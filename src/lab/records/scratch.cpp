#include "lab/records/scratch.h"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdlib>
#include <system_error>

namespace leash::records {
namespace {

[[noreturn]] void sweep(const std::filesystem::path& folder, int pipe) {
  ::setsid();  // Out of reach of Ctrl-C.
  for (char byte = 0; ::read(pipe, &byte, 1) < 0 && errno == EINTR;) continue;
  std::error_code ignored;
  std::filesystem::remove_all(folder, ignored);
  ::_exit(0);
}

}  // namespace

Scratch::Scratch(const std::string& name) {
  std::string pattern = std::filesystem::temp_directory_path() / (name + "-XXXXXX");
  std::array<int, 2> ends{};
  if (::mkdtemp(pattern.data()) == nullptr || ::pipe2(ends.data(), O_CLOEXEC) != 0 ||
      (sweeper_ = ::fork()) < 0) {  // NOLINT(bugprone-assignment-in-if-condition)
    throw std::system_error(errno, std::generic_category(), "cannot make " + pattern);
  }
  path_ = pattern;
  ::close(ends[sweeper_ == 0 ? 1 : 0]);
  if (sweeper_ == 0) sweep(path_, ends[0]);
  pipe_ = ends[1];
}

Scratch::~Scratch() {
  ::close(pipe_);
  ::waitpid(sweeper_, nullptr, 0);
}

}  // namespace leash::records
