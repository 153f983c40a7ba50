// One session of a link, and the probes with which its two ends agree on it.
#pragma once

#include <optional>
#include <string_view>

#include "base/backoff.h"
#include "wire/probe.pb.h"
#include "wire/routes/sessions.h"

namespace leash::wire {

// No datagram of a Channel begins so.
inline constexpr std::string_view kProbeTag = "\xff\xff\xff\xff\xff\xffpath";

std::optional<Probe> read_probe(std::string_view datagram);

struct Route {
  void send(Sessions& sessions, std::string_view bytes) const {
    sessions.send_in(session, bytes, unmarked ? Mark::kNever : Mark::kIfSmall);
  }
  void send(Sessions& sessions, const Probe& probe) const;

  LinkId session{};
  bool unmarked = false;  // Its path drops the voice class.
};

// A dialler's test of whether a session's path carries marked packets, which no handshake shows. A
// marked and an unmarked probe leave together, until the relay has confirmed what they found.
class MarkTrial {
 public:
  // Call it when it is_due(). Its probes also say what `probe` does.
  void send(Instant now, Sessions& sessions, const Route& route, Probe probe);
  [[nodiscard]] bool is_due(Instant now, const Route& route) const;
  void on_answer(Route& route, const Probe& answer);

  [[nodiscard]] bool has_begun() const { return sent_ != Instant::min(); }

 private:
  // The marked probe may have been lost by chance, or the path be mended.
  static constexpr Duration kFirstRecheck = 250ms;

  Instant sent_ = Instant::min();
  Instant answered_ = Instant::min();  // When the newest that was answered had left.
  Backoff recheck_gap_{2 * kFirstRecheck, 8s};
  bool told_unmark_ = false;
  bool settled_ = false;
};

}  // namespace leash::wire
