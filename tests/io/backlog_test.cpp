#include "io/net/backlog.h"

#include <gtest/gtest.h>

#include "io/net/dtls.h"
#include "io/net/socket.h"

namespace leash::io {
namespace {

// Delivering an arrival takes 40 us, and notes its first byte.
class Backlogs : public testing::Test, public Clock {
 protected:
  [[nodiscard]] Instant now() const override { return time; }
  [[nodiscard]] WallTime wall() const override { return {}; }
  void sleep_until(Instant /*time*/) const override {}

  void arrive(std::uint16_t port, char mark, std::size_t bytes) {
    std::string buffer(bytes, mark);
    backlog.take({{.port = port}, buffer, std::min(bytes, kMaxPacketBytes)});
    backlog.keep();
    std::ranges::fill(buffer, '?');
  }

  Instant time;
  std::string delivered;
  Backlog backlog{*this, [this](const Arrival& arrival) {
                    delivered += arrival.bytes.front();
                    time += 40us;
                  }};
};

TEST_F(Backlogs, ShortPacketsGoFirstAndFramesTakeTurns) {
  for (const char frame : std::string_view("ABCDE")) arrive(frame, frame, 24'000);
  arrive('A', 'h', 100);
  EXPECT_EQ(delivered, "h");
  backlog.serve(100us);
  arrive(1, 'p', 300);
  backlog.serve(100us);
  EXPECT_EQ(delivered, "hABCpDE");
  EXPECT_TRUE(backlog.empty());
}

TEST_F(Backlogs, NothingOvertakesItsOwnSendersPacketsBeyondTheReplayWindow) {
  arrive(1, 'A', 46 * kMaxPacketBytes);
  arrive(1, 'h', 100);
  arrive(2, 'p', 100);
  backlog.serve(1s);
  EXPECT_EQ(delivered, "pAh");
}

TEST_F(Backlogs, OnlyFramesAreShedAfterALongWait) {
  arrive(1, 'A', 46 * kMaxPacketBytes);
  arrive(1, 'h', 100);
  time += Backlog::kMaxWait + 1us;
  backlog.serve(1s);
  arrive(1, 'B', 24'000);
  backlog.serve(1s);
  EXPECT_EQ(delivered, "hB");
  EXPECT_EQ(backlog.shed_packets(), 46U);
}

TEST_F(Backlogs, HellosWaitForSpareTimeAndAreShedOnceStale) {
  std::string hello;
  Dtls::dial(derive_key(random_secret(), {.name = "robot"}), hello);
  backlog.take({{.port = 1}, hello, hello.size()});
  arrive(2, 'p', 300);
  backlog.serve(1s);
  EXPECT_EQ(delivered, std::string({'p', hello.front()}));

  delivered.clear();
  backlog.take({{.port = 1}, hello, hello.size()});
  time += Backlog::kMaxWait + 1us;
  backlog.serve(1s);
  EXPECT_EQ(delivered, "");
  EXPECT_TRUE(backlog.empty());
  EXPECT_EQ(backlog.shed_packets(), 1U);
}

TEST_F(Backlogs, OnlyAnOperatorsHelloOvertakesFrames) {
  for (const wire::Role role : {wire::Role::kRobot, wire::Role::kOperator}) {
    for (std::uint16_t port = 1; port <= 100; ++port) {
      std::string hello;
      Dtls::dial(derive_key(random_secret(), {"node", role}), hello);
      backlog.take({{.port = port}, hello, hello.size()});
      backlog.keep();
    }
    EXPECT_EQ(delivered.size(), role == wire::Role::kOperator ? 100 : 0);
  }
}

TEST_F(Backlogs, HoldBoundedBytes) {
  for (std::size_t i = 0; i < 3 * Backlog::kMaxBytes / 60'000; ++i) arrive(1, 'A', 60'000);
  backlog.serve(1s);
  EXPECT_GT(delivered.size(), 0U);
  EXPECT_LE(delivered.size(), Backlog::kMaxBytes / 60'000 + 1);
}

}  // namespace
}  // namespace leash::io
