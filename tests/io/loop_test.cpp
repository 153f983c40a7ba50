#include "io/loop.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <csignal>
#include <optional>
#include <thread>

#include "io/peer.h"

namespace leash::io {
namespace {

class HalfSpeedClock final : public Clock {
 public:
  [[nodiscard]] Instant now() const override {
    return Instant(system_clock().now().time_since_epoch() / 2);
  }
  [[nodiscard]] WallTime wall() const override { return {}; }
  void sleep_until(Instant /*time*/) const override {}
};

TEST(Timer, WaitsForItsLatestTimeOnTheLoopsClock) {
  const HalfSpeedClock clock;
  Loop loop(clock);
  std::vector<Instant> calls;
  Timer timer(loop, [&] { calls.push_back(clock.now()); });
  const Instant start = clock.now();
  for (const Duration after : {Duration(1h), Duration(1ms), Duration(10ms)})
    timer.set(start + after);
  ASSERT_TRUE(run_until(loop, [&] { return !calls.empty() && clock.now() > start + 20ms; }));
  ASSERT_EQ(calls.size(), 1U);
  EXPECT_GE(calls[0], start + 10ms);
}

TEST(Timer, MayBeCancelledOrDestroyedWhenDue) {
  Loop loop;
  int calls = 0;
  Timer cancelled(loop, [&] { calls += 100; });
  std::optional<Timer> destroyed(std::in_place, loop, [&] { calls += 10; });
  std::optional<Timer> own(std::in_place, loop, [&] {
    own.reset();
    ++calls;
  });
  cancelled.set(Instant::min());
  destroyed->set(Instant::min());
  own->set(loop.clock().now() + 1ms);
  cancelled.cancel();
  destroyed.reset();
  ASSERT_TRUE(run_until(loop, [&] { return !own; }));
  EXPECT_EQ(calls, 1);
}

TEST(Watch, CallsAgainWhileBytesAreLeft) {
  Loop loop;
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  ASSERT_EQ(write(ends[1], "abc", 3), 3);
  close(ends[1]);
  std::string got;
  std::optional<Watch> watch(std::in_place, loop, ends[0], [&] {
    char byte = 0;
    if (read(ends[0], &byte, 1) != 1) return watch.reset();
    got += byte;
  });
  EXPECT_TRUE(run_until(loop, [&] { return !watch; }));
  EXPECT_EQ(got, "abc");
  close(ends[0]);
}

TEST(Loop, TakesTasksAndAStopFromOtherThreads) {
  Loop loop;
  loop.stop();
  loop.run();
  int done = 0;
  const std::jthread other([&] {
    for (int i = 0; i < 1000; ++i) loop.post([&] { ++done; });
    loop.post([&] { loop.stop(); });
  });
  loop.run();
  EXPECT_EQ(done, 1000);
}

TEST(Loop, HearsEachSignal) {
  Loop loop;
  int heard = 0;
  loop.on_signal(SIGUSR1, [&] { ++heard; });
  for (int sent = 1; sent <= 2; ++sent) {
    raise(SIGUSR1);
    EXPECT_TRUE(run_until(loop, [&] { return heard == sent; }));
  }
}

TEST(Address, ReadsAsItPrints) {
  for (const std::string_view text : {"10.0.0.7:7400", "[fd00::7]:1", "0.0.0.0:0", "[::]:65535"}) {
    EXPECT_EQ(to_string(parse_address(text).value()), text);
  }
  for (const std::string_view text :
       {"", "relay", ":7400", "relay:", "relay:65536", "relay:-1", "fd00::7:1", "a b:1", "[]:1"}) {
    EXPECT_FALSE(split_address(text)) << text;
  }
  EXPECT_FALSE(parse_address("localhost:7400"));
}

TEST(Socket, OneThatHasLongBeenBehindDropsWhatItHasNotRead) {
  Loop loop;
  const auto slow = open_udp(loop, "127.0.0.1:0").value();
  const auto sender = open_udp(loop, "127.0.0.1:0").value();
  std::vector<std::string> heard;
  slow->set_receiver([&](const Address&, std::string_view packet) {
    heard.emplace_back(packet);
    loop.clock().sleep_until(loop.clock().now() + 5ms);
  });
  for (int i = 0; i < 200; ++i) sender->send(slow->local_address(), "stale");
  ASSERT_TRUE(run_until(loop, [&] { return heard.size() + slow->shed_packets() == 200; }));
  EXPECT_LT(heard.size(), 100U);
  sender->send(slow->local_address(), "fresh");
  EXPECT_TRUE(run_until(loop, [&] { return heard.back() == "fresh"; }));
}

TEST(Socket, APortInUseIsAnError) {
  Loop loop;
  const auto first = open_udp(loop, "127.0.0.1:0").value();
  const auto second = open_udp(loop, to_string(first->local_address()));
  ASSERT_FALSE(second);
  EXPECT_NE(second.error().message.find("in use"), std::string::npos);
}

}  // namespace
}  // namespace leash::io
