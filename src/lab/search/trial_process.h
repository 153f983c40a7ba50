// A trial that is being judged in a child process, in a temporary folder.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>

#include "base/result.h"
#include "lab/search/verdict.h"

namespace leash::search {

class TrialProcess {
 public:
  using Judge = std::function<Verdict(const std::filesystem::path& dir)>;

  static Result<TrialProcess> open(const Judge& judge);

  // Waits for the child, and removes its folder. Call it exactly once.
  Verdict close();
  // Turns readable when close() would return at once.
  [[nodiscard]] int descriptor() const { return pipe_; }

 private:
  pid_t child_ = 0;
  int pipe_ = -1;
  std::filesystem::path dir_;
};

}  // namespace leash::search
