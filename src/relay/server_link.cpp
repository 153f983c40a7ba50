#include "relay/server_link.h"

#include <algorithm>
#include <utility>

namespace leash::relay {
namespace {

constexpr std::uint32_t kMaxSlots = 4096;
// Each is two missed offers and some slack.
constexpr Duration kLenderSilence = 260ms;
constexpr Duration kBystanderSilence = 1s;
// A request that the server has still not seen after this long was lost.
constexpr Duration kRequestTravel = 80ms;
constexpr Duration kHungAfter = 800ms;

ServerHealth health_of(Instant now, const ServerLink& server) {
  if (!server.serving(now)) return ServerHealth::kCold;
  if (!server.benched) return ServerHealth::kWell;
  return server.reputation.last() == Reputation::Verdict::kWrong ? ServerHealth::kWrong
                                                                 : ServerHealth::kSlow;
}

}  // namespace

ServerLink::ServerLink(Instant now, wire::Channel link, std::string server_name)
    : channel(std::move(link)), name(std::move(server_name)), heard_(now) {}

bool ServerLink::on_offer(Instant now, const wire::Offer& offer) {
  if (offer.sequence() <= offer_sequence_) return false;
  offer_sequence_ = offer.sequence();
  heard_ = now;
  if (offer.model_version() != model_version_) {
    model_version_ = offer.model_version().substr(0, wire::kMaxNameBytes);
    reputation = {};
  }
  serving_ = offer.serving();
  std::erase_if(jobs_, [&](const Job& job) {
    return now - job.sent > kHungAfter && std::ranges::count(offer.running(), job.request) == 0;
  });
  hung_ = static_cast<int>(
      std::ranges::count_if(jobs_, [&](const Job& job) { return now - job.sent > kHungAfter; }));
  const auto on_the_way = std::ranges::count_if(jobs_, [&](const Job& job) {
    return job.request > offer.last_request() && now - job.sent < kRequestTravel;
  });
  const int was_free = free_;
  const int was_lent = std::exchange(lent_, static_cast<int>(std::min(offer.lent(), kMaxSlots)));
  const auto offered = std::min<std::int64_t>(offer.free(), lent_);
  free_ = static_cast<int>(std::max<std::int64_t>(0, offered - on_the_way));
  if (lent_ == was_lent) borrowed_ += std::max(0, was_free - free_);
  spare_ = on_the_way > offered ? 0 : static_cast<int>(std::min(offer.spare(), kMaxSlots));
  if (jobs_.size() >= kMaxSlots) free_ = spare_ = 0;
  return true;
}

std::uint64_t ServerLink::start(Instant now, LinkId robot, wire::Envelope& message) {
  --(free_ > 0 ? free_ : spare_);
  jobs_.push_back({.request = ++requests_,
                   .robot = robot,
                   .sent = now,
                   .useless = now + Duration(message.request().budget_us())});
  message.mutable_request()->set_id(requests_);
  channel.send(message);
  return requests_;
}

void ServerLink::recall(std::uint64_t request) {
  const auto job = std::ranges::find(jobs_, request, &Job::request);
  if (job == jobs_.end() || std::exchange(job->recalled, true)) return;
  wire::Envelope message;
  message.mutable_cancel()->set_request(request);
  channel.send(message);
}

std::optional<Job> ServerLink::finish(std::uint64_t request) {
  const auto found = std::ranges::find(jobs_, request, &Job::request);
  if (found == jobs_.end()) return std::nullopt;
  const Job job = *found;
  jobs_.erase(found);
  return job;
}

bool ServerLink::serving(Instant now) const {
  return serving_ && now - heard_ <= (lent_ > 0 ? kLenderSilence : kBystanderSilence) + 2 * respite;
}

ServerView ServerLink::view(Instant now) const {
  return {.name = name,
          .model_version = model_version_,
          .health = health_of(now, *this),
          .lent = lent(now),
          .busy = lent(now) - free(now),
          .latency = reputation.latency()};
}

}  // namespace leash::relay
