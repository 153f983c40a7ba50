// OpenSSL's DTLS 1.2 with a pre-shared key and X25519, on packets in memory. It has no timers: a
// handshake that loses a packet is thrown away, because OpenSSL's own retries follow the wall
// clock.
#pragma once

#include <openssl/types.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "keys/keys.h"

namespace leash::io {

// DTLS drops a packet that 64 later ones of its session have overtaken. This leaves a margin.
inline constexpr std::uint32_t kMaxOvertaken = 44;

// Each flight of a handshake fits in one packet, so a packet's first bytes tell whom it is for.
enum class PacketKind : std::uint8_t {
  kData,
  kHello,     // From a dialler, first without a cookie and then with it.
  kCookie,    // From a relay.
  kGreeting,  // From a relay: its name.
  kProof,     // From a dialler: its claim, and proof that it has the key.
  kWelcome,   // From a relay: proof that it has the key too.
  kOther,
};

PacketKind kind_of(std::string_view packet);

// The same in each copy of one kHello, and in no other.
std::string_view hello_nonce(std::string_view hello);
// As OpenSSL will read it. Empty if there is none.
std::string_view hello_cookie(std::string_view hello);
// Whether both ends mark that handshake's packets. A relay keeps nothing before the cookie, and a
// network may clear marks, so one bit of the nonce says it.
inline bool is_expedited(std::string_view nonce) { return (nonce.back() & 1) != 0; }
// An operator's hello offers a second protocol, and an overloaded relay then answers it first. That
// proves nothing: any dialler can offer it.
bool is_operators(std::string_view hello);

// What a kData packet says in the clear. It is proved only once the packet opens.
struct RecordId {
  // The same in all packets that one end of a session sends, and random. DTLS 1.2 has no
  // connection id, but OpenSSL counts GCM's nonces up from a random start, in step with `sequence`.
  // ChaCha's records have no such field, so Dtls puts one in its place.
  std::uint64_t stream = 0;
  std::uint64_t sequence = 0;
};
RecordId record_id(std::string_view packet);

// One end of one session. What it wants sent is appended to `out`.
class Dtls {
 public:
  // The key for a claim as the dialler wrote it, or nothing to refuse it.
  using KeyFor = std::function<std::optional<Secret>(std::string_view claim)>;

  static std::unique_ptr<Dtls> dial(const NodeKey& key, std::string& out);
  static std::unique_ptr<Dtls> listen(const std::string& relay_name);
  ~Dtls();

  // For a hub's listener. Its greeting names the estate's newest secret, so that a dialler can
  // choose among its spares.
  void announce(const Secret& secret);
  // For a listener. If the hello carries `cookie`, it returns true and is spent on this dialler.
  // Otherwise it asks for the cookie, keeps nothing, and can take another's hello.
  bool take_hello(std::string_view hello, std::string_view cookie, std::string& out);
  // For a listener that has greeted. True if the session is now up; otherwise it never will be.
  bool take_proof(std::string_view proof, const KeyFor& key_for, std::string& out);
  // For a dialler. True if the session is now up.
  bool take_reply(std::string_view reply, std::string& out);

  // For a dialler: the name in the greeting, which the session proves once it is up.
  [[nodiscard]] const std::string& relay_name() const { return relay_name_; }
  // For a dialler, once it has been greeted.
  [[nodiscard]] const Claim& claim() const { return key_->claim; }
  // From the greeting on. False for a peer of 505061d9.
  [[nodiscard]] bool is_forward_secret() const;

  // Once it is up. False for a peer whose release is too old to work with this one.
  [[nodiscard]] bool agreed_on_protocol() const;

  void seal(std::string_view datagram, std::string& out);
  // Takes a kData packet. Empty if it is forged, damaged, repeated or another session's.
  std::string_view open(std::string_view packet, std::span<char> buffer);

 private:
  struct Hooks;
  // What OpenSSL's callbacks may use during one call.
  struct Call {
    std::string_view in;
    std::string* out = nullptr;
    std::string_view cookie;
    const KeyFor* key_for = nullptr;
  };

  Dtls();
  bool shake_hands();
  [[nodiscard]] std::uint64_t stream_of(bool relay) const;

  SSL* ssl_;
  Call call_;
  std::unique_ptr<NodeKey> key_;
  std::string relay_name_;
  std::optional<Secret> announced_;
  // Once it is up, unless the records have their own.
  struct Streams {
    std::uint64_t own = 0;
    std::uint64_t peers = 0;
  };
  std::optional<Streams> streams_;
};

}  // namespace leash::io
