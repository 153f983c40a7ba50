// The wiring between one robot's process and the physics, in memory that they share. Neither side
// ever waits for the other, and either may be frozen or killed at any instruction.
#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "lab/world/body.h"

namespace leash::lab {

// The last N items of a series that one thread adds to.
template <typename T, std::size_t N>
class Recent {
 public:
  void add(const T& item) {
    const std::uint64_t index = count_.load(std::memory_order_relaxed);
    std::atomic_thread_fence(std::memory_order_release);
    items_[index % N] = std::bit_cast<Slot>(item);
    count_.store(index + 1, std::memory_order_release);
  }

  [[nodiscard]] std::uint64_t count() const { return count_.load(std::memory_order_acquire); }

  // For an index below count(). Nothing if the item has been overwritten.
  [[nodiscard]] std::optional<T> get(std::uint64_t index) const {
    const Slot item = items_[index % N];
    std::atomic_thread_fence(std::memory_order_acquire);
    if (count() - index >= N) return std::nullopt;
    return std::bit_cast<T>(item);
  }

  // Nothing if there is none yet. It tries again only if N - 1 more came during one copy.
  [[nodiscard]] std::optional<T> last() const {
    std::optional<T> item;
    while (!item && count() > 0) item = get(count() - 1);
    return item;
  }

 private:
  using Slot = std::array<std::byte, sizeof(T)>;

  std::atomic<std::uint64_t> count_ = 0;
  std::array<Slot, N> items_{};
};

// A command is stamped as it leaves, so a late physics process changes nothing that happened.
struct SentCommand {
  Duration at{};  // On the run's clock.
  Written written;
};

// How far the physics has come with one robot.
struct BodyState {
  Body body;
  std::uint64_t commands = 0;
  std::uint64_t frames = 0;
};

struct Bay {
  explicit Bay(const Body& body) : saved{{{body}, {body}}} { states.add({body}); }

  // What the robot's sensors read at `time`, which may be up to a tick ago: the last state before
  // it, played on through the commands sent since.
  [[nodiscard]] Body sense(Duration time) const {
    BodyState last = *states.last();
    // A body cannot be played backwards, and the physics may already be past `time`.
    for (std::uint64_t index = states.count(); index > 0 && last.body.now() > time; --index) {
      const std::optional<BodyState> earlier = states.get(index - 1);
      if (!earlier) break;
      last = *earlier;
    }
    Witness nobody;
    for (; last.commands < commands.count(); ++last.commands) {
      const std::optional<SentCommand> sent = commands.get(last.commands);
      if (!sent || sent->at > time) break;
      last.body.write(sent->at, sent->written, nobody);
    }
    last.body.advance(time, nobody);
    return last.body;
  }

  Recent<SentCommand, 1024> commands;   // From the tick thread: twenty seconds.
  Recent<records::Frame, 1024> frames;  // From the camera.
  Recent<BodyState, 4> states;          // From the physics.
  std::array<BodyState, 2> saved;       // Likewise, by the parity of Checkpoint::saved's count.
};

}  // namespace leash::lab
