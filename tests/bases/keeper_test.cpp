// A keeper's config, its line over CAN, and what is said of it.
#include <gmock/gmock.h>
#include <linux/can.h>
#include <sys/socket.h>

#include <numbers>
#include <thread>

#include "bases/deployed_keeper.h"
#include "bases/keeper_words.h"

namespace leash::bases {
namespace {

using testing::HasSubstr;

Result<KeeperSettings> parse(const std::string& text) {
  config::Document document = config::Document::parse(text, "/etc/robot.toml").value();
  KeeperSettings settings = read_keeper_settings(document.root());
  return document.finish().map([&] { return settings; });
}

TEST(KeeperConfig, NamesOnePortThatIsFastEnough) {
  EXPECT_EQ(describe(parse("serial = 'tty'\nbaud = 250000").value()), "the keeper on /etc/tty");
  EXPECT_EQ(describe(parse("udp = '127.0.0.1:7'").value()), "the keeper at 127.0.0.1:7");
  EXPECT_EQ(parse("can = 'can0'\ncan_id = 0x7FE").value().can_id, 0x7FE);
  for (const auto& [text, words] :
       {std::pair("", "serial"), std::pair("serial = 'tty'\nbaud = 100000", "use 115200 or more"),
        std::pair("serial = 'tty'\ncan = 'can0'", "only one of"),
        std::pair("udp = 'host'", "not an address"),
        std::pair("can = 'can0'\ncan_id = 0x7FF", "can_id"),
        std::pair("can = 'can0'\nbaud = 115200", "baud")}) {
    EXPECT_THAT(parse(text).error().message, HasSubstr(words));
  }
}

TEST(KeeperConfig, APortThatCannotBeOpenedIsNamed) {
  EXPECT_THAT(open_port(parse("serial = '/dev/null'").value()).error().message,
              HasSubstr("serial port /dev/null"));
  EXPECT_THAT(open_port(parse("can = 'absent0'").value()).error().message,
              HasSubstr("CAN interface absent0: No such device"));
}

// A pair of sockets stands for the bus, and carries the kernel's own frames.
TEST(KeeperOnCan, ItsSilenceNamesTheMendForBusOff) {
  using enum KeeperSettings::Medium;
  EXPECT_THAT(describe_trouble({keeper::Trouble::kUnheard}, {}, kCan), HasSubstr("restart-ms"));
  EXPECT_THAT(describe_trouble({keeper::Trouble::kUnheard}, {}, kUdp),
              testing::Not(HasSubstr("restart-ms")));
}

TEST(KeeperOnCan, FramesCrossInPiecesOfEightBytesAndALostPieceCostsOnlyItsFrame) {
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0, ends.data()), 0);
  const io::Descriptor bus(ends[0]);
  PortLine line(io::system_clock(), parse("can = 'can0'").value(), io::Descriptor(ends[1]));
  const auto micros = [] {
    return static_cast<std::uint32_t>(io::system_clock().now().time_since_epoch().count());
  };
  leash_keeper chip{};
  const leash_limits limits = keeper::limits_for({}, 100);
  leash_keeper_start(&chip, &limits, 1, micros());
  keeper::Link link({}, 7);

  int pieces = 0;
  int lost_piece = -1;
  const auto run_chip = [&] {
    for (can_frame piece{}; read(bus.number(), &piece, sizeof piece) == sizeof piece;) {
      ASSERT_EQ(piece.can_id, 0x120);
      ASSERT_LE(piece.len, 8);
      if (pieces++ == lost_piece) continue;
      for (int i = 0; i < piece.len; ++i) leash_keeper_receive(&chip, micros(), piece.data[i]);
    }
    keeper::Frame frame;
    frame.size = leash_keeper_report(&chip, micros(), {}, frame.bytes.data());
    for (std::size_t at = 0; at < frame.size; at += 8) {
      can_frame piece{.can_id = 0x121};
      piece.len = std::min<std::size_t>(8, frame.size - at);
      std::copy_n(&frame.bytes[at], piece.len, piece.data);
      ASSERT_EQ(write(bus.number(), &piece, sizeof piece), sizeof piece);
    }
    std::this_thread::sleep_for(2ms);
    line.deliver(link);
  };
  const auto send = [&] {
    const Instant now = io::system_clock().now();
    const auto frame =
        link.command(now, {0, {1, 2}, guard::Source::kPlan, {}, now + 40ms, now + 20ms});
    if (frame) line.write(frame->view());
    return frame.has_value();
  };
  line.write(link.hello({})->view());
  for (int tries = 0; tries < 20'000 && !link.settle(); ++tries) {
    if (tries % 5 == 0) send();
    run_chip();
  }
  ASSERT_TRUE(link.settle());

  pieces = 0;
  lost_piece = 2;
  ASSERT_TRUE(send() && send());
  run_chip();
  EXPECT_EQ(pieces, 10);
  EXPECT_EQ(chip.discards[LEASH_DAMAGED], 1);
  EXPECT_EQ(chip.number, link.number());
}

TEST(KeeperWords, LossesAreCountedByReasonAndASlowLinkIsNamed) {
  const keeper::Health before{.sent = 100, .unconfirmed = 1, .round_trip = 3ms};
  keeper::Health now = before;
  now.sent = 150;
  EXPECT_EQ(describe_losses(before, now), std::nullopt);
  now.unconfirmed = 4;
  now.discarded[LEASH_LATE] = 2;
  EXPECT_EQ(
      describe_losses(before, now),
      "did not confirm 3 of 50 commands, discarded 2 as late; the last round trip took 3.0 ms");
  now.round_trip = 21ms;
  EXPECT_THAT(*describe_losses(before, now), HasSubstr("the link is too slow"));
}

TEST(Reckoning, FollowsAnArc) {
  Reckoning pose{.linear_m_s = 0.5, .angular_rad_s = 0.25};
  for (Instant time; pose.yaw_rad < std::numbers::pi / 2; time += 1ms) {
    pose.add({time, {500'000, 250'000}});
  }
  EXPECT_NEAR(pose.x_m, 2, 0.001);
  EXPECT_NEAR(pose.y_m, 2, 0.001);
}

}  // namespace
}  // namespace leash::bases
