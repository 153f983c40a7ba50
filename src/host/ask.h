// Lets another thread read state that belongs to a loop.
#pragma once

#include <future>
#include <memory>
#include <utility>

#include "io/loop.h"

namespace leash::host {

// Runs `question` on `loop`, and hands its answer to the caller's thread.
template <typename Question>
auto ask(io::Loop& loop, Question question) {
  auto task = std::make_shared<std::packaged_task<decltype(question())()>>(std::move(question));
  auto answer = task->get_future();
  loop.post([task] { (*task)(); });
  return answer;
}

}  // namespace leash::host
