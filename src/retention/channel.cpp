#include "retention/channel.h"

// clang-format off
#include <utility>  // Asio 1.74 forgets it.
// clang-format on

#include <netinet/ip.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/v6_only.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/write.hpp>
#include <boost/endian/buffers.hpp>
#include <cassert>

#include "io/socket_address.h"
#include "retention/transfer.h"

namespace leash::retention {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

// Only this suite: under one with certificates, a stranger could pose as the archive and confirm.
constexpr const char* kSuite = "ECDHE-PSK-CHACHA20-POLY1305";
constexpr Duration kHandshakeWithin = 10s;
constexpr Duration kMessageWithin = 60s;

tcp::endpoint endpoint_of(const io::Address& address) {
  const asio::ip::address_v6 ip(address.ip);
  if (!io::is_ipv4(address)) return {ip, address.port};
  return {asio::ip::make_address_v4(asio::ip::v4_mapped, ip), address.port};
}

// CS1, which Wi-Fi sends as background traffic.
void mark_as_background(tcp::socket& socket) {
  const int traffic_class = IPTOS_CLASS_CS1;
  setsockopt(socket.native_handle(), IPPROTO_IP, IP_TOS, &traffic_class, sizeof traffic_class);
  setsockopt(socket.native_handle(), IPPROTO_IPV6, IPV6_TCLASS, &traffic_class,
             sizeof traffic_class);
}

// No key serves two protocols.
unsigned give_key(const io::Secret& node_key, unsigned char* out) {
  const io::Secret key = io::keyed_hash(node_key, "leash archive");
  std::ranges::copy(key, out);
  return key.size();
}

}  // namespace

struct TlsChannel::State {
  explicit State(io::Loop& owner)
      : loop(owner), stream(loop.context(), context()), deadline(loop, [this] {
          why = "no answer in time";
          close();
        }) {
    SSL_set_ex_data(stream.native_handle(), slot(), this);
  }

  // Asio keeps SSL's app data for itself.
  static int slot() {
    static const int index = SSL_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);
    return index;
  }

  static unsigned robot_key(SSL* ssl, const char* /*hint*/, char* identity, unsigned identity_room,
                            unsigned char* out, unsigned /*room*/) {
    const io::NodeKey& own = static_cast<State*>(SSL_get_ex_data(ssl, slot()))->key;
    identity[to_string(own.claim).copy(identity, identity_room - 1)] = '\0';
    return give_key(own.key, out);
  }

  static unsigned archive_key(SSL* ssl, const char* identity, unsigned char* out,
                              unsigned /*room*/) {
    State& self = *static_cast<State*>(SSL_get_ex_data(ssl, slot()));
    const Result<io::Secret> found = self.key_for(identity != nullptr ? identity : "");
    if (!found) self.why = found.error().message;
    return found ? give_key(*found, out) : 0;
  }

  static asio::ssl::context& context() {
    static asio::ssl::context shared = [] {
      asio::ssl::context made(asio::ssl::context::tlsv12);
      SSL_CTX* const native = made.native_handle();
      const bool pinned = SSL_CTX_set_cipher_list(native, kSuite) == 1 &&
                          SSL_CTX_set_max_proto_version(native, TLS1_2_VERSION) == 1;
      assert(pinned);
      SSL_CTX_set_options(native, SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION);
      SSL_CTX_set_session_cache_mode(native, SSL_SESS_CACHE_OFF);
      SSL_CTX_set_psk_client_callback(native, robot_key);
      SSL_CTX_set_psk_server_callback(native, archive_key);
      return made;
    }();
    return shared;
  }

  // A handler for Asio, which calls `done` and starts the clock now.
  auto within(Duration limit, Done done) {
    deadline.set(loop.clock().now() + limit);
    return [this, done = std::move(done)](const error_code& error, auto...) {
      deadline.cancel();
      done(error ? fail("{}", why.empty() ? error.message() : why) : Result<>());
    };
  }

  void shake_hands(asio::ssl::stream_base::handshake_type side, Done done) {
    error_code seen_by_the_handshake;
    stream.next_layer().set_option(tcp::no_delay(true), seen_by_the_handshake);
    mark_as_background(stream.next_layer());
    stream.async_handshake(side, within(kHandshakeWithin, std::move(done)));
  }

  void close() {
    error_code ignored;
    stream.next_layer().close(ignored);
  }

  io::Loop& loop;
  asio::ssl::stream<tcp::socket> stream;
  io::Timer deadline;
  io::NodeKey key;
  KeyFor key_for;
  tcp::endpoint peer;
  std::string why;  // A better reason than the socket's, if there is one.
  boost::endian::big_uint32_buf_t length{};
  std::string buffer;
};

TlsChannel::TlsChannel(io::Loop& loop) : state_(std::make_unique<State>(loop)) {}
TlsChannel::~TlsChannel() = default;

void TlsChannel::dial(std::vector<io::Address> addresses, const io::NodeKey& key, Done done) {
  State& state = *state_;
  state.key = key;
  state.peer = endpoint_of(addresses.front());
  addresses.erase(addresses.begin());
  const auto advise = [](const Error& error) {
    return Error{"the handshake failed (" + error.message +
                 "); check that its keyring issued this robot's key, and has not revoked it"};
  };
  state.stream.next_layer().async_connect(
      state.peer, state.within(kHandshakeWithin, [this, &state, advise, rest = std::move(addresses),
                                                  done = std::move(done)](Result<> connected) {
        if (!connected && !rest.empty()) {
          state.close();
          state.why.clear();
          return dial(rest, io::NodeKey(state.key), done);
        }
        if (!connected) return done(std::move(connected));
        state.shake_hands(asio::ssl::stream_base::client,
                          [=](Result<> shaken) { done(std::move(shaken).map_error(advise)); });
      }));
}

void TlsChannel::answer(KeyFor key_for, Done done) {
  state_->key_for = std::move(key_for);
  state_->shake_hands(asio::ssl::stream_base::server, std::move(done));
}

void TlsChannel::send(std::string_view message, Done done) {
  State& state = *state_;
  state.length = message.size();
  state.buffer.assign(reinterpret_cast<const char*>(state.length.data()), sizeof state.length);
  state.buffer += message;
  asio::async_write(state.stream, asio::buffer(state.buffer),
                    state.within(kMessageWithin, std::move(done)));
}

void TlsChannel::receive(std::function<void(Result<std::string>)> done) {
  State& state = *state_;
  const auto read = [&state](asio::mutable_buffer into, Done then) {
    asio::async_read(state.stream, into, state.within(kMessageWithin, std::move(then)));
  };
  read(asio::buffer(&state.length, sizeof state.length),
       [&state, read, done = std::move(done)](const Result<>& headed) {
         if (!headed) return done(tl::unexpected(headed.error()));
         if (state.length.value() > kMaxMessageBytes) return done(fail("a message is too long"));
         state.buffer.resize(state.length.value());
         read(asio::buffer(state.buffer), [&state, done](const Result<>& whole) {
           done(whole.map([&] { return std::move(state.buffer); }));
         });
       });
}

void TlsChannel::close() { state_->close(); }

std::string TlsChannel::peer_host() const { return state_->peer.address().to_string(); }

struct TlsListener::State {
  io::Loop& loop;
  Accepted accepted;
  io::Timer retry;
  tcp::acceptor acceptor{loop.context()};
  std::unique_ptr<TlsChannel> next;
};

TlsListener::TlsListener(io::Loop& loop, Accepted accepted)
    : state_(new State{loop, std::move(accepted), {loop, [this] { accept(); }}}) {}
TlsListener::~TlsListener() = default;

Result<std::uint16_t> TlsListener::listen(const io::Address& address) try {
  tcp::acceptor& acceptor = state_->acceptor;
  const tcp::endpoint endpoint = endpoint_of(address);
  acceptor.open(endpoint.protocol());
  acceptor.set_option(tcp::acceptor::reuse_address(true));
  if (endpoint.address().is_v6()) acceptor.set_option(asio::ip::v6_only(false));
  acceptor.bind(endpoint);
  acceptor.listen();
  accept();
  return acceptor.local_endpoint().port();
} catch (const boost::system::system_error& error) {
  return fail("cannot listen on {}: {}", to_string(address), error.code().message());
}

void TlsListener::accept() {
  State& state = *state_;
  state.next = std::make_unique<TlsChannel>(state.loop);
  TlsChannel::State& next = *state.next->state_;
  state.acceptor.async_accept(next.stream.next_layer(), next.peer,
                              [this, &state](error_code error) {
                                // Out of descriptors, most likely, which trying again at once would
                                // not mend.
                                if (error) return state.retry.set(state.loop.clock().now() + 100ms);
                                state.accepted(std::move(state.next));
                                accept();
                              });
}

}  // namespace leash::retention
