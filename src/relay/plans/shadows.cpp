#include "relay/plans/shadows.h"

#include <algorithm>
#include <cmath>

#include "base/line_up.h"
#include "relay/plans/delivery.h"
#include "relay/plans/translate.h"
#include "wire/stamp.h"

namespace leash::relay {
namespace {

// For each shadow. Minutes of this tell two models apart, and cost a site's line little.
constexpr Duration kBetweenCopies = 100ms;
constexpr Duration kPairGivenUpAfter = 3s;
constexpr Duration kShadowSilence = 2s;
constexpr Duration kComparisonKeptFor = 24h;
constexpr std::size_t kMostComparisons = 64;
// Later steps seldom drive, since a newer plan has come by then.
constexpr Duration kComparedFor = 1s;
constexpr double kClearTurnRadS = 0.1;

void compare(const wire::Plan& shadow, const wire::Plan& live, ShadowView& sums) {
  const Duration step(shadow.step_us()), live_step(live.step_us());
  const Duration over = std::min(
      {kComparedFor, step * shadow.linear_um_s_size(), live_step * live.linear_um_s_size()});
  double shadow_turn = 0, live_turn = 0;
  line_up(step, live_step, over, [&](int its, int lives, Duration overlap) {
    const double part = 1e-6 * overlap / over;
    sums.counts[ShadowView::kSpeedsApart] +=
        std::abs(part * shadow.linear_um_s(its) - part * live.linear_um_s(lives));
    sums.counts[ShadowView::kTurnsApart] +=
        std::abs(part * shadow.angular_urad_s(its) - part * live.angular_urad_s(lives));
    shadow_turn += part * shadow.angular_urad_s(its);
    live_turn += part * live.angular_urad_s(lives);
  });
  ++sums.counts[ShadowView::kCompared];
  if (std::abs(live_turn) < kClearTurnRadS) return;
  ++sums.counts[ShadowView::kTurns];
  if (shadow_turn * std::copysign(1.0, live_turn) <= -kClearTurnRadS) {
    ++sums.counts[ShadowView::kOpposed];
  }
}

}  // namespace

void Shadows::on_offer(const ServerLink& shadow, std::uint32_t slots) {
  shadows_[shadow.channel.link()].slots = slots;
}

ServerLink* Shadows::on_request(const ServerLink& live, const Job& job,
                                const wire::Request& request) {
  // The one that has waited longest, so that few frames reach every shadow.
  const auto due = [&](const auto& entry) {
    const auto is_running = [&](const Pair& pair) {
      return pair.shadow.server == entry.first && !pair.shadow.answer;
    };
    return std::ranges::count_if(pairs_, is_running) < entry.second.slots
               ? entry.second.copied + kBetweenCopies
               : kNever;
  };
  const auto next = std::ranges::min_element(shadows_, {}, due);
  if (next == shadows_.end() || due(*next) > job.sent || job.probe) return nullptr;
  auto& [link, shadow] = *next;
  ServerLink* server = pool_.find(link);
  const RobotLink* robot = fleet_.find(job.robot);
  if (server == nullptr || robot == nullptr) return nullptr;

  wire::Envelope message;
  wire::Request& copy = *message.mutable_request();
  copy.set_id(++shadow.requests);
  copy.set_shadow(true);
  copy.set_robot(request.robot());
  *copy.mutable_frame() = request.frame();
  copy.set_budget_us(wire::to_wire(kPairGivenUpAfter));
  copy.set_model_version(server->model_version());
  copy.set_observation(request.observation());
  copy.set_goal(request.goal());
  server->courier.send(job.sent, server->channel, message, job.useless);
  shadow.copied = job.sent;
  pairs_.push_back({.live = {live.channel.link(), request.id()},
                    .shadow = {link, copy.id()},
                    .versions = {server->model_version(), live.model_version()},
                    .robot = robot->profile(),
                    .job = job});
  return server;
}

void Shadows::on_answer(Instant now, const ServerLink& from, const wire::Answer& answer) {
  for (Pair& pair : pairs_) {
    Side& side = from.is_shadow() ? pair.shadow : pair.live;
    if (side.server != from.channel.link() || side.request != answer.request() || side.answer)
      continue;
    side.answer = answer;
    if (from.is_shadow()) pair.took = now - pair.job.sent;
  }
}

void Shadows::sweep(Instant now) {
  std::erase_if(pairs_, [&](const Pair& pair) {
    const bool over =
        (pair.live.answer && pair.shadow.answer) || now - pair.job.sent > kPairGivenUpAfter;
    if (over) settle(pair);
    return over;
  });
  std::erase_if(shadows_, [&](const auto& entry) {
    const ServerLink* server = pool_.find(entry.first);
    return server == nullptr || now - server->heard() > kShadowSilence;
  });
  std::erase_if(counts_, [&](auto& entry) { return now - entry.second.last > kComparisonKeptFor; });
  while (counts_.size() > kMostComparisons) {
    counts_.erase(std::ranges::min_element(counts_, {}, [](auto& one) { return one.second.last; }));
  }
}

void Shadows::settle(const Pair& pair) {
  const auto outcome = pair.shadow.answer ? pair.shadow.answer->outcome() : wire::Answer::CANCELLED;
  if (outcome == wire::Answer::REFUSED) return;  // Another relay had the slot.
  ShadowView& sums = counts_[pair.versions];
  sums.last = pair.job.sent;
  ++sums.counts[ShadowView::kCalls];
  if (outcome == wire::Answer::CANCELLED) return void(++sums.counts[ShadowView::kLate]);
  const auto plan_of = [&](const Side& side, const std::string& version) {
    wire::Plan plan;
    const bool good = side.answer && side.answer->outcome() == wire::Answer::ANSWERED &&
                      side.answer->output().version().name() == version &&
                      translate(side.answer->output(), pair.robot, plan);
    return good ? std::optional(std::move(plan)) : std::nullopt;
  };
  const std::optional<wire::Plan> shadow = plan_of(pair.shadow, pair.versions.first);
  if (!shadow) return void(++sums.counts[ShadowView::kUnusable]);
  const RobotLink* robot = fleet_.find(pair.job.robot);
  if (const Instant came = pair.job.sent + pair.took; came > pair.job.useless) {
    ++sums.counts[ShadowView::kLate];
  } else if (robot != nullptr && is_spent(came, *robot, pair.job, length_s(*shadow))) {
    return void(++sums.counts[ShadowView::kUnusable]);
  }
  if (const auto live = plan_of(pair.live, pair.versions.second)) compare(*shadow, *live, sums);
}

void Shadows::describe(View& view) const {
  view.shadows = counts_;
  for (const auto& [link, shadow] : shadows_) {
    if (const ServerLink* server = pool_.find(link)) {
      view.shadow_servers.push_back({server->name, server->model_version(), shadow.slots > 0});
    }
  }
}

}  // namespace leash::relay
