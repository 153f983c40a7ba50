// A trial that is being judged in a child process, in a temporary folder.
#pragma once

#include <sys/types.h>

#include <filesystem>

#include "base/result.h"
#include "lab/search/search.h"

namespace leash::search {

class Hearing {
 public:
  static Result<Hearing> open(const Trial& trial);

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
