#include "lab/run/process/child.h"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cassert>
#include <cerrno>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <utility>

namespace leash::lab {
namespace {

Duration to_duration(const timeval& time) {
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_usec);
}

// An exception must never unwind into the frames that were copied from the parent.
[[noreturn]] void become_child(pid_t parent, const std::string& title, const std::string& name,
                               const std::function<Result<>()>& main) noexcept {
  // SIGKILL ends a paused process too. The parent may have died before this line.
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(1);
  prctl(PR_SET_NAME, title.c_str());
  // Ctrl-C then reaches the parent alone. A session of its own would also change its CPU share.
  setpgid(0, 0);
  std::signal(SIGTTOU, SIG_IGN);

  const Result<> result = main();
  if (!result) fmt::print(stderr, "leash: {}: {}\n", name, result.error().message);
  _exit(result ? 0 : 1);
}

}  // namespace

std::string ExitStatus::describe() const {
  if (signal == 0) return fmt::format("exited with status {}", exit_code);
  if (signal == SIGSTOP) return "was stopped";
  return fmt::format("was killed by signal {} ({})", signal, strsignal(signal));
}

Result<Child> Child::start(const std::string& title, const std::string& name,
                           const std::function<Result<>()>& main) {
  std::fflush(nullptr);  // Or the child would print it again.
  const pid_t parent = getpid();
  const pid_t pid = fork();
  if (pid < 0) {
    return fail("cannot start a process for {}: {}. Run a smaller fleet, or raise `ulimit -u`",
                name, std::strerror(errno));
  }
  if (pid == 0) become_child(parent, title, name, main);
  return Child(pid);
}

Child::Child(Child&& other) noexcept : pid_(std::exchange(other.pid_, 0)) {}

Child& Child::operator=(Child&& other) noexcept {
  std::swap(pid_, other.pid_);
  return *this;
}

Child::~Child() {
  if (pid_ != 0) kill();
}

void Child::signal(int number) const {
  assert(pid_ > 0);  // 0 would mean our own process group.
  // One that was stopped before it had tied its life to ours would outlive us. Its own group is the
  // sign that it has.
  for (int waits = 0; number == SIGSTOP && getpgid(pid_) != pid_ && waits < 10'000; ++waits) {
    usleep(1000);
  }
  ::kill(pid_, number);
}

std::optional<ExitStatus> Child::poll() { return reap(WNOHANG); }

ExitStatus Child::wait() { return reap(0).value_or(ExitStatus{.signal = SIGKILL}); }

ExitStatus Child::wait_unless_stopped() {
  siginfo_t change{};
  TEMP_FAILURE_RETRY(waitid(P_PID, pid_, &change, WEXITED | WSTOPPED | WNOWAIT));
  if (change.si_code != CLD_STOPPED) return wait();
  kill();
  return {.signal = SIGSTOP};
}

ExitStatus Child::kill() {
  signal(SIGKILL);
  return wait();
}

std::optional<ExitStatus> Child::reap(int flags) {
  assert(pid_ > 0);
  int status = 0;
  rusage usage{};
  if (TEMP_FAILURE_RETRY(wait4(pid_, &status, flags, &usage)) != pid_) return std::nullopt;
  pid_ = 0;
  return ExitStatus{.exit_code = WIFEXITED(status) ? WEXITSTATUS(status) : 0,
                    .signal = WIFSIGNALED(status) ? WTERMSIG(status) : 0,
                    .cpu = to_duration(usage.ru_utime) + to_duration(usage.ru_stime),
                    .peak_kb = usage.ru_maxrss};
}

}  // namespace leash::lab
