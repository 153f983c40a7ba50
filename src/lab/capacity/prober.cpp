#include "lab/capacity/prober.h"

#include <algorithm>
#include <boost/asio/packaged_task.hpp>
#include <boost/asio/post.hpp>
#include <future>

#include "base/time.h"
#include "base/try.h"
#include "lab/audit/audit.h"
#include "lab/capacity/variant.h"
#include "lab/sim/simulate.h"

namespace leash::capacity {
namespace {

constexpr Duration kSteadyWarmup = 10s;
constexpr Duration kSteadyDistance = 120s;
constexpr Duration kSteadyShare = 30s;
// A handful of robots must run for longer to end enough trips.
constexpr double kLeastRobotSeconds = 1000;

}  // namespace

bool is_steady(const lab::Scenario& fleet) {
  const auto dwells = [](const lab::RobotGroup& group) { return group.dwell_s.high > 0; };
  const auto starts_late = [](const lab::Node& node) { return node.start_at > 0s; };
  return fleet.timeline.empty() && fleet.ambushes.empty() &&
         std::ranges::none_of(fleet.robots, dwells) &&
         std::ranges::none_of(fleet.nodes, starts_late);
}

Result<std::vector<Outcome>> Prober::measure(Duration expiry,
                                             const std::vector<std::int64_t>& pools,
                                             Purpose purpose) {
  std::vector<std::future<Result<Outcome>>> probes;
  probes.reserve(pools.size());
  for (const std::int64_t servers : pools) {
    probes.push_back(boost::asio::post(cores_, std::packaged_task<Result<Outcome>()>([=, this] {
                                         return probe(expiry, servers, purpose);
                                       })));
  }
  std::vector<Outcome> outcomes;
  outcomes.reserve(pools.size());
  for (auto& future : probes) outcomes.push_back(TRY(future.get()));
  return outcomes;
}

Result<Outcome> Prober::probe(Duration expiry, std::int64_t servers, Purpose purpose) {
  const bool steady = is_steady(fleet_);
  const Shape shape = sample_shape(fleet_, servers, purpose == Purpose::kMostShare);
  const Duration settled =
      std::clamp(from_seconds(kLeastRobotSeconds / shape.scale / fleet_.robot_count()),
                 purpose == Purpose::kDistance ? kSteadyDistance : kSteadyShare, kLongestProbe);
  const Variant variant{expiry, shape,
                        std::min(fleet_.warmup, steady ? kSteadyWarmup : kLongestProbe),
                        std::min(fleet_.duration, steady ? settled : kLongestProbe)};
  const std::filesystem::path dir = scratch_.path() / std::to_string(++runs_);
  const Result<audit::Report> report =
      varied(fleet_, variant)
          .and_then([&](const lab::Scenario& sample) { return sim::simulate(sample, dir); })
          .and_then([&] { return audit::audit_run({dir}); });
  std::filesystem::remove_all(dir);
  if (!report) return fail("cannot simulate {} servers: {}", servers, report.error().message);
  if (std::ranges::all_of(report->groups,
                          [](auto& group) { return group.second.wanting_s == 0; })) {
    return fail(
        "no robot wants to move in the measured time; see start_at_s, dwell_s and warmup_s");
  }
  broken_promises_ += report->broken_promises;
  return Outcome{servers, report->fresh_share,
                 report->metres / to_seconds(variant.duration) / shape.scale};
}

}  // namespace leash::capacity
