#include "host/console.h"

#include <poll.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <mutex>

#include "host/outlet.h"

namespace leash::host {
namespace {

constexpr Duration kExitPatience = 1s;

// Not through stdio, whose lock an exit would wait for.
void write_out(std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = ::write(STDERR_FILENO, text.data(), text.size());
    if (written > 0) {
      text.remove_prefix(written);
    } else if (pollfd room{STDERR_FILENO, POLLOUT, 0};
               errno != EAGAIN || ::poll(&room, 1, -1) < 0) {
      return;
    }
  }
}

std::string loss_notice(std::uint64_t lines) {
  return fmt::format("{} lines were dropped here, as they were not being read", lines);
}

// Never destroyed, since its thread may be stuck in a write.
Outlet& standard_error() {
  static Outlet& outlet = []() -> Outlet& {
    std::atexit([] { standard_error().drain(kExitPatience); });
    return *new Outlet([](std::uint64_t lines) { write_out(loss_notice(lines) + "\n"); });
  }();
  return outlet;
}

class ConsoleSink final : public spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    standard_error().offer([text = fmt::to_string(line)] { write_out(text); });
  }
  void flush_() override {}
};

const std::shared_ptr<spdlog::logger>& console() {
  static const auto logger = std::make_shared<spdlog::logger>("", std::make_shared<ConsoleSink>());
  return logger;
}

}  // namespace

void inform(const std::string& sentence) { console()->info("{}", sentence); }

void warn(const std::string& sentence) { console()->warn("{}", sentence); }

void route_spdlog_to_console() { spdlog::set_default_logger(console()); }

Voice voice_to(const std::function<void(const std::string&)>& listener) {
  const auto shared = std::make_shared<std::function<void(const std::string&)>>(listener);
  const auto outlet =
      std::make_shared<Outlet>([shared](std::uint64_t lines) { (*shared)(loss_notice(lines)); });
  const auto say = [outlet, shared](const std::string& sentence) {
    outlet->offer([shared, sentence] { (*shared)(sentence); });
  };
  return {say, say};
}

}  // namespace leash::host
