#include "relay/servers/health.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/time.h"
#include "guard/limits.h"
#include "relay/servers/pool.h"

namespace leash::relay {
namespace {

// A logarithm. It takes two failures in a row, where one in twenty is usual.
constexpr double kOddsOfAVerdict = 5.5;
constexpr double kNeededWeight = 0.4;
constexpr int kFailuresShown = 3;     // In a row. Operators hear of them, however likely they were.
constexpr int kFailuresOfASpell = 5;  // No tail explains so many.
constexpr double kFairBudget = 0.7;   // Of a call's usual time.
// Calls are given up a little before the limit, so a slower model seems to take about this long.
constexpr Duration kSlowCall = guard::kMaxAcceptWithin - 30ms;
constexpr double kMostWrongShare = 0.5;  // Of a well server's answers.
constexpr double kErraticBy = 0.2;       // The share of its calls that fail, beyond that of others.
// While it has work, it is sound again only under this. Each change moves it to another tier.
constexpr double kSoundBy = 0.1;
constexpr Duration kShortestBrokenVerdict = 2s;
constexpr Duration kLongestBrokenVerdict = 30s;

// That a well server would have given a wrong answer.
double chance_of_wrong(const ServerLink& server) {
  if (server.tier == nullptr) return 0;
  // Servers that are always wrong may have a tier to themselves, and must not excuse each other.
  return std::min(1 - server.tier->latency(1).within(1e3), kMostWrongShare);
}

// That it would have been late with this call.
double chance_of_late(const ServerLink& server, const Job& job) {
  if (server.tier == nullptr) return 0;
  const Latency latency = server.tier->latency(std::min(job.rows, server.tier->most_rows()));
  const double budget_s = to_seconds(job.useless - job.sent);
  const double chance = 1 - latency.within(budget_s);
  if (budget_s < kFairBudget * latency.typical_s) return chance;
  // Calls that are given up show only that it is slower than their budget. A pace that rests on
  // those would excuse them all.
  return std::min(chance, has_been_of_use(server) ? 0.5 : 0.05);
}

// A failure weighs by how unlikely it is on a well server, whose `chance` of it is given.
double weight_of(const ServerLink& server, const Pool& pool, double chance) {
  // Half of the pool is not given up lightly.
  const bool needed =
      server.tier != nullptr && server.slots() * 2 >= pool.slots(server.model_version());
  return -std::log(std::clamp(chance, 0.03, 0.999)) * (needed ? kNeededWeight : 1) /
         kOddsOfAVerdict;
}

void blame(Instant now, ServerLink& server, bool wrong, double weight) {
  server.breaker.add_failure(now, wrong ? wire::MODEL_FAILS : wire::TOO_LATE, weight);
  if (wrong && server.tier != nullptr) server.tier->file_last(server);
}

// Once the robots have left a relay, no call can show a mend. So this lasts only about as long
// again as the server had failed.
bool seems_broken(Instant now, const ServerLink& server) {
  if (server.bad_since == kNever) return false;
  const Instant last =
      std::max({server.breaker.last_wrong(), server.called(), now - kLongestBrokenVerdict});
  const Instant since = std::max(server.bad_since, last - kLongestBrokenVerdict);
  return now < last + std::max(kShortestBrokenVerdict, last - since);
}

}  // namespace

ServerHealth health_of(Instant now, const ServerLink& server) {
  if (!server.serving(now)) return ServerHealth::kCold;
  const bool failing = server.breaker.out() || server.breaker.failures() >= kFailuresShown;
  if (server.erratic || (failing && server.breaker.was_wrong())) return ServerHealth::kWrong;
  const bool slow = server.stuck() || failing || latency_of(server) > kSlowCall;
  return slow ? ServerHealth::kSlow : ServerHealth::kWell;
}

void Health::judge(Instant now, ServerLink& server, const Job& job, Outcome outcome,
                   bool answerable) {
  const bool wrong = is_wrong(outcome);
  // The first row speaks for its call, and one that may have queued in the model says nothing.
  const bool speaks = job.request == job.call && (wrong || job.sent >= server.narrowed());
  Breaker& breaker = server.breaker;
  if (outcome != Outcome::kInTime) {
    const bool counts = speaks && answerable && !job.overdue &&
                        (outcome != Outcome::kRecalled || now >= job.useless);
    const double chance = wrong ? chance_of_wrong(server) : chance_of_late(server, job);
    blame(now, server, wrong, counts ? weight_of(server, pool_, chance) : 0);
  } else if (speaks || breaker.doubted()) {
    const bool could_mend = breaker.was_wrong() ? breaker.out() : has_been_of_use(server);
    const bool in_spell =
        breaker.failures() >= kFailuresOfASpell || (slow_spell_ && server.record.given_up());
    if (could_mend && in_spell) recovered_ = now;
    breaker.add_success(now);
  }
  pool_.time_call(now, server, job, outcome, answerable);
}

void Health::judge_overdue(Instant now, ServerLink& server, const Job& job, bool answerable) {
  if (job.request != job.call || job.sent < server.narrowed()) return;
  // No frame makes a request go missing, and no tail.
  const double chance = job.lost ? 0 : chance_of_late(server, job);
  if (job.lost || answerable) blame(now, server, job.lost, weight_of(server, pool_, chance));
  pool_.place(now, server);
}

// If either has changed since, the fault may have been a spell that all servers had.
void Health::press_charge(Instant now, LinkId link, Instant at, const ServerLink& witness) {
  ServerLink* server = pool_.find(link);
  if (server == nullptr || server->breaker.last_good() >= at || witness.breaker.last_wrong() >= at)
    return;
  blame(now, *server, true, weight_of(*server, pool_, chance_of_wrong(*server)));
  pool_.place(now, *server);
}

void Health::sweep(Instant now) {
  broken_ = pool_.slots({}) > 0;
  int lead = 0;
  for (ServerLink& server : pool_.servers()) {
    const bool bad = server.breaker.doubted() || server.breaker.out();
    server.bad_since = bad ? std::min(server.bad_since, now) : kNever;
    if (!server.serving(now)) continue;
    broken_ &= seems_broken(now, server);
    if (has_been_of_use(server)) lead += server.record.given_up() ? 1 : -1;
  }
  slow_spell_ = lead > 0;
}

// One good answer ends suspicion, and a server that has a tier to itself sets its own standard. So
// each is also held against the rest of the pool.
void Health::find_erratic(Instant now) {
  struct Peers {
    int servers = 0;
    double calls = 0;
    double misses = 0;

    void add(const ServerLink& server, int times) {
      if (server.tier == nullptr) return;
      servers += times;
      calls += times * server.lately.calls.get();
      misses += times * server.lately.misses.get();
    }
  };
  Peers all;
  for (const ServerLink& server : pool_.servers()) all.add(server, 1);
  for (ServerLink& server : pool_.servers()) {
    Peers rest = all;
    rest.add(server, -1);
    const double more = server.lately.misses.get() - rest.misses / std::max(rest.calls, kErraticBy);
    const bool at_work = server.erratic && server.in_use > now - 1s;
    const bool erratic = rest.servers > 0 && more > (at_work ? kSoundBy : kErraticBy);
    if (std::exchange(server.erratic, erratic) != erratic) pool_.outdate_prospects();
  }
}

}  // namespace leash::relay
