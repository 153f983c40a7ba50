#include "io/net/socket.h"

#include <net/if.h>
#include <netinet/ip.h>
#include <netinet/udp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "io/disk/descriptor.h"
#include "io/net/backlog.h"
#include "io/net/outbox.h"
#include "io/net/socket_address.h"
#include "io/token_bucket.h"

namespace leash::io {
namespace {

// Holds one frame from each of 400 cameras that fire together.
constexpr int kBufferBytes = 8 << 20;
constexpr int kMostQueuedPackets = 2 * kBufferBytes / 768;
constexpr std::size_t kBatch = 64;
// How long the socket may read, and then work on frames, before the loop's other work gets a turn.
constexpr Duration kTurn = 300us;
// A line spaces a frame's pieces out, and a wake costs more than a piece. So where pieces come one
// by one more often than this, they gather in the kernel's queue (journal/hub-cost.md).
constexpr Rate kWakesForPieces{.interval = 500us, .burst = 100};
// The kernel joins the packets of one burst, up to 64 kB. With that as their stride, all slots
// would contend for the same lines of the cache.
constexpr std::size_t kMaxJoinedBytes = 65536 + 1344;
// An interface gets a new index each time that it is made, as when a modem resets.
constexpr Duration kIndexLasts = 1s;

bool set_option(int fd, int level, int name, int value) {
  return setsockopt(fd, level, name, &value, sizeof value) == 0;
}

// Room for a segment's size, a traffic class and a local address.
struct alignas(cmsghdr) Control {
  std::array<char, 2 * CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(in6_pktinfo))> bytes;
};

template <typename Value>
void attach(msghdr& message, int level, int type, const Value& value) {
  auto* note =
      reinterpret_cast<cmsghdr*>(static_cast<char*>(message.msg_control) + message.msg_controllen);
  note->cmsg_len = CMSG_LEN(sizeof value);
  note->cmsg_level = level;
  note->cmsg_type = type;
  std::memcpy(CMSG_DATA(note), &value, sizeof value);
  message.msg_controllen += CMSG_SPACE(sizeof value);
}

// The kernel chooses what is zero, of the interface and of the address to send from.
void attach_origin(msghdr& message, const Address& to, unsigned interface) {
  const SocketAddress via = to_socket_address({.ip = to.via});
  if (is_ipv4(to)) {
    attach(message, IPPROTO_IP, IP_PKTINFO,
           in_pktinfo{.ipi_ifindex = static_cast<int>(interface),
                      .ipi_spec_dst = via.any.sa_family == AF_INET ? via.v4.sin_addr : in_addr{}});
  } else {
    attach(message, IPPROTO_IPV6, IPV6_PKTINFO,
           in6_pktinfo{.ipi6_addr = via.v6.sin6_addr, .ipi6_ifindex = interface});
  }
}

template <typename Value>
Value value_of(const cmsghdr* note) {
  Value value;
  std::memcpy(&value, CMSG_DATA(note), sizeof value);
  return value;
}

class UdpSocket final : public Socket {
 public:
  UdpSocket(Loop& loop, int fd, Outlet outlet, std::string interface)
      : loop_(loop),
        clock_(loop.clock()),
        fd_(fd),
        outlet_(outlet),
        interface_(std::move(interface)),
        cuts_bursts_(set_option(fd, SOL_UDP, UDP_SEGMENT, 0)),
        outbox_(loop,
                [this](const Address& to, std::string_view bytes) { return transmit(to, bytes); }),
        backlog_(clock_, [this](const Arrival& arrival) { deliver(arrival); }),
        resume_(loop, [this] { receive(); }),
        watch_(loop, fd, [this] { receive(); }) {}

  void set_receiver(Receiver receiver) override { receiver_ = std::move(receiver); }
  [[nodiscard]] Address local_address() const override { return bound_address(fd_.number()); }
  [[nodiscard]] std::uint64_t shed_packets() const override {
    return backlog_.shed_packets() + unread_packets_;
  }
  [[nodiscard]] std::uint64_t unsent_packets() const override { return outbox_.lost_packets(); }

  [[nodiscard]] Result<> check_buffer() const override {
    int doubled = 0;  // The kernel adds as much again, for its own records.
    socklen_t size = sizeof doubled;
    getsockopt(fd_.number(), SOL_SOCKET, SO_RCVBUF, &doubled, &size);
    if (doubled / 2 >= kBufferBytes) return {};
    return fail(
        "the kernel cut the socket's buffer to {} kB, so bursts of frames can be lost. Run `sysctl "
        "-w net.core.rmem_max={}` on this machine, or on a container's host, and restart this node",
        doubled / 2000, kBufferBytes);
  }

  void send(const Address& to, std::string_view burst) override { outbox_.send(to, burst); }

 private:
  struct Slot {
    SocketAddress from;
    iovec bytes;
    Control control;
  };

  int transmit(const Address& to, std::string_view bytes) {
    SocketAddress name = to_socket_address(to);
    iovec part{const_cast<char*>(bytes.data()), bytes.size()};
    Control control{};
    msghdr message{.msg_name = &name,
                   .msg_namelen = sizeof name,
                   .msg_iov = &part,
                   .msg_iovlen = 1,
                   .msg_control = &control};
    if (bytes.size() > kMaxPacketBytes) {
      if (!cuts_bursts_) return EOPNOTSUPP;
      attach(message, SOL_UDP, UDP_SEGMENT, std::uint16_t{kMaxPacketBytes});
    }
    if (to.expedited && is_ipv4(to)) attach(message, IPPROTO_IP, IP_TOS, IPTOS_DSCP_EF);
    if (to.expedited && !is_ipv4(to)) attach(message, IPPROTO_IPV6, IPV6_TCLASS, IPTOS_DSCP_EF);
    if (!interface_.empty()) {
      if (clock_.now() - kIndexLasts > indexed_at_) {
        indexed_at_ = clock_.now();
        // if_nametoindex() would need a free descriptor.
        ifreq named{};
        interface_.copy(named.ifr_name, IFNAMSIZ - 1);
        const bool exists =
            interface_.size() < IFNAMSIZ && ioctl(fd_.number(), SIOCGIFINDEX, &named) == 0;
        interface_index_ = exists ? named.ifr_ifindex : 0;
      }
      if (interface_index_ == 0) return ENODEV;
    }
    if (to.via != Ip{} || interface_index_ != 0) attach_origin(message, to, interface_index_);
    return sendmsg(fd_.number(), &message, MSG_DONTWAIT) >= 0 ? 0 : errno;
  }

  void receive() {
    const Instant start = clock_.now();
    bool behind = read_batch() == kBatch;
    for (; behind && clock_.now() - start < kTurn; behind = read_batch() == kBatch) {
      backlog_.keep();
    }
    behind_since_ = behind ? std::min(behind_since_, start) : kNever;
    if (behind && behind_since_ < clock_.now() - Backlog::kMaxBehind) drop_unread();
    backlog_.serve(kTurn);
    backlog_.keep();
    if (behind || !backlog_.empty()) return resume_.set(start);
    if (!std::exchange(read_lone_piece_, false)) return;
    wakes_.take(start, kWakesForPieces);
    if (wakes_.empty(start, kWakesForPieces)) loop_.rest_until(start + kWakesForPieces.interval);
  }

  void drop_unread() {
    behind_since_ = kNever;
    std::array<mmsghdr, kBatch> nowhere{};
    // In a flood the queue may never be empty.
    for (int left = kMostQueuedPackets, count = kBatch; left > 0 && count == kBatch;
         left -= count) {
      count = recvmmsg(fd_.number(), nowhere.data(), kBatch, MSG_DONTWAIT, nullptr);
      unread_packets_ += std::max(count, 0);
    }
  }

  int read_batch() {
    std::array<Slot, kBatch> slots;
    std::array<mmsghdr, kBatch> messages;
    for (std::size_t i = 0; i < kBatch; ++i) {
      Slot& slot = slots[i];
      slot.bytes = {&buffer_[i * kMaxJoinedBytes], kMaxJoinedBytes};
      messages[i].msg_hdr = {.msg_name = &slot.from,
                             .msg_namelen = sizeof slot.from,
                             .msg_iov = &slot.bytes,
                             .msg_iovlen = 1,
                             .msg_control = &slot.control,
                             .msg_controllen = sizeof slot.control};
    }
    const int count = recvmmsg(fd_.number(), messages.data(), kBatch, MSG_DONTWAIT, nullptr);
    for (int i = 0; i < count; ++i) {
      read_lone_piece_ |= messages[i].msg_len == kMaxPacketBytes;
      backlog_.take(arrival_in(slots[i], messages[i]));
    }
    return count;
  }

  Arrival arrival_in(const Slot& slot, mmsghdr& message) const {
    Address from = from_socket_address(slot.from);
    from.outlet = outlet_;
    const std::string_view bytes(static_cast<char*>(slot.bytes.iov_base), message.msg_len);
    std::size_t segment = bytes.size();
    msghdr* const header = &message.msg_hdr;
    for (cmsghdr* note = CMSG_FIRSTHDR(header); note != nullptr; note = CMSG_NXTHDR(header, note)) {
      if (note->cmsg_level == SOL_UDP) {
        segment = value_of<int>(note);
      } else if (note->cmsg_level == IPPROTO_IP) {
        from.via =
            from_socket_address({.v4 = {AF_INET, 0, value_of<in_pktinfo>(note).ipi_addr}}).ip;
      } else if (note->cmsg_level == IPPROTO_IPV6) {
        from.via = value_of<Ip>(note);
      }
    }
    return {from, bytes, segment};
  }

  void deliver(const Arrival& arrival) {
    for (std::size_t at = 0; at < arrival.bytes.size() && receiver_; at += arrival.packet_bytes) {
      receiver_(arrival.from, arrival.bytes.substr(at, arrival.packet_bytes));
    }
  }

  Loop& loop_;
  const Clock& clock_;
  Descriptor fd_;
  Outlet outlet_;
  std::string interface_;
  unsigned interface_index_ = 0;
  Instant indexed_at_ = Instant::min();
  bool cuts_bursts_;  // A kernel that cannot would send a burst as one huge datagram.
  Outbox outbox_;
  Backlog backlog_;
  Instant behind_since_ = kNever;  // Each turn since then has left packets unread.
  std::uint64_t unread_packets_ = 0;
  bool read_lone_piece_ = false;
  TokenBucket wakes_;
  Timer resume_;
  Receiver receiver_;
  // Left uncleared, so that a node pays only for the pages that packets reach.
  std::unique_ptr<char[]> buffer_ =
      std::make_unique_for_overwrite<char[]>(kBatch * kMaxJoinedBytes);
  Watch watch_;
};

}  // namespace

Result<int> bind_udp(const Address& address) {
  const SocketAddress name = to_socket_address(address);
  const int fd = socket(name.any.sa_family, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0);
  if (fd < 0 && errno == EAFNOSUPPORT && address.ip == Ip{}) {
    return bind_udp(from_socket_address({.v4 = {AF_INET, htons(address.port)}}));
  }
  if (fd < 0) return fail("cannot open a UDP socket: {}", std::strerror(errno));
  if (is_ipv4(address)) {
    set_option(fd, IPPROTO_IP, IP_PKTINFO, name.v4.sin_addr.s_addr == INADDR_ANY ? 1 : 0);
  } else {
    set_option(fd, IPPROTO_IPV6, IPV6_V6ONLY, 0);
    set_option(fd, IPPROTO_IPV6, IPV6_RECVPKTINFO, address.ip == Ip{} ? 1 : 0);
  }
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

std::unique_ptr<Socket> adopt_udp(Loop& loop, int fd, Outlet outlet, std::string interface) {
  return std::make_unique<UdpSocket>(loop, fd, outlet, std::move(interface));
}

Result<std::unique_ptr<Socket>> open_udp(Loop& loop, std::string_view address) {
  return resolve_address(address).and_then(bind_udp).map(
      [&](int fd) { return adopt_udp(loop, fd); });
}

}  // namespace leash::io
