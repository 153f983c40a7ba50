// A relay's side of handshakes, with no network and on a clock that stands still.
#include <gmock/gmock.h>
#include <openssl/ssl.h>

#include <cstring>

#include "io/net/acceptor.h"

namespace leash::io {
namespace {

// It offers one suite, as a node of 505061d9 does.
class PlainDialler {
 public:
  explicit PlainDialler(NodeKey key) : key_(std::move(key)) {
    SSL_set_cipher_list(ssl_.get(), "PSK-AES128-GCM-SHA256");
    SSL_set_alpn_protos(ssl_.get(), reinterpret_cast<const unsigned char*>("\7leash/4"), 8);
    SSL_set_options(ssl_.get(), SSL_OP_NO_QUERY_MTU);
    SSL_set_mtu(ssl_.get(), kMaxPacketBytes);
    SSL_set_bio(ssl_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_app_data(ssl_.get(), this);
    SSL_set_psk_client_callback(ssl_.get(), give_key);
    DTLS_set_timer_cb(ssl_.get(), [](SSL*, unsigned) { return UINT_MAX; });
  }

  std::string answer(const std::string& reply) {
    BIO_write(SSL_get_rbio(ssl_.get()), reply.data(), static_cast<int>(reply.size()));
    if (SSL_connect(ssl_.get()) == 1) SSL_write(ssl_.get(), "data", 4);
    std::string out(BIO_pending(SSL_get_wbio(ssl_.get())), '\0');
    BIO_read(SSL_get_wbio(ssl_.get()), out.data(), static_cast<int>(out.size()));
    return out;
  }

  std::string relay_name;

 private:
  static unsigned give_key(SSL* ssl, const char* hint, char* identity, unsigned room,
                           unsigned char* key, unsigned /*key_room*/) {
    auto& self = *static_cast<PlainDialler*>(SSL_get_app_data(ssl));
    self.relay_name = hint;
    identity[to_string(self.key_.claim).copy(identity, room - 1)] = '\0';
    std::ranges::copy(self.key_.key, key);
    return self.key_.key.size();
  }

  NodeKey key_;
  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context_{SSL_CTX_new(DTLS_method()),
                                                             SSL_CTX_free};
  std::unique_ptr<SSL, decltype(&SSL_free)> ssl_{SSL_new(context_.get()), SSL_free};
};

class Handshakes : public testing::Test, Clock, Socket {
 protected:
  std::string greet(const Address& from, const std::string& hello) {
    acceptor.on_hello(from, hello);
    return std::exchange(sent, {});
  }
  // Gives the relay's end.
  std::optional<Session> shake(const std::string& address, const NodeKey& key) {
    const Address from = parse_address(address).value();
    std::string out;
    const auto dialler = Dtls::dial(key, out);
    for (int flight = 0; flight < 2; ++flight) {
      const std::string reply = greet(from, std::exchange(out, {}));
      if (reply.empty()) return {};
      dialler->take_reply(reply, out);
    }
    return prove(from, out);
  }
  std::optional<Session> prove(const Address& from, const std::string& proof) {
    std::optional<Session> session = acceptor.on_proof(from, proof);
    welcome = std::exchange(sent, {});
    return session;
  }

  Keyring keyring = new_keyring();
  Keyring estate{.secrets = {random_secret()}, .hubs = {"hub:7300"}};
  NodeKey own = issue_key(keyring, "gpu", wire::Role::kServer).value();
  NodeKey customers = issue_key(estate, "c1/tray", wire::Role::kRobot).value();
  Loop loop{*this};
  Endpoint endpoint{loop, *this, RelayKeys{"hub", keyring, estate, true}, Warnings({})};
  Acceptor acceptor{endpoint};
  std::string sent;
  std::string welcome;

 private:
  [[nodiscard]] Instant now() const override { return Instant(1h); }
  [[nodiscard]] WallTime wall() const override { return {}; }
  void sleep_until(Instant /*time*/) const override {}
  void set_receiver(Receiver /*receiver*/) override {}
  void send(const Address& /*to*/, std::string_view burst) override { sent += burst; }
  [[nodiscard]] Address local_address() const override { return {}; }
};

TEST_F(Handshakes, HaveForwardSecrecy) {
  for (const NodeKey& key : {own, customers}) {
    const std::optional<Session> session = shake("127.0.0.1:1", key);
    EXPECT_TRUE(session && session->dtls->is_forward_secret());
  }
}

TEST_F(Handshakes, AnOlderNodeGetsItsSuiteButNoCustomerDoes) {
  for (const NodeKey& key : {own, customers}) {
    const Address from = parse_address("127.0.0.1:1").value();
    PlainDialler node(key);
    const std::optional<Session> session =
        prove(from, node.answer(greet(from, node.answer(greet(from, node.answer({}))))));
    EXPECT_EQ(node.relay_name, "hub");
    EXPECT_EQ(session.has_value(), key.claim.identity.site.empty());
    if (!session) continue;
    std::array<char, kMaxPacketBytes> opened{};
    EXPECT_EQ(session->dtls->open(node.answer(welcome), opened), "data");
  }
}

TEST_F(Handshakes, AStrangerCannotTellWhichSitesExistOrAreRevoked) {
  revoke_all_keys(std::get<RelayKeys>(endpoint.credentials).estate.nodes["c2/"], 1000);
  for (const std::string site : {"c1", "c2", "c3"}) {
    NodeKey guess = derive_key(estate.secrets[0], {.name = site + "/tray", .site = site});
    guess.key = {};
    EXPECT_FALSE(shake("127.0.0.1:1", guess));
    EXPECT_EQ(welcome, "") << site;
  }
}

TEST_F(Handshakes, AFloodGetsABoundedNumberAndKeepsNoCustomerOut) {
  int greetings = 0;
  for (int host = 1; host <= 100; ++host) {
    const Address from = parse_address(fmt::format("127.1.0.{}:1", host)).value();
    std::string first;
    std::string hello;
    const auto stranger = Dtls::dial(own, first);
    stranger->take_reply(greet(from, first), hello);
    for (std::uint64_t nonce = 0; nonce < 100; ++nonce) {
      std::memcpy(&hello[hello_nonce(hello).data() - hello.data()], &nonce, sizeof nonce);
      greetings += kind_of(greet(from, hello)) == PacketKind::kGreeting ? 1 : 0;
    }
  }
  EXPECT_THAT(greetings, testing::AllOf(testing::Ge(6000), testing::Le(7500)));
  EXPECT_FALSE(shake("127.1.0.1:2", customers));
  for (int robot = 1; robot <= 100; ++robot)
    ASSERT_TRUE(shake(fmt::format("127.0.0.1:{}", robot), customers)) << robot;

  // Under 2,000 are left, of which nodes that prove their keys use none, unless they do so often.
  // A few hosts share the limits of a stranger's.
  const auto linked_of = [&](int names) {
    int linked = 0;
    for (int n = 0; n < 2200; ++n) {
      const wire::Identity robot{.name = fmt::format("c2/{}", n % names), .site = "c2"};
      const std::string host = fmt::format("127.2.{}.{}:1", n / 256, n % 256);
      linked += shake(host, derive_key(estate.secrets[0], robot)) ? 1 : 0;
    }
    return linked;
  };
  EXPECT_GT(linked_of(2200), 2150);
  EXPECT_LT(linked_of(1), 2010);
}

}  // namespace
}  // namespace leash::io
