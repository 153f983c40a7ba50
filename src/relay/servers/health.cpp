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
constexpr double kRobotsPart = 0.25;  // Of a frame's time. A robot that takes more is slow itself.
// Calls are given up a little before the limit, so a slower model seems to take about this long.
constexpr Duration kSlowCall = guard::kMaxAcceptWithin - 30ms;
constexpr double kMostWrongShare = 0.5;  // Of a well server's answers.
constexpr double kErraticBy = 0.2;       // The share of its calls that fail, beyond that of others.
// While it has work, it is sound again only under this. Each change moves it to another tier.
constexpr double kSoundBy = 0.1;
constexpr Duration kQueuesDrainIn = 2s;
constexpr Duration kShortestBrokenVerdict = 2s;
constexpr Duration kLongestBrokenVerdict = 30s;

enum class Culprit : std::uint8_t { kRobot, kPath, kModel };

// That a well server would have given a wrong answer.
double chance_of_wrong(const ServerLink& server) {
  if (server.tier == nullptr) return 0;
  // Servers that are always wrong may have a tier to themselves, and must not excuse each other.
  return std::min(1 - server.tier->latency(1).within(1e3), kMostWrongShare);
}

// Otherwise the robot's camera, link or disk have left too little time for any well server.
bool has_fair_budget(const ServerLink& server, const Job& job) {
  const double budget_s = to_seconds(job.useless - job.sent);
  return budget_s > (1 - kRobotsPart) * (job.window.last_start_s - job.window.captured_s) ||
         budget_s > to_seconds(latency_of(server)) + server.path_s();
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
  // Half of the pool is not given up lightly, nor a pod, which sets its bad GPUs aside itself.
  const bool needed = server.tier != nullptr &&
                      (server.is_pod() || server.slots() * 2 >= pool.slots(server.model_version()));
  return -std::log(std::clamp(chance, 0.03, 0.999)) * (needed ? kNeededWeight : 1) /
         kOddsOfAVerdict;
}

Culprit culprit_of_lateness(const ServerLink& server, const Job& job) {
  if (job.lost) return Culprit::kPath;
  if (!has_fair_budget(server, job)) return Culprit::kRobot;
  return job.held_up ? Culprit::kPath : Culprit::kModel;
}

void blame(Instant now, ServerLink& server, bool wrong, double weight, Culprit culprit) {
  if (weight > 0) {
    if (server.breaker.failures() == 0) server.failed_by = {};
    ++server.failed_by[static_cast<std::size_t>(culprit)];
  }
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

std::uint64_t failures_by(Culprit culprit, const ServerLink& server) {
  return server.breaker.failures() == 0 ? 0 : server.failed_by[static_cast<std::size_t>(culprit)];
}

// Calls that had no fair budget may put a breaker out, but show nothing of the server.
bool is_failing(const ServerLink& server) {
  return (server.breaker.out() && failures_by(Culprit::kRobot, server) == 0) ||
         failures_by(Culprit::kPath, server) + failures_by(Culprit::kModel, server) >=
             kFailuresShown;
}

}  // namespace

bool drives_nobody(const ServerLink& server) {
  return server.stuck() || is_failing(server) || latency_of(server) > kSlowCall;
}

ServerHealth health_of(Instant now, const ServerLink& server) {
  if (!server.serving(now)) return ServerHealth::kCold;
  const bool failing = is_failing(server);
  const Lately& lately = server.lately;
  if (failing ? failures_by(Culprit::kPath, server) > failures_by(Culprit::kModel, server)
              : server.erratic && 2 * lately.losses.get() > lately.misses.get())
    return ServerHealth::kUnreached;
  if (server.erratic || (failing && server.breaker.was_wrong())) return ServerHealth::kWrong;
  return drives_nobody(server) ? ServerHealth::kSlow : ServerHealth::kWell;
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
    blame(now, server, wrong, counts ? weight_of(server, pool_, chance) : 0,
          wrong ? Culprit::kModel : culprit_of_lateness(server, job));
  } else if (speaks || breaker.doubted()) {
    const bool could_mend = breaker.was_wrong() ? breaker.out() : has_been_of_use(server);
    const bool in_spell =
        breaker.failures() >= kFailuresOfASpell || (slow_spell_ && server.record.given_up());
    if (could_mend && in_spell) {
      recovered_ = now;
      pool_.retries.on_spell_ended();
    }
    breaker.add_success(now);
    server.last_timely = std::max(server.last_timely, job.sent);
  }
  pool_.time_call(now, server, job, outcome, answerable);
}

void Health::judge_overdue(Instant now, ServerLink& server, const Job& job, bool answerable) {
  if (job.request != job.call || job.sent < server.narrowed()) return;
  // No frame makes a request go missing, and no tail.
  const double chance = job.lost ? 0 : chance_of_late(server, job);
  if (job.lost || answerable)
    blame(now, server, job.lost, weight_of(server, pool_, chance),
          culprit_of_lateness(server, job));
  pool_.place(now, server);
}

// If either has changed since, the fault may have been a spell that all servers had.
void Health::press_charge(Instant now, LinkId link, Instant at, const ServerLink& witness) {
  ServerLink* server = pool_.find(link);
  if (server == nullptr || server->breaker.last_good() >= at || witness.breaker.last_wrong() >= at)
    return;
  blame(now, *server, true, weight_of(*server, pool_, chance_of_wrong(*server)), Culprit::kModel);
  pool_.place(now, *server);
}

void Health::sweep(Instant now) {
  cut_off_ = broken_ = pool_.slots({}) > 0;
  int lead = 0, slow = 0, all = 0;
  for (ServerLink& server : pool_.servers()) {
    const bool bad = server.breaker.doubted() || server.breaker.out();
    server.bad_since = bad ? std::min(server.bad_since, now) : kNever;
    ++all;
    slow += health_of(now, server) == ServerHealth::kSlow ? 1 : 0;
    if (!server.serving(now)) continue;
    broken_ &= seems_broken(now, server);
    // A path that is merely full passes some, and would be as full at another relay.
    cut_off_ &= is_failing(server) && server.deaf_for() > kQueuesDrainIn;
    if (has_been_of_use(server)) lead += server.record.given_up() ? 1 : -1;
  }
  slow_spell_ = lead > 0;
  if (slow > 0 && 2 * slow >= all) half_were_slow_ = now;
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
