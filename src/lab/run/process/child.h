// A forked process that cannot outlive its parent.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "base/result.h"
#include "units/units.h"

namespace leash::lab {

struct ExitStatus {
  int exit_code = 0;
  int signal = 0;  // The one that killed it, or 0.
  Duration cpu{};
  std::int64_t peak_kb = 0;

  [[nodiscard]] bool clean() const { return exit_code == 0 && signal == 0; }
  // Like "was killed by signal 11 (Segmentation fault)".
  [[nodiscard]] std::string describe() const;
};

class Child {
 public:
  // Runs `main` in a copy of this process, which must have one thread. `title` is its name in
  // `top`. An Error from `main` is printed after `name`.
  static Result<Child> start(const std::string& title, const std::string& name,
                             const std::function<Result<>()>& main);

  Child(Child&& other) noexcept;
  Child& operator=(Child&& other) noexcept;
  // Kills the process and waits for it.
  ~Child();

  [[nodiscard]] pid_t pid() const { return pid_; }
  void signal(int number) const;

  // Nothing while the process lives. Once any of these has given an ExitStatus, only destroy the
  // Child.
  std::optional<ExitStatus> poll();
  ExitStatus wait();
  // One that is stopped would never end, so it is killed, and its status has the stop's signal.
  ExitStatus wait_unless_stopped();
  ExitStatus kill();

 private:
  explicit Child(pid_t pid) : pid_(pid) {}
  std::optional<ExitStatus> reap(int flags);

  pid_t pid_ = 0;
};

}  // namespace leash::lab
