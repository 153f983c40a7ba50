#include "io/loop.h"

// clang-format off
#include <utility>  // Asio 1.74 forgets it.
// clang-format on
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <list>
#include <optional>
#include <thread>

namespace leash::io {

namespace asio = boost::asio;
using boost::system::error_code;

struct Loop::State {
  State(Instant now, Loop* host)
      : context(host != nullptr ? host->context() : own.emplace(1)), measured_from(now) {}

  void await_signal(asio::signal_set& set, std::function<void()> handler) {
    set.async_wait([this, &set, handler = std::move(handler)](error_code error, int) {
      if (error) return;
      await_signal(set, handler);
      handler();
    });
  }

  std::optional<asio::io_context> own;
  asio::io_context& context;
  asio::executor_work_guard<asio::io_context::executor_type> keep_running{context.get_executor()};
  std::list<asio::signal_set> signals;
  Instant measured_from;
  Duration busy{};
  Instant rests_until = Instant::min();
};

Loop::Loop(const Clock& clock, Loop* host)
    : clock_(clock), state_(std::make_unique<State>(clock.now(), host)) {}
Loop::~Loop() = default;

void Loop::run() {
  state_->context.run();
  state_->context.restart();
}

void Loop::stop() { state_->context.stop(); }

void Loop::post(std::function<void()> task) {
  asio::post(state_->context, [this, task = std::move(task)] { work(task); });
}

void Loop::on_signal(int signal, std::function<void()> handler) {
  state_->await_signal(state_->signals.emplace_back(state_->context, signal), std::move(handler));
}

void Loop::rest_until(Instant time) { state_->rests_until = time; }

double Loop::take_busy_share() {
  const Instant now = clock_.now();
  const Duration span = now - std::exchange(state_->measured_from, now);
  const Duration busy = std::exchange(state_->busy, {});
  return busy >= span ? 1 : to_seconds(busy) / to_seconds(span);
}

asio::io_context& Loop::context() { return state_->context; }

void Loop::work(const std::function<void()>& callback) {
  const Instant start = clock_.now();
  callback();
  const Instant end = clock_.now();
  state_->busy += end - std::max(start, state_->measured_from);
  if (const Instant until = std::exchange(state_->rests_until, Instant::min()); until > end)
    std::this_thread::sleep_for(until - end);
}

// Asio waits on CLOCK_MONOTONIC, which may run at another rate than the loop's clock, so each
// waking checks the time again.
struct Timer::State : std::enable_shared_from_this<State> {
  State(Loop& owner, std::function<void()> call)
      : loop(owner), callback(std::move(call)), timer(owner.context()) {}

  void arm() {
    // Waking for nothing costs more than a system call, but a time that creeps on is left alone.
    if (due >= wakes && (wakes == Instant::max() || due < wakes + 10ms)) return;
    const Instant now = loop.clock().now();
    wakes = due;
    timer.expires_after(std::clamp<Instant>(due, now, now + 1h) - now);
    timer.async_wait([self = shared_from_this(), wait = ++waits](error_code) {
      if (wait == self->waits) self->wake();
    });
  }

  void wake() {
    wakes = Instant::max();
    if (loop.clock().now() < due) return arm();
    due = Instant::max();
    loop.work(callback);
  }

  Loop& loop;
  std::function<void()> callback;
  asio::steady_timer timer;
  Instant due = Instant::max();
  Instant wakes = Instant::max();
  std::uint64_t waits = 0;  // Only the latest counts.
};

Timer::Timer(Loop& loop, std::function<void()> callback)
    : state_(std::make_shared<State>(loop, std::move(callback))) {}

Timer::~Timer() {
  ++state_->waits;
  error_code ignored;
  state_->timer.cancel(ignored);
}

void Timer::set(Instant time) {
  state_->due = time;
  state_->arm();
}

struct Watch::State : std::enable_shared_from_this<State> {
  State(Loop& owner, int fd, std::function<void()> call)
      : loop(owner), callback(std::move(call)), descriptor(owner.context(), fd) {}

  void arm() {
    descriptor.async_wait(asio::posix::descriptor_base::wait_read,
                          [self = shared_from_this()](error_code) { self->wake(); });
  }

  void wake() {
    if (descriptor.is_open()) loop.work(callback);
    if (descriptor.is_open()) arm();
  }

  Loop& loop;
  std::function<void()> callback;
  asio::posix::stream_descriptor descriptor;
};

Watch::Watch(Loop& loop, int fd, std::function<void()> callback)
    : state_(std::make_shared<State>(loop, fd, std::move(callback))) {
  state_->arm();
}

Watch::~Watch() { state_->descriptor.release(); }

}  // namespace leash::io
