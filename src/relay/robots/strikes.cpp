#include "relay/robots/strikes.h"

#include <algorithm>

#include "base/time.h"
#include "relay/servers/pool.h"
#include "wire/stamp.h"

namespace leash::relay {
namespace {

// In times the usual answer. A call that runs long makes a suspect already, or the robot's next
// frames would each take a GPU before the first was known to hang.
constexpr double kLongCall = 1.5;
constexpr double kLongCallInPod = 2;
// Each robot of a batch needs a call of its own, so those of a large one first wait for it longer.
constexpr int kRowsWorthACall = 2;
constexpr int kHangs = 5;
constexpr Duration kLeastHang = 1s;
// A robot loses nothing by waiting for such an answer to a new task, before it makes a second call.
constexpr Duration kQuickAnswer = 120ms;
constexpr Duration kStillRunsFor = 500ms;  // By a server that has since been silent.
constexpr Duration kStrikesLast = 10s;
// A ticket lacks a strike's age. It carries one for so long, and the next relay keeps it as long.
constexpr Duration kStrikesTravel = kStrikesLast / 2;
// For a server to be a test at. Any other robot at work gets an answer within that time.
constexpr Duration kWait = 500ms;
constexpr Duration kWaitForEachStrike = 150ms;  // The innocent thus go first.
constexpr int kMostStrikes = 3;
constexpr Duration kPodIsAtWorkFor = 1s;
constexpr Duration kFirstBar = 2min;  // A large model takes about so long to load.
constexpr int kFirstBarInHangs = 10;  // If the call ends after all, and that is less.
constexpr Duration kHangsGoOnFor = 1min;
constexpr Duration kLeastOutage = 1s;  // The pool's count of GPUs may be that old.
constexpr int kMostBars = 4;           // Each lasts four times as long as the last.

// The server's last offer listed the job, or left too soon to do so.
bool may_run(Instant now, const ServerLink& server, const Job& job) {
  return server.heard() > now - kStillRunsFor &&
         (job.ran > 0s || server.heard() <= job.sent + from_seconds(server.path_s()));
}

Duration bar_of(int bars, Duration first = kFirstBar) {
  return first * (1 << 2 * (std::max(1, bars) - 1));
}

}  // namespace

void Strikes::review(Instant now, Pool& pool) {
  if (bars_ > 0 && now - bar_of(kMostBars) > barred_until_) bars_ = 0;
  if (bars_ == 0 && now > strikes_end_) strikes_ = 0;
  Instant runs_long = kNever;
  tests_from_ = now;
  for (auto call = calls_.begin(); call != calls_.end();) {
    if (now < call->long_at) {
      ++call;
      continue;
    }
    ServerLink* server = pool.find(call->server);
    const std::span jobs = server != nullptr ? server->jobs() : std::span<const Job>();
    const auto job = std::ranges::find(jobs, call->request, &Job::request);
    const bool runs = job != jobs.end() && may_run(now, *server, *job);
    if (runs) {
      runs_long = std::min(runs_long, call->long_at);
      tests_from_ = std::max(tests_from_, call->tests_from);
    }
    if (runs && job->ran > std::max(kLeastHang, kHangs * call->usual))
      strike(now, *server, *call, pool, /*has_hung=*/true);
    call = runs || (job != jobs.end() && now < job->useless) ? call + 1 : calls_.erase(call);
  }
  suspect_since_ = strikes_ > 0 ? std::min(runs_long, struck_) : runs_long;
  if (!is_suspect()) held_since_ = kNever;
  is_only_robot_ = pool.robots_at_work < 2;
  // Each bar waits out a larger multiple of the outage, or a stream of bad tasks would keep a GPU
  // down all the time.
  if (is_barred_ && runs_long == kNever && now > struck_ + kLeastOutage &&
      pool.gpus_at_work() >= gpus_before_)
    doubt_ends_ = std::min(doubt_ends_, struck_ + bar_of(bars_, now - struck_));
  if (is_in_doubt_) barred_until_ = std::min(barred_until_, doubt_ends_);
  is_barred_ = now < barred_until_;
  if (is_barred_ || std::ranges::any_of(calls_, &Call::of_suspect)) return;
  gpus_before_ = pool.gpus_at_work();
  doubt_ends_ = kNever;
  is_in_doubt_ &= strikes_ > 0;
}

void Strikes::strike(Instant now, ServerLink& server, Call& call, Pool& pool, bool has_hung) {
  if (std::exchange(call.has_struck, true)) return;
  Outages& outages = has_hung ? pool.hangs : pool.crashes;
  if (!call.of_suspect) outages.add(now, server.struck);
  const bool may_bar = !has_hung || now - kHangsGoOnFor > cleared_;
  // In a fleet's many calls, a model's heavy tail strikes some sound task twice in a row.
  const int bars_at = has_hung && !call.is_new_task ? kMostStrikes : 2;
  // A pod keeps suspects apart itself.
  const bool was_alone = server.gpus() > 0 || server.suspect_called == call.sent;
  strikes_ = std::min(strikes_ + 1, kMostStrikes);
  if (may_bar && strikes_ >= bars_at && call.is_test && was_alone && now >= barred_until_ &&
      !outages.are_common(now, pool.slots({}))) {
    // Models that are killed one after another strike some sound task twice in a row, too.
    is_in_doubt_ = !has_hung && !call.is_new_task && !is_in_doubt_;
    if (!is_in_doubt_) bars_ = std::min(bars_ + 1, kMostBars);
    barred_until_ = now + bar_of(bars_);
    doubt_ends_ = kNever;
    is_barred_ = true;
  }
  struck_ = suspect_since_ = now;
  strikes_end_ = std::max(now, barred_until_) + kStrikesLast;
  struck_by_ = std::max(struck_by_, call.sent);
  held_since_ = kNever;
}

bool Strikes::has_waited(Instant now, const ServerLink& server) const {
  if (strikes_ == 0 && is_only_robot_ && !server.shared()) return true;
  return now - kWait - kWaitForEachStrike * strikes_ >= held_since_;
}

// Only a pod knows which of its GPUs have answered, and it refuses a test that none can take.
bool Strikes::could_test(Instant now, const ServerLink& server) const {
  const Instant answered = server.last_timely;
  if (server.gpus() > 0)
    return !has_waited(now, server) || answered > std::max(suspect_since_, now - kPodIsAtWorkFor);
  return answered > suspect_since_ && std::ranges::none_of(server.jobs(), &Job::of_suspect);
}

bool Strikes::may_call(Instant now, const ServerLink& server, Pool& pool) {
  review(now, pool);
  if (is_barred_) return false;
  if (!is_suspect()) return calls_.empty() || now >= calls_.back().holds_until;
  const auto is_awaited = [](const Call& call) { return call.of_suspect && !call.has_struck; };
  if (now < tests_from_ || std::ranges::any_of(calls_, is_awaited)) return false;
  held_since_ = std::min(held_since_, now);
  return could_test(now, server) || has_waited(now, server);
}

void Strikes::on_call(Instant now, ServerLink& server, Job& job, wire::Request& request,
                      bool is_new_task) {
  const bool is_test = is_suspect() && could_test(now, server);
  job.of_suspect = is_suspect();
  if (is_suspect()) {
    server.suspect_called = now;
    request.set_suspect_us(
        is_test ? wire::to_wire(std::clamp<Duration>(now - suspect_since_, 1us, kStrikesLast)) : 0);
  }
  const Duration usual =
      server.tier != nullptr ? from_seconds(server.tier->answer_s(job.rows)) : job.useless - now;
  const double times = server.is_pod() ? kLongCallInPod : kLongCall;
  const Instant long_at = now + from_seconds(times * to_seconds(usual));
  calls_.push_back({.server = server.channel.link(),
                    .request = server.next_request(),
                    .sent = now,
                    .usual = usual,
                    .long_at = long_at,
                    .holds_until = is_new_task && usual < kQuickAnswer ? long_at : now,
                    .tests_from = now + std::min(kLeastHang, usual * job.rows / kRowsWorthACall),
                    .is_new_task = is_new_task,
                    .of_suspect = is_suspect(),
                    .is_test = is_test});
}

void Strikes::on_answer(Instant now, ServerLink& server, const Job& job, const wire::Answer& answer,
                        Pool& pool) {
  const auto call = std::ranges::find_if(calls_, [&](const Call& one) {
    return one.server == server.channel.link() && one.request == job.request;
  });
  if (call == calls_.end()) {
    // Most hangs end thus, after the robot's next frame has been answered.
    if (job.ran <= kLeastHang) return;
    cleared_ = now;
    return pool.hangs.add(now, server.struck);
  }
  if (answer.model_lost()) strike(now, server, *call, pool, /*has_hung=*/false);
  if (call->is_test && call->has_struck && !answer.model_lost()) {
    const Duration hung = std::min(now - call->sent, kFirstBar);
    barred_until_ = std::min(barred_until_, now + bar_of(bars_, kFirstBarInHangs * hung));
  }
  // A frame from before the bad ones may still be answered.
  if (answer.outcome() != wire::Answer::ANSWERED || job.sent < struck_by_)
    return void(calls_.erase(call));
  if (std::exchange(strikes_, 0) > 0) cleared_ = now;
  std::erase_if(calls_, [&](const Call& one) { return one.sent <= job.sent; });
}

void Strikes::on_new_task() {
  cleared_ = Instant::min();
  is_in_doubt_ = is_barred_;
  if (is_barred_) bars_ = std::max(bars_, 1);  // One in doubt was not counted.
  if (bars_ == 1) barred_until_ = std::min(barred_until_, struck_);
}

void Strikes::describe(Instant now, wire::Ticket& ticket) const {
  // Any other bar has two strikes or more.
  const int strikes = is_in_doubt_ ? 1 : strikes_;
  ticket.set_strikes(bars_ > 0 || now + kStrikesTravel < strikes_end_ ? strikes : 0);
  ticket.set_bars(bars_);
  ticket.set_barred_ms((std::max(now, barred_until_) - now) / 1ms);
}

void Strikes::take_over(Instant now, const wire::Ticket& ticket) {
  if (ticket.strikes() == 0 && ticket.bars() == 0) return;
  strikes_ = static_cast<int>(std::min<std::uint32_t>(ticket.strikes(), kMostStrikes));
  bars_ = std::max(bars_, static_cast<int>(std::min<std::uint32_t>(ticket.bars(), kMostBars)));
  barred_until_ =
      std::max(barred_until_, now + std::min<Duration>(ticket.barred_ms() * 1ms, bar_of(bars_)));
  struck_ = struck_by_ = now;
  strikes_end_ = std::max(strikes_end_, std::max(now, barred_until_) + kStrikesTravel);
  is_barred_ = now < barred_until_;
  is_in_doubt_ = is_barred_ && strikes_ == 1;
}

}  // namespace leash::relay
