#include "io/net/outbox.h"

#include <cerrno>

#include "io/peer.h"

namespace leash::io {
namespace {

class Outboxes : public testing::Test {
 protected:
  Outboxes() {
    for (int packet = 0; packet < 443; ++packet)
      frame.append(kMaxPacketBytes, static_cast<char>(packet));
  }

  Loop loop;
  std::string frame;
  std::string sent;
  std::size_t room = 0;
  bool cuts_bursts = true;
  Outbox outbox{loop, [this](const Address&, std::string_view bytes) {
                  if (!cuts_bursts && bytes.size() > kMaxPacketBytes) return EIO;
                  if (sent.size() >= room) return EAGAIN;
                  sent += bytes;
                  return 0;
                }};
};

TEST_F(Outboxes, TheLargestFrameGetsThroughASmallBufferInOrder) {
  for (const bool cuts : {true, false}) {
    cuts_bursts = cuts;
    sent.clear();
    room = 200'000;
    outbox.send({}, frame);
    room += 10'000;
    outbox.send({}, "heartbeat");
    ASSERT_TRUE(run_until(loop, [&] {
      room += 10'000;
      return sent.size() > frame.size();
    }));
    EXPECT_TRUE(sent == frame + "heartbeat");
  }
}

TEST_F(Outboxes, AStalledLinkKeepsBoundedBytes) {
  for (int i = 0; i < 100; ++i) outbox.send({}, frame);
  room = 1 << 30;
  ASSERT_TRUE(run_until(loop, [&] { return !sent.empty(); }));
  EXPECT_EQ(sent.size(), frame.size());
  EXPECT_EQ(outbox.lost_packets(), 99 * 443);
}

}  // namespace
}  // namespace leash::io
