#include "lab/capacity/capacity.h"

#include <algorithm>
#include <atomic>
#include <boost/asio/packaged_task.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <cmath>
#include <future>
#include <regex>
#include <set>

#include "base/time.h"
#include "base/try.h"
#include "config/suggest.h"
#include "lab/audit/audit.h"
#include "lab/capacity/latencies/latencies.h"
#include "lab/capacity/sizing.h"
#include "lab/capacity/variant.h"
#include "lab/records/folder.h"
#include "lab/records/scratch.h"
#include "lab/scenario/scenario.h"
#include "lab/sim/simulate.h"

namespace leash::capacity {
namespace {

constexpr Duration kSteadyDistance = 120s;
constexpr Duration kSteadyShare = 30s;
// A handful of robots must run for longer to end enough trips.
constexpr double kLeastRobotSeconds = 1000;

// Whether one minute of the scenario is like another: no fault, order, late start, compiling,
// reload or dwelling.
bool is_steady(const lab::Scenario& fleet) {
  const auto dwells = [](const lab::RobotGroup& group) { return group.dwell_s.high > 0; };
  const auto starts_late = [](const lab::Node& node) { return node.start_at > 0s; };
  const auto changes = [](const lab::ServerGroup& group) {
    return group.flaws.reload_at > 0s || group.flaws.failing_from > 0s || group.flaws.compile > 0s;
  };
  const auto is_a_distance = [&](const lab::FaultEvent& event) {
    return event.at == 0s && fleet.faults[event.fault].kind == lab::FaultKind::kLink;
  };
  return std::ranges::all_of(fleet.timeline, is_a_distance) &&
         std::ranges::none_of(fleet.servers, changes) && fleet.ambushes.empty() &&
         fleet.orders.empty() && std::ranges::none_of(fleet.robots, dwells) &&
         std::ranges::none_of(fleet.nodes, starts_late);
}

std::int64_t server_count(const lab::Scenario& fleet) {
  return std::ranges::count(fleet.nodes, wire::Role::kServer, &lab::Node::role);
}

// Enough to work on every frame for as long as its answer could be used.
std::int64_t ample_pool(const lab::Scenario& fleet) {
  double slots = 0;
  for (const lab::RobotGroup& group : fleet.robots) {
    slots += group.nodes.size() * group.camera_fps * to_seconds(group.limits.accept_within);
  }
  const double slots_each =
      static_cast<double>(fleet.slot_count()) / static_cast<double>(server_count(fleet));
  return std::llround(std::ceil(slots / slots_each));
}

// Of the warm-up, and of the measured time.
constexpr Duration kLongestProbe = 600s;

enum class Purpose : std::uint8_t {
  kDistance,  // Metres settle more slowly than the share does.
  kShare,
  kMostShare,  // No robot waits for a slot, so a few tell as much as many.
  kCells,      // The pool is ample, and the sizes are those of the radios.
};

// Measures pools by simulating a sample of the fleet on each, several at a time.
class Prober {
 public:
  // `fleet` must outlive it.
  Prober(const lab::Scenario& fleet, int jobs) : fleet_(fleet), cores_(jobs) {}

  // Any thread may call it. The result does not depend on `jobs`.
  Result<std::vector<Outcome>> measure(Duration expiry, const std::vector<std::int64_t>& pools,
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

  [[nodiscard]] std::int64_t runs() const { return runs_; }
  [[nodiscard]] std::int64_t broken_promises() const { return broken_promises_; }

 private:
  Result<Outcome> probe(Duration expiry, std::int64_t size, Purpose purpose) {
    const bool of_cells = purpose == Purpose::kCells;
    const std::int64_t servers = of_cells ? ample_pool(fleet_) : size;
    const bool steady = is_steady(fleet_);
    const Shape shape = sample_shape(fleet_, servers, purpose == Purpose::kMostShare, expiry);
    const Duration settled =
        std::clamp(from_seconds(kLeastRobotSeconds / shape.scale / fleet_.robot_count()),
                   purpose == Purpose::kDistance ? kSteadyDistance : kSteadyShare, kLongestProbe);
    const Variant variant{
        expiry, shape, std::min(fleet_.warmup, kLongestProbe),
        std::min(fleet_.duration, steady ? settled : kLongestProbe),
        of_cells ? static_cast<double>(size) / static_cast<double>(cell_count(fleet_)) : 1};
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
    return Outcome{size, report->planned_time_share,
                   report->metres / to_seconds(variant.duration) / shape.scale};
  }

  const lab::Scenario& fleet_;
  records::Scratch scratch_{"leash-capacity"};
  std::atomic<std::int64_t> runs_ = 0;
  std::atomic<std::int64_t> broken_promises_ = 0;
  boost::asio::thread_pool cores_;
};

Result<AtExpiry> answer_at(Duration expiry, const Question& question, Prober& prober) {
  const auto measure_for = [&](Purpose purpose) -> Measure {
    return [&prober, expiry, purpose](const std::vector<std::int64_t>& pools) {
      return prober.measure(expiry, pools, purpose);
    };
  };
  auto ceiling = std::async(std::launch::async, find_most, ample_pool(question.fleet),
                            measure_for(Purpose::kMostShare));
  const auto pools = TRY(prober.measure(expiry, question.pools, Purpose::kDistance));
  std::vector<Outcome> known{TRY(ceiling.get())};
  known.insert(known.end(), pools.begin(), pools.end());
  AtExpiry at{expiry, pools, std::ranges::max(known, {}, &Outcome::fresh_share).fresh_share};
  at.reachable = at.most_share >= question.fresh_share;
  const double share = at.reachable ? question.fresh_share : at.most_share - kNearlyMost;
  if (at.reachable || share >= kNearlyMost) {
    at.fewest = TRY(find_fewest(share, std::move(known), measure_for(Purpose::kShare)));
  }
  const auto strikes_cells = [](const lab::Fault& fault) {
    return fault.kind == lab::FaultKind::kRadioDown;
  };
  if (const std::int64_t cells = cell_count(question.fleet);
      cells > 0 && std::ranges::none_of(question.fleet.faults, strikes_cells)) {
    const Outcome most = TRY(find_most(cells, measure_for(Purpose::kCells)));
    const double wanted = std::min(question.fresh_share, most.fresh_share - kNearlyMost);
    if (wanted >= kNearlyMost)
      at.fewest_cells = TRY(find_fewest(wanted, {most}, measure_for(Purpose::kCells)));
  }
  return at;
}

std::set<Duration> own_expiries(const lab::Scenario& fleet) {
  std::set<Duration> expiries;
  for (const lab::RobotGroup& group : fleet.robots) expiries.insert(group.limits.expire_after);
  return expiries;
}

// Whether a fault gives some of the group's links a delay for all of the measured time.
bool has_a_distance(const lab::ServerGroup& group, const lab::Scenario& fleet) {
  return std::ranges::any_of(fleet.faults, [&](const lab::Fault& fault) {
    const auto strikes = [&](lab::NodeRange nodes) {
      return fault.named.first < nodes.end && nodes.first < fault.named.end;
    };
    return fault.delay && fault.at <= fleet.warmup &&
           (!fault.lasts || fault.at + *fault.lasts >= fleet.warmup + fleet.duration) &&
           (strikes(group.nodes) || strikes(fleet.relays.nodes));
  });
}

// Names each group that has a round trip.
Result<RoundTrips> by_group(const RoundTrips& given, const lab::Scenario& fleet) {
  if (!fleet.places.empty()) {
    return fail(
        "the scenario's [[paths]] give its distances; change those, and leave out --round-trip");
  }
  RoundTrips all;
  std::vector<std::string_view> names;
  for (const lab::ServerGroup& group : fleet.servers) {
    if (group.nodes.size() == 0) continue;
    names.push_back(group.name);
    const auto own = given.find(given.contains(group.name) ? group.name : "");
    if (own == given.end()) continue;
    if (has_a_distance(group, fleet)) {
      return fail(
          "a link fault of the scenario already gives the distance to {}; remove its delay_ms, or "
          "leave out --round-trip",
          group.name);
    }
    all[group.name] = own->second;
  }
  for (const auto& [name, ms] : given) {
    if (name.empty() || all.contains(name)) continue;
    return fail("--round-trip: no servers are named \"{}\"; {}", name,
                config::suggest(name, names));
  }
  return all;
}

std::vector<std::string> remarks_on(const Answer& answer) {
  const Question& question = answer.question;
  std::vector<std::string> remarks = question.remarks;
  for (const std::string& version : unserved_pins(question.fleet)) {
    remarks.push_back(fmt::format(
        "No server has {}, so the robots that are pinned to it get no plan; give some servers that "
        "model_version.",
        version));
  }
  if (!question.fleet.orders.empty()) {
    remarks.emplace_back(
        "A robot that one of the scenario's [[orders]] stops counts as wanting a plan, whatever "
        "the "
        "pool.");
  }
  if (own_expiries(question.fleet).size() > 1) {
    remarks.emplace_back(
        "Each answer gives every group the same expiry; for their mix, use leash sim.");
  }
  if (question.fleet.duration > kLongestProbe && !is_steady(question.fleet)) {
    remarks.push_back(
        fmt::format("Only the first {} s of duration_s were simulated.", kLongestProbe / 1s));
  }
  if (question.fleet.warmup > kLongestProbe) {
    remarks.push_back(fmt::format("Only {} s of warmup_s were simulated.", kLongestProbe / 1s));
  }
  for (const lab::ServerGroup& group : question.fleet.servers) {
    if (group.model_url.empty() || !group.latencies_ms.empty()) continue;
    remarks.push_back(fmt::format(
        "The model_url of {} was not called, and its latency curve was used; give --latencies.",
        group.name));
  }
  if (question.batching.batch_cost && std::ranges::all_of(question.fleet.servers, [](auto& group) {
        return group.batch == 1 && group.dynamic_batch == 1;
      })) {
    remarks.emplace_back("No server batches, so --batch-cost had no effect; give --batch too.");
  }
  if (question.base.empty() && std::ranges::any_of(question.fleet.robots, [](auto& group) {
        return group.base.kind == lab::BaseSpec::Kind::kDeadlines;
      })) {
    remarks.emplace_back(
        "This is for bases that obey each command's deadline. A keeper drives further, and an "
        "ordinary base, as on ROS, less far: give --base keeper, stamped or timeout, and for the "
        "last two base_timeout_ms under [limits].");
  }
  if (answer.broken_promises > 0) {
    remarks.push_back(fmt::format("The simulations broke a promise {} times; see leash sim.",
                                  answer.broken_promises));
  }
  return remarks;
}

// Each says how long a call of one frame takes. The quicker could only flatter the pool.
void reconcile_curve_and_latencies(Question& question) {
  constexpr double kAgrees = 1.05;
  std::vector<double>& curve = question.batching.curve_ms;
  std::vector<double>& latencies = question.latencies_ms;
  if (curve.empty() || latencies.empty()) return;
  const double measured = audit::quantile(latencies, 0.5);
  const double factor = std::max(curve.front() / measured, measured / curve.front());
  if (factor <= kAgrees) return;
  question.remarks.push_back(fmt::format(
      "One frame takes {:g} ms by the curve, and {:g} ms by the latencies. The quicker was scaled "
      "to the slower.",
      curve.front(), measured));
  for (double& ms : curve.front() < measured ? curve : latencies) ms *= factor;
}

}  // namespace

std::set<std::string> unserved_pins(const lab::Scenario& fleet) {
  std::set<std::string_view> served;
  for (const lab::ServerGroup& group : fleet.servers) {
    if (group.nodes.size() > 0) served.insert({group.model_version, group.flaws.reloaded_version});
  }
  served.erase("");
  std::set<std::string> pins;
  for (const lab::RobotGroup& group : fleet.robots) {
    if (group.nodes.size() == 0 || group.model_version.empty()) continue;
    if (served.contains(group.model_version) || served.contains(group.fallback_version)) continue;
    pins.insert(group.model_version);
  }
  return pins;
}

Result<RoundTrips> parse_round_trips(const std::vector<std::string>& items) {
  static const std::regex kItem(R"( *(([^= ]+) *=)? *(\d{1,4}(\.\d*)?) *(ms)? *)");
  RoundTrips round_trips;
  for (const std::string& item : items) {
    std::smatch parts;
    if (item.size() > 200 || !std::regex_match(item, parts, kItem)) {
      return fail(
          "--round-trip: \"{:.40}\" is not from 0 to 9999 ms; write 30, or zone=10,cloud=30", item);
    }
    if (!round_trips.emplace(parts[2], std::stod(parts[3])).second) {
      return fail("--round-trip: \"{}\" is for servers that already have one; keep one", item);
    }
  }
  return round_trips;
}

std::int64_t cell_count(const lab::Scenario& fleet) {
  std::int64_t cells = 0;
  for (const lab::Radio& radio : fleet.radios) cells += radio.cells;
  return cells;
}

Result<Answer> answer(Question question, int jobs) {
  if (question.fleet.robot_count() == 0) return fail("the fleet has no robots; give them a count");
  if (server_count(question.fleet) == 0) {
    return fail("the fleet has no servers; give each group a count, which sets the pool's mix");
  }
  if (question.fleet.robot_count() > kMostRobots && question.fleet.has_media()) {
    return fail(
        "no sample can stand for {} robots on radios or at places; size one site at a time, or try "
        "pools in leash sim",
        question.fleet.robot_count());
  }
  if (question.fleet.robot_count() > kMostRobots && has_no_sample(question.fleet)) {
    return fail(
        "a fault strikes some of the relays of {} robots, which no sample can stand for; size the "
        "pool "
        "without it, and then try the fault in leash sim",
        question.fleet.robot_count());
  }
  const auto sizes = std::ssize(question.batching.curve_ms);
  if (sizes > 0 && question.batching.batch > sizes) {
    return fail("the curve ends at {} frames; lower --batch, or time a larger batch", sizes);
  }
  if (!question.base.empty()) {
    const Result<lab::Scenario> fleet = with_base(question.fleet, question.base);
    if (!fleet) return fail("with --base {}: {}", question.base, fleet.error().message);
    question.fleet = *fleet;
  }
  if (question.pod) question.fleet = TRY(with_pods(question.fleet, *question.pod));
  if (RoundTrips& round_trips = question.round_trips_ms; !round_trips.empty()) {
    round_trips = TRY(by_group(round_trips, question.fleet));
    question.fleet = TRY(with_round_trips(question.fleet, round_trips));
  }
  reconcile_curve_and_latencies(question);
  question.fleet = TRY(with_batching(question.fleet, question.batching));
  if (!question.latencies_ms.empty()) {
    question.fleet = TRY(with_latencies(question.fleet, condensed(question.latencies_ms)));
  }
  if (question.pools.empty()) question.pools = {server_count(question.fleet)};

  Answer answer{std::move(question)};
  Prober prober(answer.question.fleet, jobs);
  std::vector<std::future<Result<AtExpiry>>> searches;
  std::set<Duration> expiries = own_expiries(answer.question.fleet);
  expiries.insert({500ms, 1500ms});
  searches.reserve(expiries.size());
  for (const Duration expiry : expiries) {
    searches.push_back(std::async(std::launch::async, answer_at, expiry, std::cref(answer.question),
                                  std::ref(prober)));
  }
  for (auto& search : searches) answer.expiries.push_back(TRY(search.get()));
  answer.simulations = prober.runs();
  answer.broken_promises = prober.broken_promises();
  answer.remarks = remarks_on(answer);
  return answer;
}

Result<> save_scenarios(const Answer& answer, const std::filesystem::path& dir) {
  const lab::Scenario& fleet = answer.question.fleet;
  std::filesystem::create_directories(dir);
  for (const AtExpiry& at : answer.expiries) {
    std::vector<std::int64_t> pools = answer.question.pools;
    if (at.fewest.servers > 0) pools.push_back(at.fewest.servers);
    for (const std::int64_t servers : pools) {
      const auto file = dir / fmt::format("{:g}ms-{}.toml", audit::to_ms(at.expiry), servers);
      const Variant whole{at.expiry, whole_shape(fleet, servers), fleet.warmup, fleet.duration};
      const Result<lab::Scenario> saved = varied(fleet, whole);
      if (!saved) return fail("cannot save {}: {}", file.string(), saved.error().message);
      TRY(records::write_text(file, saved->text));
    }
  }
  return {};
}

}  // namespace leash::capacity
