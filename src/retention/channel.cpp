#include "retention/channel.h"

#include <netinet/ip.h>
#include <netinet/tcp.h>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <cassert>

namespace leash::retention {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

// Only this suite: under one with certificates, a stranger could pose as the archive and confirm.
constexpr const char* kSuite = "ECDHE-PSK-CHACHA20-POLY1305";
// Otherwise the host's openssl.cnf chooses, and P-384 takes 25 times as long.
constexpr const char* kCurves = "X25519:P-256:P-384";
constexpr Duration kHandshakeWithin = 10s;
// That has room for three tries, and leaves an exit the time for another way.
constexpr Duration kConnectWithin = 4s;
// Times the link's rate, so that the wait for each reply costs it nothing.
constexpr double kBurstsAt = 1.25;

// No key serves two protocols.
unsigned give_key(const io::Secret& node_key, unsigned char* out) {
  const io::Secret key = io::keyed_hash(node_key, "leash archive");
  std::ranges::copy(key, out);
  return key.size();
}

// Where an SSL points to its channel. Asio keeps the app data for itself.
int channel_slot() {
  static const int index = SSL_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);
  return index;
}

}  // namespace

asio::ssl::context& TlsChannel::context() {
  const auto robot_key = [](SSL* ssl, const char* /*hint*/, char* identity, unsigned identity_room,
                            unsigned char* out, unsigned /*room*/) {
    const io::NodeKey& own = static_cast<TlsChannel*>(SSL_get_ex_data(ssl, channel_slot()))->key_;
    identity[to_string(own.claim).copy(identity, identity_room - 1)] = '\0';
    return give_key(own.key, out);
  };
  const auto archive_key = [](SSL* ssl, const char* identity, unsigned char* out, unsigned) {
    TlsChannel& self = *static_cast<TlsChannel*>(SSL_get_ex_data(ssl, channel_slot()));
    const Result<io::Secret> found = self.key_of_(identity != nullptr ? identity : "");
    if (!found) self.why_ = found.error().message;
    return found ? give_key(*found, out) : 0;
  };
  // Never destroyed, since a robot may outlive the statics.
  static asio::ssl::context& shared = *new asio::ssl::context([&] {
    asio::ssl::context made(asio::ssl::context::tlsv12);
    SSL_CTX* const native = made.native_handle();
    const bool pinned = SSL_CTX_set_cipher_list(native, kSuite) == 1 &&
                        SSL_CTX_set1_groups_list(native, kCurves) == 1 &&
                        SSL_CTX_set_max_proto_version(native, TLS1_2_VERSION) == 1;
    assert(pinned);
    SSL_CTX_set_options(
        native, SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION | SSL_OP_CIPHER_SERVER_PREFERENCE);
    SSL_CTX_set_session_cache_mode(native, SSL_SESS_CACHE_OFF);
    SSL_CTX_set_psk_client_callback(native, robot_key);
    SSL_CTX_set_psk_server_callback(native, archive_key);
    return made;
  }());
  return shared;
}

void fit_tunnels(int socket) {
  const int segment_bytes = 1280 - 40 - 20;  // After IPv6's header, and TCP's.
  setsockopt(socket, IPPROTO_TCP, TCP_MAXSEG, &segment_bytes, sizeof segment_bytes);
}

TlsChannel::TlsChannel(io::Loop& loop, io::tcp::socket socket, Duration message_within)
    : loop_(loop),
      message_within_(message_within),
      stream_(std::move(socket), context()),
      deadline_(loop, [this] {
        why_ = "no answer in time";
        close();
      }) {
  SSL_set_ex_data(stream_.native_handle(), channel_slot(), this);
}

// A handler for Asio, which calls `done` and starts the clock now.
auto TlsChannel::within(Duration limit, Done done) {
  deadline_.set(loop_.clock().now() + limit);
  return [this, done = std::move(done)](const error_code& error, auto...) {
    deadline_.cancel();
    done(error ? fail("{}", why_.empty() ? error.message() : why_) : Result<>());
  };
}

void TlsChannel::connect(const io::Address& address, Done done, const Way& way) {
  close();
  why_.clear();
  error_code seen_by_the_connect;
  stream_.next_layer().open(io::endpoint_of(address).protocol(), seen_by_the_connect);
  const int fd = stream_.next_layer().native_handle();
  fit_tunnels(fd);
  const int traffic_class = way.is_marked ? IPTOS_CLASS_CS1 : 0;
  setsockopt(fd, IPPROTO_IP, IP_TOS, &traffic_class, sizeof traffic_class);
  setsockopt(fd, IPPROTO_IPV6, IPV6_TCLASS, &traffic_class, sizeof traffic_class);
  // A piece that left as one burst would hold up the next frame for 128 ms at 1 Mbit/s.
  const auto pace =
      static_cast<std::uint32_t>(std::min<double>(kBurstsAt * way.bytes_per_s, UINT32_MAX));
  setsockopt(fd, SOL_SOCKET, SO_MAX_PACING_RATE, &pace, sizeof pace);
  setsockopt(fd, SOL_SOCKET, SO_BINDTODEVICE, way.interface.data(), way.interface.size());
  stream_.next_layer().async_connect(io::endpoint_of(address),
                                     within(kConnectWithin, std::move(done)));
}

void TlsChannel::prove(const io::NodeKey& key, Done done) {
  key_ = key;
  shake_hands(asio::ssl::stream_base::client, std::move(done));
}

void TlsChannel::answer(KeyOfClaim key_of, Done done) {
  key_of_ = std::move(key_of);
  shake_hands(asio::ssl::stream_base::server, std::move(done));
}

void TlsChannel::shake_hands(asio::ssl::stream_base::handshake_type side, Done done) {
  error_code seen_by_the_handshake;
  stream_.next_layer().set_option(io::tcp::no_delay(true), seen_by_the_handshake);
  stream_.async_handshake(side, within(kHandshakeWithin, std::move(done)));
}

void TlsChannel::send(std::string_view message, Done done) {
  length_ = message.size();
  buffer_.assign(reinterpret_cast<const char*>(length_.data()), sizeof length_).append(message);
  asio::async_write(stream_, asio::buffer(buffer_), within(message_within_, std::move(done)));
}

void TlsChannel::receive(std::function<void(Result<std::string>)> done) {
  const auto read = [this](asio::mutable_buffer into, Done then) {
    asio::async_read(stream_, into, within(message_within_, std::move(then)));
  };
  const auto read_body = [this, read, done = std::move(done)](const Result<>& headed) {
    if (!headed) return done(tl::unexpected(headed.error()));
    if (length_.value() > kMaxMessageBytes) return done(fail("a message is too long"));
    buffer_.resize(length_.value());
    read(asio::buffer(buffer_), [this, done](const Result<>& whole) {
      done(whole.map([&] { return std::move(buffer_); }));
    });
  };
  read(asio::buffer(&length_, sizeof length_), read_body);
}

void TlsChannel::close() {
  error_code ignored;
  stream_.next_layer().close(ignored);
}

}  // namespace leash::retention
