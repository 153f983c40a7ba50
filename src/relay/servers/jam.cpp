#include "relay/servers/jam.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "relay/servers/pool.h"

namespace leash::relay {
namespace {

constexpr int kCallsInJam = 6;
constexpr int kSuccessesOfAWellServer = 4;  // In a row.
constexpr Duration kJamShowsIn = 2s;
constexpr Duration kJamReturnsWithin = 10s;

// Two calls that share a GPU take twice as long as one.
bool is_slowed(Duration call, Duration alone) { return 3 * call > 5 * alone; }

}  // namespace

void Jam::on_call_ended(Instant now, const ServerLink& server, const Job& job, bool in_time) {
  const Duration took = now - job.sent - job.waited;
  call_.add(took, kCallsInJam);
  if (!in_time) late_ = now;
  if (rests(server)) others_busy_ = now;
  if (!awaits_call() || rests(server) || job.sent < others_busy_) return;
  is_on_trial_ = false;
  const bool is_quick = in_time && is_slowed(jammed_call_, took);
  const bool was_quick = std::exchange(solo_call_, is_quick ? took : 0s) > 0s;
  rest_ends_ = is_quick && was_quick ? now + rest_.lengthen() : now;
  if (is_quick) next_trial_ = now + kJamShowsIn;
}

void Jam::sweep(Instant now, const Pool& pool) {
  std::vector<const ServerLink*> serving;
  bool is_well = late_ < now - kJamShowsIn;
  for (const ServerLink& server : pool.servers()) {
    if (!server.serving(now)) continue;
    serving.push_back(&server);
    if (rests(server) && !std::ranges::all_of(server.jobs(), &Job::lost)) others_busy_ = now;
    is_well |= server.gpus() > 0 || (server.breaker.successes() >= kSuccessesOfAWellServer &&
                                     server.breaker.last_good() > now - kJamShowsIn);
  }
  // Servers that are known to share need not first be late.
  const bool is_known = soloist_ == LinkId{} && solo_call_ > 0s && !rest_.is_clear();
  if (is_well && !(is_known && is_slowed(call_.get(), solo_call_))) well_ = now;
  // A relay that was held up itself has not watched its servers meanwhile.
  if (std::exchange(swept_, now) < now - kJamShowsIn / 2) well_ = now;
  const bool is_jammed = well_ < now - kJamShowsIn && now >= next_trial_;

  if (soloist_ != LinkId{}) {
    const bool is_gone = std::ranges::all_of(serving, [&](auto* server) { return rests(*server); });
    if (now >= rest_ends_ || is_gone || (is_jammed && !is_on_trial_)) soloist_ = {};
  } else if (is_jammed && serving.size() > 1) {
    soloist_ = serving[trials_++ % serving.size()]->channel.link();
    is_on_trial_ = true;
    jammed_call_ = call_.get();
    others_busy_ = now;
    rest_ends_ = now + kTrialLasts;
    next_trial_ = now + between_trials_.lengthen();
  } else if (well_ == now && now - kJamReturnsWithin - rest_.wait() > rest_ends_) {
    solo_call_ = 0s;
    rest_.clear();
    between_trials_.clear();
  }
}

}  // namespace leash::relay
