#include "io/socket.h"

#include <netinet/udp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <utility>

#include "io/socket_address.h"

namespace leash::io {
namespace {

// Holds one frame from each of 400 cameras that fire together.
constexpr int kBufferBytes = 8 << 20;
constexpr std::size_t kBatch = 16;
// The kernel joins the packets of one burst, up to this size, and cuts them on the way out.
constexpr std::size_t kMaxJoinedBytes = 65536;
constexpr std::size_t kMaxSegmentedBytes = 46 * kMaxPacketBytes;

bool set_option(int fd, int level, int name, int value) {
  return setsockopt(fd, level, name, &value, sizeof value) == 0;
}

class UdpSocket final : public Socket {
 public:
  UdpSocket(Loop& loop, int fd)
      : fd_(fd), watch_(std::make_unique<Watch>(loop, fd, [this] { receive(); })) {}
  ~UdpSocket() override {
    watch_.reset();
    ::close(fd_);
  }

  void set_receiver(Receiver receiver) override { receiver_ = std::move(receiver); }
  [[nodiscard]] Address local_address() const override { return bound_address(fd_); }

  void send(const Address& to, std::string_view burst) override {
    for (std::size_t at = 0; at < burst.size(); at += kMaxSegmentedBytes) {
      const std::string_view part = burst.substr(at, kMaxSegmentedBytes);
      if (transmit(to, part) || (errno != EIO && errno != EINVAL && errno != EMSGSIZE)) continue;
      // The kernel will not cut a burst for a tunnel with a small MTU, or for a device that
      // computes no checksums, as many radios do not.
      for (std::size_t packet = 0; packet < part.size(); packet += kMaxPacketBytes) {
        transmit(to, part.substr(packet, kMaxPacketBytes));
      }
    }
  }

 private:
  struct Slot {
    SocketAddress from;
    iovec bytes;
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control;
  };

  bool transmit(const Address& to, std::string_view bytes) {
    SocketAddress name = to_socket_address(to);
    iovec part{const_cast<char*>(bytes.data()), bytes.size()};
    msghdr message{
        .msg_name = &name, .msg_namelen = sizeof name, .msg_iov = &part, .msg_iovlen = 1};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(std::uint16_t))> control{};
    if (bytes.size() > kMaxPacketBytes) {
      message.msg_control = control.data();
      message.msg_controllen = control.size();
      const std::uint16_t segment = kMaxPacketBytes;
      cmsghdr* header = CMSG_FIRSTHDR(&message);
      header->cmsg_len = CMSG_LEN(sizeof segment);
      header->cmsg_level = SOL_UDP;
      header->cmsg_type = UDP_SEGMENT;
      std::memcpy(CMSG_DATA(header), &segment, sizeof segment);
    }
    return sendmsg(fd_, &message, MSG_DONTWAIT) >= 0;
  }

  void receive() {
    std::array<Slot, kBatch> slots;
    std::array<mmsghdr, kBatch> messages;
    for (std::size_t i = 0; i < kBatch; ++i) {
      Slot& slot = slots[i];
      slot.bytes = {&buffer_[i * kMaxJoinedBytes], kMaxJoinedBytes};
      messages[i].msg_hdr = {.msg_name = &slot.from,
                             .msg_namelen = sizeof slot.from,
                             .msg_iov = &slot.bytes,
                             .msg_iovlen = 1,
                             .msg_control = slot.control.data(),
                             .msg_controllen = slot.control.size()};
    }
    const int count = recvmmsg(fd_, messages.data(), kBatch, MSG_DONTWAIT, nullptr);
    for (int i = 0; i < count; ++i) {
      const Address from = from_socket_address(slots[i].from);
      const std::string_view bytes(static_cast<char*>(slots[i].bytes.iov_base),
                                   messages[i].msg_len);
      int segment = static_cast<int>(bytes.size());
      if (const cmsghdr* joined = CMSG_FIRSTHDR(&messages[i].msg_hdr)) {
        std::memcpy(&segment, CMSG_DATA(joined), sizeof segment);
      }
      for (std::size_t at = 0; at < bytes.size() && receiver_; at += segment) {
        receiver_(from, bytes.substr(at, segment));
      }
    }
  }

  int fd_;
  Receiver receiver_;
  // Left uncleared, so that a node pays only for the pages that packets reach.
  std::unique_ptr<char[]> buffer_ =
      std::make_unique_for_overwrite<char[]>(kBatch * kMaxJoinedBytes);
  std::unique_ptr<Watch> watch_;
};

}  // namespace

Result<int> bind_udp(const Address& address) {
  const SocketAddress name = to_socket_address(address);
  const int fd = socket(name.any.sa_family, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0);
  if (fd < 0 && errno == EAFNOSUPPORT && address.ip == Address{}.ip) {
    return bind_udp(from_socket_address({.v4 = {AF_INET, htons(address.port)}}));
  }
  if (fd < 0) return fail("cannot open a UDP socket: {}", std::strerror(errno));
  if (!is_ipv4(address)) set_option(fd, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  set_option(fd, SOL_UDP, UDP_GRO, 1);
  // Only a privileged process may pass net.core.rmem_max and wmem_max.
  if (!set_option(fd, SOL_SOCKET, SO_RCVBUFFORCE, kBufferBytes)) {
    set_option(fd, SOL_SOCKET, SO_RCVBUF, kBufferBytes);
  }
  if (!set_option(fd, SOL_SOCKET, SO_SNDBUFFORCE, kBufferBytes)) {
    set_option(fd, SOL_SOCKET, SO_SNDBUF, kBufferBytes);
  }
  if (bind(fd, &name.any, sizeof name) == 0) return fd;
  const int error = errno;
  ::close(fd);
  return fail("cannot listen on {}: {}", to_string(address), std::strerror(error));
}

Address bound_address(int fd) {
  SocketAddress name{};
  socklen_t size = sizeof name;
  getsockname(fd, &name.any, &size);
  return from_socket_address(name);
}

std::unique_ptr<Socket> adopt_udp(Loop& loop, int fd) {
  return std::make_unique<UdpSocket>(loop, fd);
}

Result<std::unique_ptr<Socket>> open_udp(Loop& loop, std::string_view address) {
  return resolve_address(address).and_then(bind_udp).map(
      [&](int fd) { return adopt_udp(loop, fd); });
}

}  // namespace leash::io
