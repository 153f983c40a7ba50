// Moves the links of a robot or a server from its old key to a new one. They go one by one, so that
// the node always has a relay.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <vector>

#include "io/net/dialler.h"

namespace leash::io {

class KeyRenewal {
 public:
  // It is given the links whose time under an old key is up, and must forget() each.
  using End = std::function<void(const std::vector<LinkId>&)>;

  KeyRenewal(Endpoint& endpoint, Dialler& dialler, End end);

  void add(LinkId link, const Claim& claim) { links_[link] = {claim}; }
  void forget(LinkId link) { links_.erase(link); }

  // The endpoint has a new key. If any relay takes it, older links end `within` that time.
  void begin(Duration within);
  void on_key_taken(const Claim& claim);

  // As in wire::Network and SecureNetwork.
  [[nodiscard]] bool is_doubted(LinkId link) const;
  [[nodiscard]] std::uint32_t proven_generation() const { return proven_generation_; }
  void on_proven(SecureNetwork::OnProven listener) { on_proven_ = std::move(listener); }

 private:
  struct Link {
    Claim claim;
    Instant renewing_since = kNever;
    Instant ends = kNever;  // For a link under an old key, once a relay has taken a newer one.
  };

  void renew_a_link();
  void end_old_key_links();

  Endpoint& endpoint_;
  Dialler& dialler_;
  End end_;
  std::map<LinkId, Link> links_;
  Timer renewal_;
  Timer old_key_end_;
  Duration step_{};
  Instant renewal_due_ = kNever;
  std::atomic<std::uint32_t> proven_generation_ = 0;
  SecureNetwork::OnProven on_proven_;
};

}  // namespace leash::io
