#include "relay/servers/silence.h"

#include <algorithm>
#include <utility>

#include "relay/servers/pool.h"

namespace leash::relay {
namespace {

// A busy pod is heard every 15 ms, in the mean.
constexpr Duration kQuietAfter = 40ms;
// Once the line is back, each server has this long to answer a hail.
constexpr Duration kSparedFor = 100ms;
constexpr int kFeltForLengths = 3;

}  // namespace

void Silence::listen(Instant now, Duration throttle) {
  const Instant quiet_since = now - kQuietAfter - throttle;
  bool any_late = false;
  for (ServerLink& server : pool_.servers()) {
    if (!server.serving(now) || server.heard() > quiet_since) continue;
    // One GPU's call often runs long. That says nothing while others are heard.
    const bool awaited = (server.is_pod() || heard_ < quiet_since) && server.owes_answer(now);
    if (!awaited && !server.owes_offer(now) && server.hailed_since() == kNever) continue;
    server.hail(now);
    any_late = true;
  }
  if (any_late && heard_ < quiet_since) hail_all(now);
}

void Silence::hail_all(Instant now) {
  Instant answered_by = now;
  for (ServerLink& server : pool_.servers()) {
    if (!server.serving(now)) continue;
    server.hail(now);
    answered_by = std::max(answered_by, now + server.hail_takes());
    if (now >= total_from_ && heard_ > now - kLongestSilence) server.spare_until(now + kSparedFor);
  }
  if (answered_by > now) total_from_ = std::min(total_from_, answered_by);
}

void Silence::on_offer(Instant now) {
  const Instant since = std::exchange(heard_, now);
  if (now < std::exchange(total_from_, kNever)) return;
  felt_until_ = now + std::min(kFeltForLengths * (now - since), kLongestSilence);
  for (ServerLink& server : pool_.servers()) server.excuse(now);
}

Silence::Missed Silence::missed(Instant now) const {
  Missed missed;
  for (const ServerLink& server : pool_.servers()) {
    if (!server.serving(now)) continue;
    (server.is_missed(now) ? missed.slots : missed.others) += server.slots();
    if (!server.is_missed(now)) continue;
    missed.since = std::max(missed.since, server.hailed_since());
    missed.owes_offer |= server.owes_offer(now);
  }
  return missed;
}

int Silence::slots_heard_since(Instant now, Instant since) const {
  int slots = 0;
  for (const ServerLink& server : pool_.servers())
    slots += server.serving(now) && server.heard() > since ? server.slots() : 0;
  return slots;
}

}  // namespace leash::relay
