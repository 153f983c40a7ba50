// descriptor_base, on real descriptors.
#include <arpa/inet.h>
#include <fcntl.h>
#include <gmock/gmock.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pty.h>
#include <sys/socket.h>

#include <array>
#include <sstream>
#include <string>
#include <thread>

#include "bases/descriptor_base.h"

namespace leash::bases {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr const char* kFormat =
    "{linear_m_s:g} {angular_rad_s:g} {valid_until_us} {accept_by_us}\n";

class Descriptor : public testing::Test {
 protected:
  ~Descriptor() override { close_ends(); }

  void close_ends() {
    for (int& end : ends) close(std::exchange(end, -1));
  }

  void open_pty(int flags) {
    ASSERT_EQ(openpty(ends.data(), &ends[1], nullptr, nullptr, nullptr), 0);
    for (const int end : ends) fcntl(end, F_SETFL, flags);
  }

  void open_loopback(int type) {
    sockaddr_in at{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    auto* address = reinterpret_cast<sockaddr*>(&at);
    socklen_t size = sizeof at;
    ends = {socket(AF_INET, type, 0), socket(AF_INET, type, 0)};
    ASSERT_EQ(bind(ends[0], address, size), 0);
    getsockname(ends[0], address, &size);
    listen(ends[0], 1);
    ASSERT_EQ(connect(ends[1], address, size), 0);
    if (type == SOCK_STREAM) close(std::exchange(ends[0], accept(ends[0], nullptr, nullptr)));
  }

  // All that comes, until the controller's end has been silent for that long.
  std::string take(std::chrono::milliseconds silence = 0ms) {
    std::string text;
    std::array<char, 4096> bytes{};
    for (pollfd end{ends[0], POLLIN}; poll(&end, 1, static_cast<int>(silence.count())) == 1;) {
      text.append(bytes.data(), read(ends[0], bytes.data(), bytes.size()));
    }
    return text;
  }

  static MotorCommand due_in(RobotClock::duration time) {
    return {0.5, 0, RobotClock::now() + time, RobotClock::now() + time};
  }

  std::array<int, 2> ends{-1, -1};  // The controller's, and the robot's.
};

TEST_F(Descriptor, OneWhoseQueueCannotBeSeenNeedsAControllerThatObeysDeadlines) {
  const auto check = [](int fd) {
    EXPECT_THAT([&] { const DescriptorBase base(fd, kFormat, {}); },
                ThrowsMessage<std::invalid_argument>(HasSubstr("obeys_deadlines")));
    EXPECT_NO_THROW(const DescriptorBase base(fd, kFormat, {.obeys_deadlines = true}));
  };
  open_pty(O_NONBLOCK);
  check(ends[0]);
  check(ends[1]);
  for (const int type : {SOCK_DGRAM, SOCK_STREAM}) {
    close_ends();
    open_loopback(type);
    check(ends[1]);
  }
}

TEST_F(Descriptor, OnlyOneCommandWaitsForAStalledReader) {
  for (const int type : {0, int{SOCK_DGRAM}, int{SOCK_STREAM}}) {
    close_ends();
    ASSERT_EQ(type == 0 ? pipe(ends.data()) : socketpair(AF_UNIX, type, 0, ends.data()), 0);
    DescriptorBase base(ends[1], kFormat, {});
    MotorCommand command = due_in(500ms);
    for (int i = 0; i < 5; ++i) {
      base.send(command = due_in(500ms));
      EXPECT_GT(base.left_at(), command.accept_by) << type;
    }
    EXPECT_EQ(std::ranges::count(take(), '\n'), 1) << type;
    base.send(command = due_in(1h));
    take();
    EXPECT_LE(base.left_at(), command.accept_by) << type;
  }
}

TEST_F(Descriptor, ACommandThatLeavesAfterItsDeadlineIsLateThoughItHasGoneByTheNextTick) {
  ASSERT_EQ(pipe(ends.data()), 0);
  DescriptorBase base(ends[1], kFormat, {.obeys_deadlines = true});
  const MotorCommand command = due_in(200ms);
  base.send(command);
  std::this_thread::sleep_for(201ms);
  take();
  EXPECT_GT(base.left_at(), command.accept_by);
}

TEST_F(Descriptor, ACommandThatLeftInTimeIsNotLateThoughTheNextTickIs) {
  ASSERT_EQ(pipe(ends.data()), 0);
  DescriptorBase base(ends[1], kFormat, {.obeys_deadlines = true});
  const MotorCommand command = due_in(1s);
  base.send(command);
  EXPECT_NE(take(), "");
  std::this_thread::sleep_for(1001ms);
  EXPECT_LE(base.left_at(), command.accept_by);
}

TEST_F(Descriptor, ACommandHasLeftOnlyWhenItsWaitInTheQueueEnds) {
  ASSERT_EQ(pipe(ends.data()), 0);
  DescriptorBase base(ends[1], kFormat, {.obeys_deadlines = true});
  base.send(due_in(1h));
  std::this_thread::sleep_for(12ms);
  const RobotClock::time_point read_from = RobotClock::now();
  take();
  const auto left = base.left_at();
  EXPECT_GE(left, read_from);
  EXPECT_LE(left, RobotClock::now());
}

TEST_F(Descriptor, AWaitThatIsUsualIsTheControllersOwn) {
  ASSERT_EQ(pipe(ends.data()), 0);
  DescriptorBase base(ends[1], kFormat, {.obeys_deadlines = true});
  for (int polls = 0; polls < 3; ++polls) {
    base.send(due_in(1h));
    const RobotClock::time_point written_by = RobotClock::now();
    std::this_thread::sleep_for(15ms);
    take();
    const auto left = base.left_at();
    EXPECT_TRUE(polls < 2 ? left >= written_by + 15ms
                          : left <= std::max(written_by, RobotClock::now() - 15ms));
  }
}

TEST_F(Descriptor, OdometryThatIsStampedAheadShowsRestAsOfNow) {
  ASSERT_EQ(pipe(ends.data()), 0);
  DescriptorBase base(ends[1], kFormat, {.obeys_deadlines = true});
  bool rests = false;
  for (int tries = 0; tries < 20 && !rests; ++tries) {  // A reading lasts only 250 ms.
    base.add_odometry(RobotClock::now() + 1h, 0, 0);
    rests = base.at_rest();
  }
  EXPECT_TRUE(rests);
  base.send(due_in(1h));
  EXPECT_FALSE(base.at_rest());
  take();
}

TEST_F(Descriptor, AFrozenReadingShowsNoRestThoughItIsStampedAhead) {
  ASSERT_EQ(pipe(ends.data()), 0);
  DescriptorBase base(ends[1], kFormat, {.obeys_deadlines = true});
  const RobotClock::time_point stamp = RobotClock::now() + 1h;
  base.add_odometry(stamp, 0, 0);
  base.send(due_in(1h));
  EXPECT_NE(take(), "");
  std::this_thread::sleep_for(1ms);
  base.add_odometry(stamp, 0, 0);
  EXPECT_FALSE(base.at_rest());
}

TEST_F(Descriptor, TcpDoesNotWaitForAcknowledgements) {
  open_loopback(SOCK_STREAM);
  DescriptorBase base(ends[1], kFormat, {.obeys_deadlines = true});
  for (int i = 0; i < 100; ++i) {
    const MotorCommand command = due_in(1h);
    base.send(command);
    ASSERT_LE(base.left_at(), command.accept_by) << i;
    take();
    ASSERT_EQ(write(ends[0], "odometry", 8), 8);  // A peer that answers puts them off.
  }
}

TEST_F(Descriptor, TcpSendsEachCommandAtOnceOrCountsItAsLost) {
  open_loopback(SOCK_STREAM);
  DescriptorBase base(ends[1], kFormat, {.obeys_deadlines = true});
  int on = 0;
  socklen_t size = sizeof on;
  getsockopt(ends[1], IPPROTO_TCP, TCP_NODELAY, &on, &size);
  ASSERT_EQ(on, 1);
  setsockopt(ends[1], IPPROTO_TCP, TCP_CORK, &on, size);
  const MotorCommand command = due_in(1h);
  base.send(command);
  const bool is_lost = base.left_at() > command.accept_by;
  EXPECT_TRUE(is_lost || !take().empty());  // A cork holds for 200 ms only.
}

TEST_F(Descriptor, AFormatMustGiveBothSpeedsFinelyAndNeverRoundsThemUp) {
  ASSERT_EQ(pipe(ends.data()), 0);
  for (const char* format : {"{linear_m_s:.2f} {angular_rad_s}", "{linear_m_s} {angular_rad_s:.3g}",
                             "{linear_m_s}", "{angular_rad_s}"}) {
    EXPECT_THAT([&] { const DescriptorBase base(ends[1], format, {}); },
                ThrowsMessage<std::invalid_argument>(HasSubstr("three decimals")));
  }
  DescriptorBase base(ends[1], "{linear_m_s:.3f} {angular_rad_s:.4f}", {});
  base.send({0.1609, -0.29999, RobotClock::now() + 1h, RobotClock::now() + 1h});
  EXPECT_EQ(take(), "0.160 -0.2999");
}

TEST_F(Descriptor, OneZeroIsQueuedBehindACommandThatWouldSetTheWheelsOff) {
  ASSERT_EQ(pipe(ends.data()), 0);
  DescriptorBase base(ends[1], "{linear_m_s:g} {angular_rad_s:g};", {});
  base.send(due_in(500ms));
  base.cancel_stale({.base = guard::timing_out(1h)});
  EXPECT_EQ(take(), "0.5 0;");

  base.send(due_in(500ms));
  std::this_thread::sleep_for(166ms);
  for (int tick = 0; tick < 3; ++tick) base.cancel_stale({.base = guard::timing_out(40ms)});
  EXPECT_EQ(take(), "0.5 0;0 0;");

  base.send(due_in(500ms));
  const RobotClock::time_point later = RobotClock::now() + 1h;
  for (int tick = 0; tick < 3; ++tick) base.send({0, 0, later, later});
  EXPECT_GT(base.left_at(), later);
  EXPECT_EQ(take(), "0.5 0;0 0;");
}

TEST_F(Descriptor, TheProgramsOwnQueryCostsNoCommand) {
  ASSERT_EQ(pipe(ends.data()), 0);
  DescriptorBase base(ends[1], kFormat, {});
  for (int tick = 0; tick < 3; ++tick) {
    const MotorCommand command = due_in(1h);
    base.send(command);
    EXPECT_THAT(take(), HasSubstr("0.5"));
    ASSERT_LE(base.left_at(), command.accept_by);
    ASSERT_EQ(write(ends[1], "?", 1), 1);
  }
}

TEST_F(Descriptor, TheGuardIsToldOfTheUsualWait) {
  ASSERT_EQ(pipe(ends.data()), 0);
  DescriptorBase base(ends[1], kFormat, {});
  for (int polls = 0; polls < 2; ++polls) {
    base.send(due_in(1h));
    std::this_thread::sleep_for(15ms);
    take();
    base.left_at();
  }
  EXPECT_GE(base.unseen_wait(), 15ms);
}

TEST_F(Descriptor, OverdueOdometryIsTakenForACutLinkOnUdp) {
  open_loopback(SOCK_DGRAM);
  DescriptorBase base(ends[1], kFormat, {.obeys_deadlines = true});
  for (int outage = 0; outage < 2; ++outage) {
    do base.add_odometry(RobotClock::now(), 0.5, 0);
    while (base.may_be_cut_off());
    std::this_thread::sleep_for(201ms);
    EXPECT_TRUE(base.may_be_cut_off());
  }
}

TEST_F(Descriptor, ADeviceThatCouldBlockIsRefused) {
  open_pty(0);
  EXPECT_THAT([&] { const DescriptorBase base(ends[1], kFormat, {.obeys_deadlines = true}); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("O_NONBLOCK")));
}

TEST_F(Descriptor, AFullQueueNeitherBlocksNorTearsACommand) {
  for (const bool pty : {true, false}) {
    close_ends();
    pty ? open_pty(O_NONBLOCK) : open_loopback(SOCK_STREAM);
    DescriptorBase base(ends[1], kFormat, {.obeys_deadlines = true});
    const MotorCommand command = due_in(1h);
    std::string text;
    for (int round = 0; round < 3; ++round) {
      do base.send(command);
      while (base.left_at() <= command.accept_by);
      text += take(100ms);
    }
    std::istringstream lines(text.substr(0, text.rfind('\n')));
    std::string first;
    std::getline(lines, first);
    EXPECT_THAT(first, testing::MatchesRegex("0.5 0 [0-9]+ [0-9]+\r?"));
    for (std::string line; std::getline(lines, line);) ASSERT_EQ(line, first);
  }
}

}  // namespace
}  // namespace leash::bases
