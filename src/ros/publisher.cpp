#include "ros/publisher.h"

#include <utility>

#include "host/robot/threads/real_time.h"

namespace leash::ros {
namespace {

std::int64_t place_of(const guard::Command& command) {
  return 2 * command.tick + (command.between_ticks ? 0 : 1);
}

}  // namespace

CommandPublisher::CommandPublisher(const io::Clock& clock, Write write)
    : clock_(clock), write_(std::move(write)) {
  sem_init(&wake_, 0, 0);
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
  host::run_urgently(thread_.native_handle());
}

CommandPublisher::~CommandPublisher() {
  finish();
  sem_destroy(&wake_);
}

void CommandPublisher::finish() {
  if (!thread_.request_stop()) return;
  sem_post(&wake_);
  thread_.join();
}

void CommandPublisher::send(const guard::Command& command) {
  last_ = command;
  if (waiting_.push(command)) sem_post(&wake_);
}

Instant CommandPublisher::left_at() const {
  return written_ == place_of(last_) ? written_at_.load() : last_.valid_until + 1us;
}

void CommandPublisher::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "leash-publish");
  for (bool last_round = false; !last_round;) {
    sem_wait(&wake_);
    last_round = stop.stop_requested();
    waiting_.consume_all([this](const guard::Command& command) {
      if (clock_.now() > command.accept_by || !write_(command)) return;
      written_at_ = clock_.now();
      written_ = place_of(command);
    });
  }
}

}  // namespace leash::ros
