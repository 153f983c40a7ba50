// The board's side of the keeper's protocol. It has no clock and no I/O, and never allocates.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <type_traits>

#include "guard/signals.h"
#include "keeper/clock_bounds.h"
#include "keeper/leash_keeper.h"

namespace leash::keeper {

struct Frame {
  std::array<std::uint8_t, LEASH_KEEPER_MAX_FRAME> bytes{};
  std::size_t size = 0;

  [[nodiscard]] std::span<const std::uint8_t> view() const { return {bytes.data(), size}; }
};

struct Odometry {
  Instant measured;
  Velocity velocity;
};

// Why the keeper may not drive.
enum class Trouble : std::uint8_t {
  kNone,
  kUnheard,
  kOtherVersion,
  kOtherLimits,
  kOtherBoard,  // Another program commands it.
  kWrongClock,  // Its rate is further off than the keeper says.
  kPoorLink,    // One command after another goes unconfirmed.
};

// A command and its answer must fit in a tick, along with the longest stall that costs no tick.
inline constexpr Duration kLongestRoundTrip = guard::kLongestWait;

// Counts run from the Link's start.
struct Health {
  std::optional<leash_limits> limits;                 // Of its present boot.
  std::array<std::int64_t, LEASH_TAKEN> discarded{};  // By the keeper, for each leash_verdict.
  std::int64_t sent = 0;
  std::int64_t unconfirmed = 0;  // Not known to be taken when the next command was due.
  std::int64_t damaged = 0;      // Frames from the keeper.
  std::int64_t resets = 0;
  Duration round_trip{};  // Of the last command that was answered.
  bool slow = false;      // Most round trips have lately been over kLongestRoundTrip.
};

// The firmware's settings that suit a robot with these limits.
leash_limits limits_for(const guard::Limits& limits, std::int32_t clock_ppm);

// The rates must be the same. A config may keep below the keeper's top speeds.
struct LimitPair {
  std::string_view key;  // As a config spells it.
  std::int32_t keeper;
  std::int32_t config;
  bool agrees = keeper == config;
};
std::array<LimitPair, 6> pair_limits(const leash_limits& keeper, const guard::Limits& config);

class Link {
 public:
  // A keeper that has not reported for this long is unheard.
  static constexpr Duration kSilence = 250ms;

  // `board` must differ at each start of the program. Measured speeds up to `rest` are noise.
  Link(const guard::Limits& limits, std::uint32_t board, Velocity rest = {10'000, 20'000})
      : limits_(limits), board_(board), rest_(rest) {}

  // Any piece of what the keeper sent. It had arrived by `now`; the sooner that is, the better.
  void receive(Instant now, std::span<const std::uint8_t> bytes);
  // A time service has moved the board's clock by that much, either way. Say so before passing on
  // what arrived since.
  void note_slew(Duration by);
  // Call it each tick, and send what it gives. It asks a new or silent keeper for its limits.
  std::optional<Frame> hello(Instant now);
  // `now` is before the write. Absent while the keeper's clock or limits are unknown.
  std::optional<Frame> command(Instant now, const guard::Command& command);
  // A time by which the keeper had taken the last command, on the keeper's own word. Absent if it
  // was discarded or lost, or the word has yet to come.
  [[nodiscard]] std::optional<Instant> taken_at() const { return taken_at_; }
  // The same, once the next tick is due. It counts toward the link's health, except for a command
  // between ticks, whose answer may have had no time.
  std::optional<Instant> settle();
  // How long the keeper's speeds needed to rise to the last command that a plan gave on a tick.
  [[nodiscard]] Duration wheels_behind() const { return wheels_behind_; }

  // It has lately said that it and its wheels stand, and no command on its way can change that.
  [[nodiscard]] bool at_rest(Instant now) const;
  // The latest reading, once.
  std::optional<Odometry> take_odometry();

  [[nodiscard]] Trouble trouble(Instant now) const;
  [[nodiscard]] const Health& health() const { return health_; }
  // Of the last command, as the keeper's `number` has it once that is heard.
  [[nodiscard]] std::uint32_t number() const { return number_; }

 private:
  // What holds for one boot of the keeper.
  struct Boot {
    std::uint32_t id = 0;
    std::optional<std::uint32_t> former;  // The id of the boot before.
    Instant last_frame = Instant::min();
    ClockBounds clock;
    KeeperTime reported = KeeperTime::min();        // The newest report's stamp.
    KeeperTime may_move_until = KeeperTime::min();  // A command to move can be taken until then.
    std::optional<std::array<std::uint8_t, LEASH_TAKEN>> discards;
    Instant arrived = Instant::min();   // The newest report, which was measured
    Instant measured = Instant::min();  // no later than this.
    Instant behind_since = kNever;      // Every report since then has had an older stamp.
    bool still = false;
    int doubts = 0;  // Answers that must yet fit its clock, after one that did not.
  };

  struct Sent {
    Instant at;
    Duration slewed{};
  };

  void on_frame(Instant now, const std::uint8_t* at, int size);
  void on_limits(const std::uint8_t* at);
  void on_report(Instant now, const std::uint8_t* at);
  void on_answer(Instant now, std::uint32_t number, bool taken, KeeperTime heard, Duration ago);
  void count_discards(const std::uint8_t* at);

  guard::Limits limits_;
  std::uint32_t board_;
  Velocity rest_;
  leash_reader reader_{};
  std::optional<Boot> boot_;
  Health health_;
  std::optional<Odometry> odometry_;
  std::uint32_t number_ = 0;
  std::uint32_t answered_ = 0;
  std::uint32_t planned_ = 0;  // The last command that a plan gave on a tick.
  bool counts_ = false;        // The last command is a tick's, and has not been settled.
  Duration wheels_behind_{};
  Duration slewed_{};            // All slews so far, without their signs.
  std::array<Sent, 64> sent_{};  // A ring, by number.
  Instant accept_by_;            // Of the last command.
  std::optional<Instant> taken_at_;
  int run_ = 0;  // Of commands that were confirmed in a row, or below 0 of those that were not.
  bool poor_ = false;
  int slowness_ = 0;  // Up by one for each slow answer, and down for each quick one.
  Instant hello_at_ = Instant::min();
  bool caught_up_ = false;  // With what the line held as this program began.
  Instant other_version_at_ = Instant::min();
  Instant other_board_at_ = Instant::min();
};

static_assert(std::is_trivially_copyable_v<Link>);

}  // namespace leash::keeper
