// Turns that follow demand. A turn's first request asks HAProxy for it, and a robot that is refused
// backs off. Each further refusal halves that wait, which favours those that have stood longest.
#pragma once

#include <algorithm>
#include <optional>

#include "base/random.h"
#include "base/time.h"
#include "peer.h"

namespace leash::peers {

class AskedTurns {
 public:
  enum class Send : std::uint8_t { kFirst, kLater };

  AskedTurns(const Peer& peer, std::uint64_t seed)
      : peer_(peer), random_(stable_hash("backoff", seed)) {}

  std::optional<Send> sends(Instant captured) {
    // Robots that start together must not all ask before HAProxy has counted any.
    if (!next_) next_ = captured + from_seconds(random_.uniform(0, peer_.turn_s));
    if (captured < *next_) return std::nullopt;
    // A little early, or a camera's jitter would stretch the stride by a frame.
    next_ = captured + from_seconds(1 / peer_.rate_hz) - 20ms;
    if (captured < ends_) return Send::kLater;
    if (ends_ != kRefused) backoff_s_ = peer_.backoff_s;
    ends_ = captured + from_seconds(peer_.turn_s);
    return Send::kFirst;
  }

  void on_refused(Instant now) {
    ends_ = kRefused;
    next_ = now + from_seconds(backoff_s_ * random_.uniform(0.8, 1.2));
    backoff_s_ = std::max(backoff_s_ / 2, peer_.backoff_s / 16);
  }

 private:
  static constexpr Instant kRefused = Instant::min();

  const Peer& peer_;
  Random random_;
  std::optional<Instant> next_;
  Instant ends_ = kRefused;
  double backoff_s_ = peer_.backoff_s;
};

}  // namespace leash::peers
