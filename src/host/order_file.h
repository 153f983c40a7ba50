// A node's file of operators' orders. A thread of its own writes it, so a slow disk holds up no
// node. Where no order was ever given, there is no file.
#pragma once

#include <condition_variable>
#include <filesystem>
#include <functional>
#include <mutex>
#include <string>
#include <thread>

#include "base/result.h"
#include "io/warnings.h"
#include "orders/carrier.h"

namespace leash::host {

// A file that is missing holds nothing.
Result<wire::Kept> read_orders(const std::filesystem::path& file);

// One thread uses it. Its destructor waits for the last write.
class OrderFile {
 public:
  using OnSaved = std::function<void(const Result<>&)>;

  explicit OrderFile(std::filesystem::path file);

  // It takes the place of any that is still waiting. It is written again each second while that
  // fails, or if the file goes. `on_saved` hears of each write, on the other thread.
  void save(const wire::Kept& kept, OnSaved on_saved);
  // For a robot or server, whose copy is a spare: trouble with it only goes to `warn`.
  orders::Store open_copy(const io::Warn& warn);

 private:
  void keep(const std::stop_token& stop);

  const std::filesystem::path file_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::string text_;
  OnSaved on_saved_;
  bool is_new_ = false;
  std::jthread thread_;  // Last, so that it ends first.
};

}  // namespace leash::host
