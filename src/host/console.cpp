#include "host/console.h"

#include <poll.h>
#include <pthread.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <mutex>
#include <utility>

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

class ConsoleSink final : public spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override;
  void flush_() override {}
};

struct Console {
  Outlet outlet{[](std::uint64_t lines) { write_out(loss_notice(lines) + "\n"); }};
  std::shared_ptr<spdlog::logger> logger =
      std::make_shared<spdlog::logger>("", std::make_shared<ConsoleSink>());
};

// Never destroyed, since its thread may be stuck in a write, and a robot may outlive the statics. A
// forked child lacks that thread, so it makes another.
Console& console() {
  static std::atomic<Console*> present = [] {
    pthread_atfork(nullptr, nullptr, [] { present = nullptr; });
    std::atexit([] {
      if (Console* last = present) last->outlet.drain(kExitPatience);
    });
    return nullptr;
  }();
  if (Console* made = present) return *made;
  auto fresh = std::make_unique<Console>();
  Console* first = nullptr;
  return present.compare_exchange_strong(first, fresh.get()) ? *fresh.release() : *first;
}

void ConsoleSink::sink_it_(const spdlog::details::log_msg& message) {
  spdlog::memory_buf_t line;
  formatter_->format(message, line);
  console().outlet.offer([text = fmt::to_string(line)] { write_out(text); });
}

}  // namespace

void inform(const std::string& sentence) { console().logger->info("{}", sentence); }

void warn(const std::string& sentence) { console().logger->warn("{}", sentence); }

void route_spdlog_to_console() { spdlog::set_default_logger(console().logger); }

Notices::Notices(Listener listener)
    : listener_(std::move(listener)),
      outlet_([this](std::uint64_t lines) { listener_(loss_notice(lines)); }) {}

Voice Notices::voice() {
  const auto say = [this](const std::string& sentence) {
    const std::lock_guard lock(mutex_);
    closed_ ? warn(sentence) : outlet_.offer([this, sentence] { listener_(sentence); });
  };
  return {say, say};
}

bool Notices::close(Duration patience) {
  {
    const std::lock_guard lock(mutex_);
    closed_ = true;
  }
  return outlet_.drain_while_moving(patience);
}

}  // namespace leash::host
