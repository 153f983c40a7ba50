// HAProxy's part, in each relay's place: it passes each request to one of the batchers that it can
// reach, and to another if that one refuses it or goes down.
#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <tuple>
#include <utility>

#include "endpoint.h"

namespace leash::peers {

class Balancer final : public Endpoint {
 public:
  explicit Balancer(const Setup& setup)
      : Endpoint(setup, kWiredWindowBytes, setup.settings.down_ms * 1ms) {
    const lab::Scenario& scenario = setup.scenario;
    Duration nearest = Duration::max();
    for (const lab::ServerGroup& group : scenario.servers) {
      for (lab::NodeIndex node = group.nodes.first; node < group.nodes.end; ++node) {
        if (!scenario.has_process(node) || !setup.delay_to(node)) continue;
        add_backend(node);
        nearest = std::min(nearest, *setup.delay_to(node));
      }
    }
    for (const Backend& backend : backends()) {
      const double share = setup.delay_to(backend.node) == nearest ? 1 : setup.settings.far_weight;
      loads_[backend.node].weight = share * scenario.pod_of(backend.node).size();
    }
  }

  [[nodiscard]] std::uint32_t requests_under_way() const { return passed_.size(); }

 private:
  static constexpr Duration kServerTimeout = 500ms;

  struct Load {
    double weight = 0;
    int open = 0;
    double credit = 0;  // For a smooth weighted round robin.
  };
  struct Passed {
    LinkId caller;
    std::uint64_t callers_id;
    Call call;
    Instant ends;
    int tries = 0;
    lab::NodeIndex server = 0;
  };

  void on_call(Instant now, LinkId link, Call call) override {
    if (std::ranges::count(backends(), link, &Backend::link) == 0) {
      const std::uint64_t callers_id = std::exchange(call.header.id, ++requests_);
      return pass_on(now, {link, callers_id, std::move(call), now + kServerTimeout});
    }
    if (!passed_.contains(call.header.id)) return;
    Passed request = withdraw(call.header.id);
    if (call.body.empty()) return pass_on(now, std::move(request));
    answer(now, request, std::move(call.body));
  }

  void answer(Instant now, const Passed& request, std::string body) {
    const bool lacks_batcher = !std::ranges::all_of(backends(), &Backend::well);
    reply(now, request.caller,
          {{.id = request.callers_id, .lacks_batcher = lacks_batcher}, std::move(body)});
  }

  void pass_on(Instant now, Passed request) {
    const Instant stale_at = clock().read(request.call.header.stale_at);
    const bool may_try = request.tries <= setup_.settings.retries && now < stale_at;
    const Backend* backend = may_try ? choose(request) : nullptr;
    if (backend == nullptr) return answer(now, request, "");
    ++request.tries;
    ++loads_[request.server = backend->node].open;
    send(now, backend->link, request.call, stale_at);
    const std::uint64_t id = request.call.header.id;
    passed_.emplace(id, std::move(request));
  }

  const Backend* choose(const Passed& request) {
    const bool counts = setup_.settings.balance == "leastconn";
    const auto rank = [&](const Backend& backend) {
      const Load& load = loads_[backend.node];
      return std::tuple(counts ? (load.open + 1) / load.weight : 0, -load.credit);
    };
    const Backend* best = nullptr;
    double weights = 0;
    for (const Backend& backend : backends()) {
      if (!backend.well || backend.leaving) continue;
      if (request.tries > 0 && backend.node == request.server) continue;
      Load& load = loads_[backend.node];
      load.credit += load.weight;
      weights += load.weight;
      if (best == nullptr || rank(backend) < rank(*best)) best = &backend;
    }
    if (best != nullptr) loads_[best->node].credit -= weights;
    return best;
  }

  Passed withdraw(std::uint64_t id) {
    Passed request = std::move(passed_.extract(id).mapped());
    --loads_[request.server].open;
    return request;
  }

  void on_backend_down(Instant now, const Backend& backend) override {
    std::vector<std::uint64_t> stranded;
    for (const auto& [id, request] : passed_) {
      if (request.server == backend.node) stranded.push_back(id);
    }
    for (const std::uint64_t id : stranded) pass_on(now, withdraw(id));
  }

  void work(Instant now) override {
    while (next_work() <= now) withdraw(passed_.begin()->first);
  }
  [[nodiscard]] Instant next_work() const override {
    return passed_.empty() ? kNever : passed_.begin()->second.ends;
  }
  [[nodiscard]] bool owes_replies() const override { return !passed_.empty(); }

  std::map<lab::NodeIndex, Load> loads_;
  std::map<std::uint64_t, Passed> passed_;
  std::uint64_t requests_ = 0;
};

}  // namespace leash::peers
