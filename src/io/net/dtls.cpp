#include "io/net/dtls.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <boost/endian/arithmetic.hpp>
#include <boost/endian/conversion.hpp>
#include <cassert>
#include <limits>
#include <sstream>
#include <utility>

#include "io/net/socket.h"

namespace leash::io {
namespace {

// AEAD suites: with a CBC one, a single damaged packet would end the session. The second has no
// forward secrecy, and is for peers of 505061d9. Nobody without the key can force it on others.
constexpr const char* kSuites = "ECDHE-PSK-CHACHA20-POLY1305:PSK-AES128-GCM-SHA256";
constexpr std::size_t kStreamBytes = EVP_GCM_TLS_EXPLICIT_IV_LEN;
constexpr std::size_t kRecordLengthAt = 11;
constexpr std::size_t kSealBytes =
    DTLS1_RT_HEADER_LENGTH + EVP_GCM_TLS_EXPLICIT_IV_LEN + EVP_GCM_TLS_TAG_LEN;
static_assert(wire::kMaxDatagramBytes + kSealBytes == kMaxPacketBytes);

// By ALPN, after its length. Releases before 0.5.0 offer another name, or none.
constexpr std::array<unsigned char, 8> kProtocols{7, 'l', 'e', 'a', 's', 'h', '/', '4'};
constexpr std::string_view kOperatorsProtocols = "\7leash/4\10operator";

constexpr std::size_t kHelloNonceAt = DTLS1_RT_HEADER_LENGTH + DTLS1_HM_HEADER_LENGTH + 2;

void set_record_length(char* record, std::size_t record_bytes) {
  boost::endian::store_big_u16(reinterpret_cast<unsigned char*>(record) + kRecordLengthAt,
                               record_bytes - DTLS1_RT_HEADER_LENGTH);
}

}  // namespace

PacketKind kind_of(std::string_view packet) {
  if (packet.size() <= DTLS1_RT_HEADER_LENGTH || packet.size() > kMaxPacketBytes) {
    return PacketKind::kOther;
  }
  const auto* bytes = reinterpret_cast<const unsigned char*>(packet.data());
  const unsigned epoch = boost::endian::load_big_u16(bytes + 3);
  if (bytes[0] == SSL3_RT_APPLICATION_DATA) {
    // A session that is up sees only single sealed records. OpenSSL would store those of a later
    // epoch unchecked, and act on some in the clear.
    const std::size_t length = boost::endian::load_big_u16(bytes + kRecordLengthAt);
    const bool sealed = epoch == 1 && boost::endian::load_big_u16(bytes + 1) == DTLS1_2_VERSION &&
                        packet.size() > kSealBytes &&
                        packet.size() == DTLS1_RT_HEADER_LENGTH + length;
    return sealed ? PacketKind::kData : PacketKind::kOther;
  }
  if (epoch != 0) return PacketKind::kOther;
  if (bytes[0] == SSL3_RT_CHANGE_CIPHER_SPEC) return PacketKind::kWelcome;
  if (bytes[0] != SSL3_RT_HANDSHAKE) return PacketKind::kOther;
  switch (bytes[DTLS1_RT_HEADER_LENGTH]) {
    case SSL3_MT_CLIENT_HELLO:
      return packet.size() > kHelloNonceAt + SSL3_RANDOM_SIZE ? PacketKind::kHello
                                                              : PacketKind::kOther;
    case DTLS1_MT_HELLO_VERIFY_REQUEST:
      return PacketKind::kCookie;
    case SSL3_MT_SERVER_HELLO:
      return PacketKind::kGreeting;
    case SSL3_MT_CLIENT_KEY_EXCHANGE:
      return PacketKind::kProof;
    default:
      return PacketKind::kOther;
  }
}

std::string_view hello_nonce(std::string_view hello) {
  return hello.substr(kHelloNonceAt, SSL3_RANDOM_SIZE);
}

bool is_operators(std::string_view hello) { return hello.find(kOperatorsProtocols) != hello.npos; }

std::string_view hello_cookie(std::string_view hello) {
  auto take_field = [rest = hello.substr(kHelloNonceAt + SSL3_RANDOM_SIZE)]() mutable {
    if (rest.empty()) return rest;
    const std::string_view field = rest.substr(1, static_cast<unsigned char>(rest.front()));
    rest.remove_prefix(1 + field.size());
    return field;
  };
  std::ignore = take_field();  // The session's id.
  return take_field();
}

RecordId record_id(std::string_view packet) {
  const auto* bytes = reinterpret_cast<const unsigned char*>(packet.data());
  const std::uint64_t sequence = boost::endian::load_big_u48(bytes + 5);
  return {boost::endian::load_big_u64(bytes + DTLS1_RT_HEADER_LENGTH) - sequence, sequence};
}

struct Dtls::Hooks {
  static Dtls& of(const SSL* ssl) { return *static_cast<Dtls*>(SSL_get_app_data(ssl)); }
  static Dtls& of(BIO* bio) { return *static_cast<Dtls*>(BIO_get_data(bio)); }

  static int read(BIO* bio, char* buffer, int room) {
    const std::string_view packet = std::exchange(of(bio).call_.in, {});
    BIO_clear_retry_flags(bio);
    if (packet.empty() || std::cmp_greater(packet.size(), room)) {
      BIO_set_retry_read(bio);
      return -1;
    }
    if (!of(bio).streams_) return static_cast<int>(packet.copy(buffer, room));
    std::size_t size = packet.copy(buffer, DTLS1_RT_HEADER_LENGTH);
    size += packet.copy(buffer + size, packet.size(), size + kStreamBytes);
    set_record_length(buffer, size);
    return static_cast<int>(size);
  }

  static int write(BIO* bio, const char* bytes, int size) {
    std::string* const out = of(bio).call_.out;
    if (out == nullptr) return size;
    const std::size_t start = out->size();
    const std::string_view record(bytes, size);
    if (const std::optional<Streams>& streams = of(bio).streams_) {
      const boost::endian::big_uint64_t stream = streams->own + record_id(record).sequence;
      out->append(record.substr(0, DTLS1_RT_HEADER_LENGTH))
          .append(reinterpret_cast<const char*>(stream.data()), kStreamBytes)
          .append(record.substr(DTLS1_RT_HEADER_LENGTH));
      set_record_length(&(*out)[start], out->size() - start);
    } else {
      out->append(record);
    }
    return size;
  }

  static unsigned dialler_key(SSL* ssl, const char* hint, char* identity, unsigned identity_room,
                              unsigned char* key, unsigned /*key_room*/) {
    Dtls& self = of(ssl);
    std::uint32_t announced = 0;
    std::istringstream(hint != nullptr ? hint : "") >> self.relay_name_ >> std::hex >> announced;
    if (!check_name(self.relay_name_)) return 0;
    if (!self.key_->claim.identity.site.empty() && !self.is_forward_secret()) return 0;
    self.key_->advance_to(announced);
    identity[to_string(self.key_->claim).copy(identity, identity_room - 1)] = '\0';
    std::ranges::copy(self.key_->key, key);
    return self.key_->key.size();
  }

  static unsigned relay_key(SSL* ssl, const char* identity, unsigned char* key,
                            unsigned /*key_room*/) {
    const KeyFor* key_for = of(ssl).call_.key_for;
    if (key_for == nullptr || identity == nullptr) return 0;
    const std::optional<Secret> found = (*key_for)(identity);
    if (!found) return 0;
    std::ranges::copy(*found, key);
    return found->size();
  }

  static int make_cookie(SSL* ssl, unsigned char* cookie, unsigned* size) {
    *size = of(ssl).call_.cookie.copy(reinterpret_cast<char*>(cookie), DTLS1_COOKIE_LENGTH);
    return 1;
  }

  static int check_cookie(SSL* ssl, const unsigned char* cookie, unsigned size) {
    const std::string_view right = of(ssl).call_.cookie;
    return static_cast<int>(size == right.size() && CRYPTO_memcmp(cookie, right.data(), size) == 0);
  }

  // The suite has just been chosen. A peer of 505061d9 would take the whole hint for a name.
  static int choose_protocol(SSL* ssl, const unsigned char** name, unsigned char* size,
                             const unsigned char* offered, unsigned offered_size,
                             void* /*unused*/) {
    if (const Dtls& self = of(ssl); self.announced_ && self.is_forward_secret()) {
      SSL_use_psk_identity_hint(
          ssl, fmt::format("{} {:08x}", self.relay_name_, secret_id(*self.announced_)).c_str());
    }
    const int found =
        SSL_select_next_proto(const_cast<unsigned char**>(name), size, kProtocols.data(),
                              kProtocols.size(), offered, offered_size);
    return found == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_NOACK;
  }

  static const BIO_METHOD* packets() {
    static const BIO_METHOD* const method = [] {
      BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "packets");
      BIO_meth_set_read(made, read);
      BIO_meth_set_write(made, write);
      BIO_meth_set_ctrl(made, [](BIO*, int command, long, void*) -> long {
        return command == BIO_CTRL_FLUSH ? 1 : 0;
      });
      return made;
    }();
    return method;
  }

  static SSL_CTX* context() {
    static SSL_CTX* const shared = [] {
      SSL_CTX* made = SSL_CTX_new(DTLS_method());
      const bool pinned = made != nullptr && SSL_CTX_set_cipher_list(made, kSuites) == 1 &&
                          SSL_CTX_set1_groups_list(made, "X25519") == 1 &&
                          SSL_CTX_set_min_proto_version(made, DTLS1_2_VERSION) == 1 &&
                          SSL_CTX_set_max_proto_version(made, DTLS1_2_VERSION) == 1;
      assert(pinned);
      SSL_CTX_set_security_level(made, 2);
      SSL_CTX_set_options(made, SSL_OP_NO_QUERY_MTU | SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION);
      SSL_CTX_set_max_send_fragment(made, kMaxPacketBytes);  // Saves 15 kB a session.
      SSL_CTX_set_session_cache_mode(made, SSL_SESS_CACHE_OFF);
      SSL_CTX_set_psk_client_callback(made, dialler_key);
      SSL_CTX_set_psk_server_callback(made, relay_key);
      SSL_CTX_set_cookie_generate_cb(made, make_cookie);
      SSL_CTX_set_cookie_verify_cb(made, check_cookie);
      SSL_CTX_set_alpn_protos(made, kProtocols.data(), kProtocols.size());
      SSL_CTX_set_alpn_select_cb(made, choose_protocol, nullptr);
      return made;
    }();
    return shared;
  }
};

Dtls::Dtls() : ssl_(SSL_new(Hooks::context())) {
  BIO* const bio = BIO_new(Hooks::packets());
  assert(ssl_ != nullptr && bio != nullptr);
  BIO_set_data(bio, this);
  SSL_set_bio(ssl_, bio, bio);
  SSL_set_app_data(ssl_, this);
  SSL_set_mtu(ssl_, kMaxPacketBytes);
  DTLS_set_timer_cb(ssl_, [](SSL*, unsigned) { return std::numeric_limits<unsigned>::max(); });
}

Dtls::~Dtls() { SSL_free(ssl_); }

std::unique_ptr<Dtls> Dtls::dial(const NodeKey& key, std::string& out) {
  std::unique_ptr<Dtls> dtls(new Dtls);
  dtls->key_ = std::make_unique<NodeKey>(key);
  if (key.claim.identity.role == wire::Role::kOperator) {
    SSL_set_alpn_protos(dtls->ssl_,
                        reinterpret_cast<const unsigned char*>(kOperatorsProtocols.data()),
                        kOperatorsProtocols.size());
  }
  SSL_set_connect_state(dtls->ssl_);
  out.clear();
  dtls->take_reply({}, out);
  return dtls;
}

std::unique_ptr<Dtls> Dtls::listen(const std::string& relay_name) {
  std::unique_ptr<Dtls> dtls(new Dtls);
  dtls->relay_name_ = relay_name;
  SSL_use_psk_identity_hint(dtls->ssl_, relay_name.c_str());
  SSL_set_accept_state(dtls->ssl_);
  return dtls;
}

void Dtls::announce(const Secret& secret) { announced_ = secret; }

bool Dtls::is_forward_secret() const {
  const SSL_CIPHER* const suite = SSL_get_pending_cipher(ssl_);
  return suite != nullptr && SSL_CIPHER_get_kx_nid(suite) == NID_kx_ecdhe_psk;
}

bool Dtls::take_hello(std::string_view hello, std::string_view cookie, std::string& out) {
  call_ = {.in = hello, .out = &out, .cookie = cookie};
  const std::unique_ptr<BIO_ADDR, decltype(&BIO_ADDR_free)> unused(BIO_ADDR_new(), BIO_ADDR_free);
  const bool has_cookie = DTLSv1_listen(ssl_, unused.get()) == 1;
  if (has_cookie) shake_hands();
  ERR_clear_error();
  return has_cookie;
}

bool Dtls::take_proof(std::string_view proof, const KeyFor& key_for, std::string& out) {
  call_ = {.in = proof, .out = &out, .key_for = &key_for};
  return shake_hands();
}

bool Dtls::take_reply(std::string_view reply, std::string& out) {
  call_ = {.in = reply, .out = &out};
  return shake_hands();
}

bool Dtls::shake_hands() {
  const bool up = SSL_do_handshake(ssl_) == 1;
  // The queue of errors belongs to the thread, and would mislead its other users of OpenSSL.
  ERR_clear_error();
  const bool is_relay = key_ == nullptr;
  if (up && is_forward_secret()) streams_ = {stream_of(is_relay), stream_of(!is_relay)};
  return up;
}

std::uint64_t Dtls::stream_of(bool relay) const {
  const std::string_view label = relay ? "EXPORTER-leash-relay" : "EXPORTER-leash-dialler";
  boost::endian::big_uint64_t stream = 0;
  const int done = SSL_export_keying_material(ssl_, stream.data(), kStreamBytes, label.data(),
                                              label.size(), nullptr, 0, 0);
  assert(done == 1);
  return stream;
}

bool Dtls::agreed_on_protocol() const {
  const unsigned char* name = nullptr;
  unsigned size = 0;
  SSL_get0_alpn_selected(ssl_, &name, &size);
  return size > 0;
}

void Dtls::seal(std::string_view datagram, std::string& out) {
  call_ = {.out = &out};
  if (SSL_write(ssl_, datagram.data(), static_cast<int>(datagram.size())) <= 0) ERR_clear_error();
}

std::string_view Dtls::open(std::string_view packet, std::span<char> buffer) {
  if (streams_ && record_id(packet).stream != streams_->peers) return {};
  call_ = {.in = packet};
  const int size = SSL_read(ssl_, buffer.data(), static_cast<int>(buffer.size()));
  if (size > 0) return {buffer.data(), static_cast<std::size_t>(size)};
  ERR_clear_error();
  return {};
}

}  // namespace leash::io
