#include "ros/dds/sockets.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "io/disk/descriptor.h"

namespace leash::ros {
namespace {

io::Descriptor open_udp() { return io::Descriptor(socket(AF_INET, SOCK_DGRAM, 0)); }

bool has_filter(const io::Descriptor& socket) {
  socklen_t steps = 0;
  return getsockopt(socket.number(), SOL_SOCKET, SO_GET_FILTER, nullptr, &steps) == 0 && steps > 0;
}

void echo(const io::Descriptor& socket) {
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  ASSERT_EQ(bind(socket.number(), reinterpret_cast<sockaddr*>(&address), size), 0);
  getsockname(socket.number(), reinterpret_cast<sockaddr*>(&address), &size);
  char byte = 0;
  iovec piece{&byte, 1};
  msghdr message{.msg_name = &address, .msg_namelen = size, .msg_iov = &piece, .msg_iovlen = 1};
  ASSERT_EQ(sendmsg(socket.number(), &message, 0), 1);
  ASSERT_EQ(recvmsg(socket.number(), &message, 0), 1);
}

TEST(Sockets, LeaveEveryOtherAloneEvenOneThatTakesOverANumber) {
  int packets = 0;
  Sockets sockets(io::system_clock(), true,
                  [&](std::string_view, const sockaddr_in&, Instant) { return ++packets > 0; });
  const io::Descriptor before = open_udp();
  io::Descriptor adopted;
  ASSERT_TRUE(sockets.adopt([&] { adopted = open_udp(); }));
  EXPECT_TRUE(has_filter(adopted));
  echo(adopted);
  EXPECT_EQ(packets, 1);

  const int number = adopted.number();
  adopted = io::Descriptor();
  const io::Descriptor after = open_udp();
  ASSERT_EQ(after.number(), number);
  for (const io::Descriptor* other : {&before, &after}) {
    EXPECT_FALSE(has_filter(*other));
    echo(*other);
  }
  EXPECT_EQ(packets, 1);
}

}  // namespace
}  // namespace leash::ros
