// Tunnels, roaming, names with dead addresses, old kernels and Wi-Fi's classes of traffic.
#include <dlfcn.h>
#include <gmock/gmock.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <netdb.h>
#include <netinet/ip.h>
#include <netinet/udp.h>
#include <openssl/ssl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <atomic>
#include <list>
#include <optional>
#include <thread>

#include "io/net/dtls.h"
#include "io/peer.h"
#include "wire/transport/channel.h"

namespace leash::io {
namespace {

using Networks = WithRelay;

constexpr std::string_view kSeveralAddresses = "several.test";
// Its name server answers only when a test lets it, and knows only the first time.
constexpr std::string_view kSlowName = "slow.test";
std::atomic<int> slow_answers_allowed = 0;

wire::Envelope frame_of(std::size_t bytes) {
  wire::Envelope message;
  message.mutable_frame()->set_observation(std::string(bytes, 'x'));
  return message;
}

TEST_F(Networks, AFrameGetsThroughATunnelThatDropsDatagramsOver1252Bytes) {
  Peer robot(loop, key_of("picker"));
  const LinkId link = join(robot, relay);
  std::vector<std::string>& heard = relay.heard["picker"];
  heard.clear();
  wire::Channel(robot.network, link).send(frame_of(24'000));
  wire::Channel receiver(relay.network, relay.last_link);
  wire::Envelope message;
  std::size_t taken = 0;
  ASSERT_TRUE(run_until(loop, [&] {
    while (taken < heard.size()) receiver.receive({}, heard[taken++], message);
    return message.has_frame();
  }));
  const std::size_t seal_bytes = kMaxPacketBytes - wire::kMaxDatagramBytes;
  for (const std::string& datagram : heard) EXPECT_LE(datagram.size() + seal_bytes, 1252U);
}

// Its packets leave from a second socket once it has roamed, and only that one hears.
struct Roamer {
  Roamer(Loop& loop, Peer& robot, const Address& relay)
      : socket(open_udp(loop, "127.0.0.2:0").value()) {
    socket->set_receiver([this](const Address&, std::string_view) { ++heard; });
    robot.socket.tap = [this, relay](std::string_view packet) {
      socket->send(relay, packet);
      return false;
    };
  }

  std::unique_ptr<Socket> socket;
  int heard = 0;
};

TEST_F(Networks, ALinkFollowsARobotToANewAddressWithNoHandshake) {
  Peer robot(loop, key_of("picker"));
  const LinkId link = join(robot, relay);
  Roamer roamer(loop, robot, relay.socket.local_address());
  ASSERT_TRUE(say(robot, link, relay, "from elsewhere"));
  relay.network.send(relay.last_link, "plan");
  EXPECT_TRUE(run_until(loop, [&] { return roamer.heard == 1; }));
  EXPECT_EQ(relay.network.stats().handshakes, 1U);

  robot.socket.tap = {};
  ASSERT_TRUE(say(robot, link, relay, "back again"));
  EXPECT_TRUE(say(relay, relay.last_link, robot, "welcome back"));
}

TEST_F(Networks, ALateOrDamagedPacketFromAnotherAddressMovesNoLink) {
  Peer robot(loop, key_of("picker"));
  const LinkId link = join(robot, relay);
  std::string held;
  robot.socket.tap = [&](std::string_view packet) { return (held = packet).empty(); };
  robot.network.send(link, "late");
  robot.socket.tap = {};
  ASSERT_TRUE(say(robot, link, relay, "newer"));
  const std::string late = held;
  robot.socket.tap = [&](std::string_view packet) { return (held = packet).empty(); };
  robot.network.send(link, "damaged");
  held.back() ^= 1;

  const auto elsewhere = open_udp(loop, "127.0.0.2:0").value();
  for (const std::string& packet : {held, late}) {
    elsewhere->send(relay.socket.local_address(), packet);
  }
  ASSERT_TRUE(
      run_until(loop, [&] { return std::ranges::count(relay.heard["picker"], "late") == 1; }));
  EXPECT_TRUE(say(relay, relay.last_link, robot, "still there"));
}

// Stands between a node and its relay, and notes the DSCP of each packet that the node sends.
class Sniffer {
 public:
  explicit Sniffer(const std::string& at) : fd_(bind_udp(parse_address(at).value()).value()) {
    const int on = 1;
    setsockopt(fd_, IPPROTO_IP, IP_RECVTOS, &on, sizeof on);
    setsockopt(fd_, IPPROTO_IPV6, IPV6_RECVTCLASS, &on, sizeof on);
  }
  ~Sniffer() { close(fd_); }

  [[nodiscard]] Address address() const { return bound_address(fd_); }

  // The size and the DSCP of the next arrival. The kernel keeps a burst that it cut in one piece.
  [[nodiscard]] std::pair<std::size_t, int> next(Loop& loop) const {
    std::string bytes(65536, '\0');
    iovec part{bytes.data(), bytes.size()};
    alignas(cmsghdr) std::array<char, 256> control{};
    msghdr message{.msg_iov = &part,
                   .msg_iovlen = 1,
                   .msg_control = control.data(),
                   .msg_controllen = control.size()};
    ssize_t size = -1;
    run_until(loop, [&] { return size >= 0 || (size = recvmsg(fd_, &message, 0)) >= 0; });
    int dscp = -1;
    for (cmsghdr* note = CMSG_FIRSTHDR(&message); note != nullptr;
         note = CMSG_NXTHDR(&message, note)) {
      if (note->cmsg_level != SOL_UDP) dscp = *CMSG_DATA(note) >> 2;
    }
    return {size, dscp};
  }

 private:
  int fd_;
};

TEST_F(Networks, AnExpeditedPacketCarriesTheDscp) {
  const Sniffer sniffer("127.0.0.1:0");
  const auto socket = open_udp(loop, "[::]:0").value();
  Address to = sniffer.address();
  socket->send(to, "frame");
  EXPECT_EQ(sniffer.next(loop).second, 0);
  to.expedited = true;
  socket->send(to, "plan");
  EXPECT_EQ(sniffer.next(loop).second, 46);
}

TEST_F(Networks, ADialSucceedsWhereOnlyMarkedOrOnlyUnmarkedPacketsPass) {
  for (const bool marked : {true, false}) {
    Peer far(loop, RelayKeys{"relay-b", keyring});
    Peer robot(loop, key_of("picker"));
    for (TappedSocket* socket : {&far.socket, &robot.socket}) {
      socket->tap = [=](std::string_view) { return socket->last_to.expedited == marked; };
    }
    const LinkId link = robot.network.dial(far.address());
    EXPECT_TRUE(run_until(loop, [&] { return robot.links.contains(link); })) << marked;
  }
}

TEST_F(Networks, HeartbeatsAreExpeditedUnlessThatCouldCostAFrame) {
  struct HeldClock final : Clock {
    [[nodiscard]] Instant now() const override { return held.value_or(system_clock().now()); }
    [[nodiscard]] WallTime wall() const override { return system_clock().wall(); }
    void sleep_until(Instant time) const override { system_clock().sleep_until(time); }
    std::optional<Instant> held;
  } clock;
  Loop own_loop(clock);
  Peer far(own_loop, RelayKeys{"relay-b", keyring});
  Peer robot(own_loop, key_of("picker"));
  const LinkId link = robot.network.dial(far.address());
  ASSERT_TRUE(run_until(own_loop, [&] { return robot.links.contains(link); }));
  clock.held = clock.now();
  const auto expedited = [&](std::size_t bytes) {
    robot.network.send(link, std::string(bytes, 'x'));
    return robot.socket.last_to.expedited;
  };
  EXPECT_FALSE(expedited(24'000));
  EXPECT_TRUE(expedited(100));
  EXPECT_FALSE(expedited(100'000));
  EXPECT_FALSE(expedited(100));
  *clock.held += 300ms;
  EXPECT_TRUE(expedited(100));
  EXPECT_EQ(robot.socket.last_to.via, Ip{}) << "a robot's own address may change";
}

TEST_F(Networks, AKernelThatCannotCutBurstsIsGivenSinglePackets) {
  const Sniffer sniffer("127.0.0.1:0");
  std::unique_ptr<Socket> socket;
  // The filter lasts as long as this thread, in which UDP's options are unknown.
  std::thread([&] {
    std::array<sock_filter, 6> steps{{
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_setsockopt, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args[1])),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SOL_UDP, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOPROTOOPT),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    }};
    const sock_fprog filter{steps.size(), steps.data()};
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) != 0) return;
    socket = open_udp(loop, "127.0.0.1:0").value();
  }).join();
  if (!socket) GTEST_SKIP() << "this kernel has no seccomp";
  socket->send(sniffer.address(), std::string(kMaxPacketBytes + 10, 'x'));
  ASSERT_EQ(sniffer.next(loop).first, kMaxPacketBytes);
  EXPECT_EQ(sniffer.next(loop).first, 10U);
}

TEST_F(Networks, EachAddressOfANameIsTried) {
  Peer robot(loop, key_of("picker"));
  const LinkId link = robot.network.dial(
      fmt::format("{}:{}", kSeveralAddresses, relay.socket.local_address().port));
  robot.socket.tap = [&](std::string_view) {
    return robot.socket.last_to == relay.socket.local_address();
  };
  EXPECT_TRUE(say(robot, link, relay, "found"));
}

TEST_F(Networks, ALookUpOutlastsItsDialAndItsAnswerOutlastsTheNameServer) {
  Peer robot(loop, key_of("picker"));
  const std::string host = fmt::format("{}:{}", kSlowName, relay.socket.local_address().port);
  const auto warned = [&](const std::string& words) {
    return run_until(loop, [&] {
      robot.network.look_up(host, 0s);
      return robot.warnings.find(words) != std::string::npos;
    });
  };
  robot.network.close(robot.network.dial(host));
  EXPECT_TRUE(warned("is slow"));
  slow_answers_allowed = 1;
  EXPECT_TRUE(say(robot, robot.network.dial(host), relay, "by the first look-up"));
  slow_answers_allowed = INT_MAX;
  EXPECT_TRUE(warned("cannot find the host"));
  EXPECT_THAT(robot.network.look_up(host, 0s), testing::ElementsAre(relay.address()));
}

TEST_F(Networks, AHandshakeOnALongPathIsKnownToBeAnswered) {
  Peer robot(loop, key_of("picker"));
  std::list<Timer> on_the_way;
  relay.socket.tap = [&](std::string_view packet) {
    const auto arrive = [&, held = std::string(packet)] {
      relay.socket.real().send(robot.socket.local_address(), held);
    };
    on_the_way.emplace_back(loop, arrive).set(loop.clock().now() + 350ms);
    return false;
  };
  const LinkId link = robot.network.dial(relay.address());
  EXPECT_FALSE(robot.network.is_answering(link));
  EXPECT_TRUE(run_until(loop, [&] { return robot.network.is_answering(link); }));
  EXPECT_TRUE(run_until(loop, [&] { return robot.links.contains(link); }));
}

TEST_F(Networks, ARelayMayBeDialledBesideALinkToIt) {
  Peer robot(loop, key_of("picker"));
  join(robot, relay);
  join(robot, relay);
  EXPECT_EQ(relay.links.size(), 1U);
}

// Shakes hands as a node that offers these names, each after its length.
bool agrees_with(std::string_view protocols) {
  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context(SSL_CTX_new(DTLS_method()),
                                                                  SSL_CTX_free);
  SSL_CTX_set_cipher_list(context.get(), "PSK-AES128-GCM-SHA256");
  SSL_CTX_set_options(context.get(), SSL_OP_NO_QUERY_MTU);
  SSL_CTX_set_alpn_protos(context.get(), reinterpret_cast<const unsigned char*>(protocols.data()),
                          protocols.size());
  SSL_CTX_set_psk_client_callback(
      context.get(), [](SSL*, const char*, char* identity, unsigned, unsigned char* out, unsigned) {
        std::ranges::copy("a", identity);
        std::ranges::copy(Secret{}, out);
        return unsigned{sizeof(Secret)};
      });
  const std::unique_ptr<SSL, decltype(&SSL_free)> old(SSL_new(context.get()), SSL_free);
  SSL_set_bio(old.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  SSL_set_mtu(old.get(), kMaxPacketBytes);
  DTLS_set_timer_cb(old.get(), [](SSL*, unsigned) { return UINT_MAX; });
  std::string reply;
  const auto flight = [&] {
    BIO_write(SSL_get_rbio(old.get()), reply.data(), static_cast<int>(reply.size()));
    reply.clear();
    SSL_connect(old.get());
    std::string packet(kMaxPacketBytes, '\0');
    packet.resize(BIO_read(SSL_get_wbio(old.get()), packet.data(), kMaxPacketBytes));
    return packet;
  };
  const auto relay = Dtls::listen("relay");
  relay->take_hello(flight(), "cookie", reply);
  EXPECT_TRUE(relay->take_hello(flight(), "cookie", reply));
  EXPECT_TRUE(relay->take_proof(
      flight(), [](std::string_view) { return Secret{}; }, reply));
  return relay->agreed_on_protocol();
}

TEST(OldNode, IsTakenFromRelease050On) {
  EXPECT_FALSE(agrees_with(""));
  EXPECT_FALSE(agrees_with("\7leash/3"));
  EXPECT_TRUE(agrees_with("\7leash/4\7leash/3"));
}

}  // namespace
}  // namespace leash::io

// Stands in for a name server, which turns the name's addresses round by two at each query.
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* req,
                           addrinfo** pai) {
  const auto real = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (name == leash::io::kSlowName && (req->ai_flags & AI_NUMERICHOST) == 0) {
    static std::atomic<int> asked = 0;
    const int turn = ++asked;
    while (leash::io::slow_answers_allowed < turn) usleep(1000);
    return turn == 1 ? real("127.0.0.1", service, req, pai) : EAI_AGAIN;
  }
  if (name != leash::io::kSeveralAddresses || (req->ai_flags & AI_NUMERICHOST) != 0) {
    return real(name, service, req, pai);
  }
  static std::atomic<std::size_t> queries = 0;
  std::array hosts{"127.0.0.3", "::1", "127.0.0.4", "127.0.0.1"};
  std::ranges::rotate(hosts, hosts.begin() + 2 * (queries++ % 2));
  for (const char* host : hosts) {
    if (real(host, service, req, pai) == 0) pai = &(*pai)->ai_next;
  }
  return 0;
}
