// Finds servers whose models share one GPU, so that their calls slow each other until all are late.
//
// While no server does well, all but one now and then rest for a call. A slow spell may end just
// then, so it takes two such calls that are quick, with a jam between them, to prolong the rest.
#pragma once

#include "base/backoff.h"
#include "base/fading_mean.h"
#include "relay/servers/server_link.h"

namespace leash::relay {

class Pool;

class Jam {
 public:
  void on_call_ended(Instant now, const ServerLink& server, const Job& job, bool in_time);
  void sweep(Instant now, const Pool& pool);

  // It gets no calls, and no probes.
  [[nodiscard]] bool rests(const ServerLink& server) const {
    return soloist_ != LinkId{} && soloist_ != server.channel.link();
  }
  // The next call of the server that does not rest will tell.
  [[nodiscard]] bool awaits_call() const { return soloist_ != LinkId{} && is_on_trial_; }

 private:
  static constexpr Duration kTrialLasts = 2s;

  FadingMean<Duration> call_;
  Instant late_ = Instant::min();
  Instant well_ = Instant::min();
  Instant swept_ = Instant::min();
  Instant next_trial_ = Instant::min();
  Backoff between_trials_{4s, 2min};
  std::size_t trials_ = 0;

  LinkId soloist_{};
  bool is_on_trial_ = false;
  Instant others_busy_;  // When a server that rests last had a call.
  Instant rest_ends_ = Instant::min();
  Backoff rest_{15s, 2min};
  Duration jammed_call_{};
  Duration solo_call_{};  // Zero unless the last trial was quick.
};

}  // namespace leash::relay
