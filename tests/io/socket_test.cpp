#include "io/net/socket.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <thread>

namespace leash::io {
namespace {

long sleeps_of_this_thread() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;
}

// A stall of either thread only makes the wakes fewer.
TEST(Socket, PiecesThatComeOneByOneShareTheirWakes) {
  Loop loop;
  const auto socket = open_udp(loop, "127.0.0.1:0").value();
  int pieces = 0;
  socket->set_receiver([&](const Address& /*from*/, std::string_view /*packet*/) {
    if (++pieces == 5000) loop.stop();
  });
  const std::jthread line([to = socket->local_address()](const std::stop_token& stop) {
    Loop own;
    const auto from = open_udp(own, "127.0.0.1:0").value();
    while (!stop.stop_requested()) {
      from->send(to, std::string(kMaxPacketBytes, 'x'));
      for (const Instant next = own.clock().now() + 50us; own.clock().now() < next;) {
      }
    }
  });
  const Instant start = loop.clock().now();
  const long before = sleeps_of_this_thread();
  loop.run();
  // Each wake may end in a rest and a wait.
  EXPECT_LT(sleeps_of_this_thread() - before, 200 + 2 * (loop.clock().now() - start) / 500us);
}

}  // namespace
}  // namespace leash::io
