#include "lab/search/trial_process.h"

#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <cstring>

namespace leash::search {
namespace {

constexpr rlim_t kCpuSeconds = 300;

// Smaller than a pipe's buffer, so it crosses whole.
struct Message {
  double robot_hours;
  double metres;
  std::array<char, 2000> failure;
};

[[noreturn]] void run_child(const TrialProcess::Judge& judge, const std::filesystem::path& dir,
                            int pipe) {
  // After Ctrl-C it still finishes, and so leaves no folder behind.
  std::signal(SIGINT, SIG_IGN);
  const rlimit limit{kCpuSeconds, kCpuSeconds + 1};
  ::setrlimit(RLIMIT_CPU, &limit);
  const Verdict verdict = judge(dir);
  std::error_code ignored;
  std::filesystem::remove_all(dir, ignored);
  Message message{verdict.robot_hours, verdict.metres, {}};
  verdict.failure.copy(message.failure.data(), message.failure.size() - 1);
  ::_exit(::write(pipe, &message, sizeof message) == sizeof message ? 0 : 1);
}

}  // namespace

Result<TrialProcess> TrialProcess::open(const Judge& judge) {
  std::string dir = std::filesystem::temp_directory_path() / "leash-search-XXXXXX";
  if (::mkdtemp(dir.data()) == nullptr)
    return fail("cannot make {}: {}", dir, std::strerror(errno));
  std::array<int, 2> ends{};
  TrialProcess process;
  process.child_ = ::pipe(ends.data()) == 0 ? ::fork() : -1;
  if (process.child_ < 0)
    return fail("cannot start a trial: {}; lower --jobs", std::strerror(errno));
  if (process.child_ == 0) run_child(judge, dir, ends[1]);
  ::close(ends[1]);
  process.pipe_ = ends[0];
  process.dir_ = dir;
  return process;
}

Verdict TrialProcess::close() {
  Message message{};
  const bool whole = ::read(pipe_, &message, sizeof message) == sizeof message;
  ::close(pipe_);
  int status = 0;
  ::waitpid(child_, &status, 0);
  if (whole) return {message.failure.data(), message.robot_hours, message.metres};
  std::error_code ignored;
  std::filesystem::remove_all(dir_, ignored);
  return {WIFSIGNALED(status) ? fmt::format("crash: {}", ::strsignal(WTERMSIG(status)))
                              : fmt::format("crash: exit status {}", WEXITSTATUS(status))};
}

}  // namespace leash::search
