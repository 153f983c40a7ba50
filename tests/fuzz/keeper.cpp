// Both ends of the keeper's line. Each is given raw bytes, and frames whose CRC is right.
#include <algorithm>
#include <cassert>
#include <tuple>
#include <utility>

#include "fuzz/target.h"
#include "guard/limiter.h"
#include "keeper/link.h"

namespace leash::fuzz {
namespace {

// The input spoils a sound frame, which may then be sealed again.
keeper::Frame spoilt(keeper::Frame frame, Bytes& bytes) {
  const std::uint64_t how = bytes.number();
  if (how % 4 == 0) return frame;
  if (how % 4 == 1) {
    const std::string_view raw = bytes.take(bytes.number() % frame.bytes.size());
    frame.size = raw.copy(reinterpret_cast<char*>(frame.bytes.data()), raw.size());
    return frame;
  }
  leash_reader reader{};
  int size = 0;
  for (const std::uint8_t byte : frame.view()) size = leash_read(&reader, byte);
  if (size <= 0) return frame;
  bytes.take(how / 4 % 8)
      .copy(reinterpret_cast<char*>(reader.bytes) + 1 + bytes.number() % size, 8);
  leash_open(frame.bytes.data(), 0);
  frame.size = leash_seal(frame.bytes.data(), std::copy_n(reader.bytes + 1, size, &frame.bytes[2]));
  return frame;
}

const Target kKeeper(
    "keeper", 20'000, [] { return Inputs{std::string(400, '\x14')}; },
    [](std::string_view input) {
      const guard::Limits limits;
      const leash_limits settings = keeper::limits_for(limits, 100);
      leash_keeper chip{};
      leash_keeper_start(&chip, &settings, 1, 0);
      keeper::Link link(limits, 7);
      Instant now;
      Velocity wheels;
      for (Bytes bytes(input); !bytes.spent();) {
        const Duration passed = bytes.number() * 100us;
        now += passed;
        const auto counter = static_cast<std::uint32_t>(now.time_since_epoch().count());
        const Velocity wanted{static_cast<std::int8_t>(bytes.number()) * 10'000, 100'000};
        const guard::Command command{0, wanted, guard::Source::kPlan, {}, now + 40ms, now + 20ms};
        const auto sent =
            link.hello(now).value_or(link.command(now, command).value_or(keeper::Frame{}));
        const keeper::Frame down = spoilt(sent, bytes);
        for (const std::uint8_t byte : down.view()) leash_keeper_receive(&chip, counter, byte);

        const leash_speeds speeds = leash_keeper_step(&chip, counter);
        const Velocity before = std::exchange(wheels, {speeds.linear, speeds.angular});
        assert(guard::time_between(limits, before, wheels) <= passed + 1us);
        assert(magnitude(speeds.linear) <= limits.linear.max_per_s);
        assert(magnitude(speeds.angular) <= limits.angular.max_per_s);
        assert(chip.valid_until <= chip.clock + LEASH_KEEPER_LONGEST_US);

        keeper::Frame up;
        up.size = leash_keeper_report(&chip, counter, speeds, up.bytes.data());
        link.receive(now, spoilt(up, bytes).view());
        assert(link.settle().value_or(now) <= command.accept_by);
        const auto odometry = link.take_odometry();
        assert(!odometry || odometry->measured <= now);
        std::ignore = link.trouble(now);
        std::ignore = link.at_rest(now);
      }
    });

}  // namespace
}  // namespace leash::fuzz
