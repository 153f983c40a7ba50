// The peer's code on a robot, between Leash's own robot and the socket. It picks the frames to
// send, and the balancer to send them to.
#pragma once

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <numbers>
#include <tuple>
#include <utility>
#include <vector>

#include "../inner_relay.h"
#include "base/time.h"
#include "endpoint.h"
#include "lab/records/writer.h"

namespace leash::peers {

// The nearest balancer, then one of each other place, then the second of each, and so on.
inline std::vector<lab::NodeIndex> balancers_of(const Setup& setup) {
  const lab::Scenario& scenario = setup.scenario;
  std::vector<std::tuple<lab::NodeIndex, Duration, std::uint64_t, lab::NodeIndex>> ranked;
  for (lab::NodeIndex node = scenario.relays.nodes.first; node < scenario.relays.nodes.end;
       ++node) {
    const std::optional<Duration> delay = setup.delay_to(node);
    if (!delay) continue;
    const lab::NodeRange group = scenario.places.empty()
                                     ? scenario.relays.nodes
                                     : scenario.places[scenario.nodes[node].place].relays;
    const lab::NodeIndex turn = node - group.first + (setup.settings.spread ? setup.node : 0);
    const std::uint64_t luck = stable_hash(scenario.nodes[node].name, setup.node);
    ranked.emplace_back(turn % group.size(), *delay, luck, node);
  }
  std::ranges::sort(ranked);
  std::vector<lab::NodeIndex> nodes;
  nodes.reserve(ranked.size());
  for (const auto& one : ranked) nodes.push_back(std::get<3>(one));
  return nodes;
}

class Client final : public Endpoint {
 public:
  Client(const Setup& setup, records::Writer& records)
      : Endpoint(setup, std::size_t{1024} * setup.settings.window_kb,
                 setup.settings.failover_ms * 1ms),
        settings_(setup.settings),
        group_(setup.scenario.robot_group(setup.node)),
        records_(records),
        relay_(
            setup.scenario.identity(setup.node).name,
            setup.scenario.nodes[balancers_of(setup).at(0)].name, [this] { has_mail_ = true; },
            [this](wire::Frame& frame) { on_frame(frame); }) {
    for (const lab::NodeIndex node : balancers_of(setup)) {
      if (backends().size() < kBalancers) add_backend(node);
    }
    relay_.want_frames_from(in_turn_from(clock().read(0s)));
  }

  wire::Network& network() { return relay_; }
  void drive(wire::Node& robot) { relay_.drive(*(robot_ = &robot)); }

 private:
  static constexpr std::size_t kBalancers = 3;
  static constexpr Duration kMovingFor = 1s;  // After the capture of its last plan's frame.
  static constexpr double kLongestStride = 6;

  [[nodiscard]] Duration frames(double count) const {
    return from_seconds(count / group_.camera_fps);
  }

  void work(Instant now) override {
    now_ = now;
    if (robot_->next_timer() <= now) robot_->on_timer(now);
    if (has_mail_) relay_.exchange(now);
    has_mail_ = false;
  }
  [[nodiscard]] Instant next_work() const override {
    return has_mail_ ? Instant::min() : robot_->next_timer();
  }

  // If all seem down, the fault is probably the robot's radio, and the frame would be lost.
  [[nodiscard]] const Backend* choose() const {
    const Backend* shunned = nullptr;
    for (const Backend& backend : backends()) {
      if (!backend.well || backend.leaving) continue;
      const auto until = shunned_until_.find(backend.node);
      if (until == shunned_until_.end() || until->second <= now_) return &backend;
      if (shunned == nullptr) shunned = &backend;
    }
    return shunned;
  }

  void on_frame(wire::Frame& frame) {
    const Instant captured = wire::to_instant(frame.captured_us());
    failures_ += std::erase_if(asked_, [&](const auto& request) {
      return request.second.captured + group_.limits.accept_within <= now_;
    });
    if (settings_.backoff_s > 0 && std::cmp_greater_equal(failures_, settings_.patience)) {
      failures_ = 0;
      asked_.clear();
      const Duration rest = from_seconds(settings_.backoff_s * random_.uniform(0.5, 1.5));
      return relay_.want_frames_from(in_turn_from(captured + rest));
    }
    const Backend* backend = choose();
    if (backend == nullptr || std::ssize(asked_) >= settings_.in_flight ||
        std::cmp_greater_equal(connection(backend->link)->unfinished(now_), settings_.uploads)) {
      return relay_.want_frames_from(in_turn_from(captured));
    }
    const Instant stale_at = captured + settings_.stale_ms * 1ms;
    asked_[++requests_] = {captured, backend->node};
    send(now_, backend->link,
         {{requests_, clock().reaches(stale_at), is_moving()},
          relay_.request_of(frame).SerializeAsString()},
         stale_at);
    owed_frames_ += stride();
    const double whole = std::floor(owed_frames_);
    owed_frames_ -= whole;
    relay_.want_frames_from(in_turn_from(captured + frames(whole - 0.5)));
  }

  // With a margin, the most frames after which the next plan should still come in time.
  [[nodiscard]] double stride() const {
    if (settings_.margin_ms == 0) return settings_.stride;
    const Duration spare = group_.limits.expire_after - latency_ - settings_.margin_ms * 1ms;
    return std::max(settings_.stride,
                    std::min(std::floor(to_seconds(spare) * group_.camera_fps), kLongestStride));
  }

  // The first moment from `time` on that is in the robot's turn. Turns are spread evenly.
  [[nodiscard]] Instant in_turn_from(Instant time) const {
    const double cycles =
        to_seconds(clock().reaches(time)) / settings_.cycle_s + setup_.node * std::numbers::phi;
    const double phase = cycles - std::floor(cycles);
    return phase < settings_.turn_share ? time
                                        : time + from_seconds((1 - phase) * settings_.cycle_s);
  }

  [[nodiscard]] bool is_moving() const { return planned_from_ > now_ - kMovingFor; }

  void on_call(Instant now, LinkId /*link*/, Call call) override {
    now_ = now;
    const auto request = asked_.extract(call.header.id);
    const auto plan = relay_.steer(call.body, clock().reaches(now));
    if (plan) records_.write(setup_.scenario.nodes[setup_.node].name, *plan);
    if (!request) return;
    if (call.header.lacks_batcher) {
      shunned_until_[request.mapped().balancer] = now + from_seconds(settings_.shun_s);
    }
    failures_ = plan ? 0 : failures_ + 1;
    if (plan) {
      planned_from_ = std::max(planned_from_, request.mapped().captured);
      latency_ += (now - request.mapped().captured - latency_) / 8;
    } else if (settings_.resend && is_moving() && call.header.id == requests_) {
      relay_.want_frames_from(in_turn_from(request.mapped().captured));
    }
  }

  void on_backend_down(Instant now, const Backend& backend) override {
    const auto stranded = [&](const auto& request) {
      return request.second.balancer == backend.node;
    };
    if (std::erase_if(asked_, stranded) == 0) return;
    relay_.want_frames_from(in_turn_from(now - group_.limits.accept_within));
  }

  struct Asked {
    Instant captured;
    lab::NodeIndex balancer;
  };

  const Settings& settings_;
  const lab::RobotGroup& group_;
  records::Writer& records_;
  bool has_mail_ = false;
  InnerRelay relay_;
  wire::Node* robot_ = nullptr;
  Instant now_;
  std::map<std::uint64_t, Asked> asked_;
  std::map<lab::NodeIndex, Instant> shunned_until_;
  std::uint64_t requests_ = 0;
  std::size_t failures_ = 0;  // Requests in a row that were refused, or not answered in time.
  Random random_{stable_hash("backoff", setup_.scenario.nodes[setup_.node].seed)};
  double owed_frames_ = 0;  // What a stride has beyond whole frames adds up here.
  Instant planned_from_ = Instant::min();
  Duration latency_ = 250ms;  // From a capture until its reply.
};

}  // namespace leash::peers
