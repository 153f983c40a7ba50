// Judges whether a change cost a fleet more than it may, beyond what luck explains.
#include <algorithm>
#include <cmath>
#include <numeric>
#include <string>
#include <vector>

#include "base/time.h"
#include "base/try.h"
#include "lab/audit/run.h"
#include "lab/search/verdict.h"

namespace leash::search {
namespace {

constexpr int kSeeds = 6;
constexpr double kStandardErrors = 3;

// One figure of a pair, over the seeds so far.
struct Figure {
  std::string_view kind;  // Of failure.
  std::string_view says;  // A format for its value.
  double limit;
  double worse;  // The sign of a change for the worse.
  std::vector<double> values;

  [[nodiscard]] double count() const { return static_cast<double>(values.size()); }
  [[nodiscard]] double mean() const { return std::reduce(values.begin(), values.end()) / count(); }
  [[nodiscard]] double shortfall() const { return worse * (mean() - limit); }
  [[nodiscard]] double standard_error() const {
    double squares = 0;
    for (const double value : values) squares += (value - mean()) * (value - mean());
    return std::sqrt(squares / (count() - 1) / count());
  }
};

double least_share_of_metres(Property property) {
  if (property == Property::kLateRobots || property == Property::kBadRelay ||
      property == Property::kBadServer || property == Property::kBadGpu)
    return 95;
  return property == Property::kUselessServers ? 99 : 97;
}

// With nothing to compare with, the figure is a failure: a fleet that stands still proves nothing.
double percent(double part, double whole) { return whole > 0 ? 100 * part / whole : 0; }

double healthy_metres(const audit::Report& report) {
  const auto late = report.groups.find(std::string(kLateRobots));
  return report.metres - (late == report.groups.end() ? 0 : late->second.metres);
}

double speed_of(const audit::Report& report, std::string_view group) {
  const audit::Share& share = report.groups.at(std::string(group));
  return share.metres / share.wanting_s;
}

// Of the useless servers' slot time, in the measured part of the run.
Result<double> percent_busy(const std::filesystem::path& dir) {
  const audit::Run run = TRY(audit::Run::open({dir}));
  const lab::Scenario& scenario = run.scenario();
  Duration busy{};
  for (lab::NodeIndex robot = 0; robot < scenario.robot_count(); ++robot) {
    const records::RobotRecords records = TRY(run.reader().read(scenario.nodes[robot].name));
    for (const records::Work& work : records.work) {
      if (!work.server.starts_with(kUselessServers)) continue;
      const Duration left = scenario.end() - std::clamp(work.at, scenario.warmup, scenario.end());
      busy += work.ended ? -left : left;
    }
  }
  const lab::ServerGroup& group = scenario.servers.back();
  return percent(to_seconds(busy), to_seconds(scenario.duration) * group.slots *
                                       static_cast<double>(group.nodes.size()));
}

// One seed's figures, in the same order for every seed.
Result<std::vector<Figure>> measure(const Pair& pair, std::uint64_t seed,
                                    const std::filesystem::path& dir, Verdict& verdict) {
  const std::string head = fmt::format("seed = {}\n", seed);
  const audit::Report variant = TRY(verdict.run(head + pair.variant, dir));
  if (pair.property == Property::kPinnedRobots) {
    const double speed = percent(speed_of(variant, kPinnedRobots), speed_of(variant, kUsualRobots));
    return std::vector<Figure>{
        {"pinned robots lag", "{:.1f}% of the others' speed", 80, -1, {speed}}};
  }
  const audit::Report reference = TRY(verdict.run(head + pair.reference, dir / "reference"));
  const double least = least_share_of_metres(pair.property);
  const double metres = percent(healthy_metres(variant), reference.metres);
  std::vector<Figure> figures{{"lost metres", "{:.1f}% of the metres", least, -1, {metres}}};
  if (pair.property == Property::kBadRelay || pair.property == Property::kBadServer ||
      pair.property == Property::kBadGpu) {
    const double more_s = variant.wait_max_s - reference.wait_max_s;
    figures.push_back({"longer wait", "{:.1f} s more on the longest wait", 5, 1, {more_s}});
  } else if (pair.property == Property::kUselessServers) {
    const double busy = TRY(percent_busy(dir));
    figures.push_back({"useless work", "{:.1f}% of their time at work", 10, 1, {busy}});
  }
  return figures;
}

}  // namespace

Result<Verdict> compare(const Pair& pair, std::uint64_t seed, const std::filesystem::path& dir) {
  Verdict verdict;
  std::vector<Figure> figures = TRY(measure(pair, seed, dir, verdict));
  const auto falls_short = [](const Figure& figure) { return figure.shortfall() > 0; };
  for (std::uint64_t next = seed + 1; next < seed + kSeeds && verdict.failure.empty(); ++next) {
    // A few pinned robots' speed varies too much for one lucky seed to pass them.
    const bool sure = pair.property != Property::kPinnedRobots;
    if (sure && std::ranges::none_of(figures, falls_short)) return verdict;
    const auto more = TRY(measure(pair, next, dir / fmt::format("seed-{}", next), verdict));
    for (std::size_t i = 0; i < more.size(); ++i) figures[i].values.push_back(more[i].values[0]);
  }
  for (const Figure& figure : figures) {
    if (!verdict.failure.empty()) break;
    if (figure.shortfall() <= kStandardErrors * figure.standard_error()) continue;
    verdict.failure =
        fmt::format("{}: {} gave {}, give or take {:.1f}; the limit is {:g}", figure.kind,
                    pair.change, fmt::format(fmt::runtime(figure.says), figure.mean()),
                    figure.standard_error(), figure.limit);
  }
  return verdict;
}

}  // namespace leash::search
