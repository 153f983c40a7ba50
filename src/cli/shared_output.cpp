#include "cli/shared_output.h"

#include <condition_variable>
#include <map>
#include <mutex>
#include <string>
#include <utility>

#include "base/parallel.h"

namespace leash::cli {
namespace {

constexpr std::size_t kRunBytes = 16 << 20;
constexpr std::size_t kMostWaitingBytes = 256 << 20;

class Run final : public std::streambuf {
 public:
  Run(std::mutex& mutex, std::ostream& out) : mutex_(mutex), out_(out) {}

  std::string text;

 private:
  std::streamsize xsputn(const char* bytes, std::streamsize count) override {
    if (text.append(bytes, count).size() < kRunBytes || text.back() != '\n') return count;
    const std::lock_guard lock(mutex_);
    out_ << text;
    text.clear();
    return count;
  }

  int_type overflow(int_type letter) override { return text += static_cast<char>(letter), 0; }

  std::mutex& mutex_;
  std::ostream& out_;
};

}  // namespace

void write_in_parallel(std::size_t count, std::ostream& out,
                       const std::function<void(std::size_t, std::ostream&)>& write) {
  std::mutex mutex;
  std::condition_variable written;
  std::map<std::size_t, std::string> waiting;
  std::size_t waiting_bytes = 0;
  std::size_t next = 0;
  const auto write_one = [&](std::size_t item) -> Result<> {
    Run run(mutex, out);
    std::ostream own(&run);
    write(item, own);
    std::unique_lock lock(mutex);
    written.wait(lock, [&] { return item == next || waiting_bytes < kMostWaitingBytes; });
    waiting_bytes += (waiting[item] = std::move(run.text)).capacity();
    for (; const auto due = waiting.extract(next); ++next) {
      out << due.mapped();
      waiting_bytes -= due.mapped().capacity();
    }
    written.notify_all();
    return {};
  };
  std::ignore = in_parallel(count, write_one, 1);
}

}  // namespace leash::cli
