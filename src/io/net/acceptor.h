// A relay's side of handshakes, in bounded time and memory whatever strangers send.
#pragma once

#include <deque>
#include <list>
#include <optional>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "io/net/session.h"

namespace leash::io {

// The endpoint must hold a relay's keys.
class Acceptor {
 public:
  // A newer handshake pushes out the oldest.
  static constexpr std::size_t kMaxHandshakes = 1024;

  explicit Acceptor(Endpoint& endpoint);

  void on_hello(const Address& from, std::string_view hello);
  std::optional<Session> on_proof(const Address& from, std::string_view proof);

 private:
  struct Handshake {
    Address address;
    std::string nonce;
    Instant began;
    bool overlaps = false;  // The proof that comes may belong to another attempt.
    std::unique_ptr<Dtls> dtls;
  };

  struct Host {
    TokenBucket hellos;
    TokenBucket modest_hellos;
    TokenBucket modest_greetings;
  };

  [[nodiscard]] std::string cookie_for(const Address& address, Instant now) const;
  Host& host_of(const Address& address);
  bool may_answer(Instant now, const Address& from, std::string_view cookie);
  std::optional<Handshake> take(const Address& address);
  void note_finished(std::string handshake);
  void drop_oldest();
  void expire();

  Endpoint& endpoint_;
  const Secret cookie_secret_ = random_secret();
  std::unique_ptr<Dtls> listener_;
  std::list<Handshake> handshakes_;  // Oldest first.
  std::unordered_map<Address, std::list<Handshake>::iterator> by_address_;
  // The last that succeeded, by nonce and address. A late copy of a hello must start no other.
  std::unordered_set<std::string> finished_;
  std::deque<std::string> finished_in_order_;
  std::vector<Host> hosts_ = std::vector<Host>(16'384);                // By a hash.
  std::vector<TokenBucket> nodes_ = std::vector<TokenBucket>(16'384);  // Likewise.
  TokenBucket cookies_;
  TokenBucket greetings_;
  Timer expiry_;
};

}  // namespace leash::io
