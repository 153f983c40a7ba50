// Judges whether a change cost a fleet more than it may, beyond what luck explains.
#include <algorithm>
#include <cmath>
#include <numeric>
#include <string>
#include <vector>

#include "base/time.h"
#include "base/try.h"
#include "lab/records/reader.h"
#include "lab/search/verdict.h"

namespace leash::search {
namespace {

constexpr int kSeeds = 6;
constexpr double kStandardErrors = 3;

// One figure of a pair, over the seeds so far.
struct Figure {
  enum class Bound : std::uint8_t { kAtLeast, kAtMost };

  std::string_view kind;  // Of failure.
  std::string_view says;  // A format for its value.
  Bound bound;
  double limit;
  std::vector<double> values;

  [[nodiscard]] double count() const { return static_cast<double>(values.size()); }
  [[nodiscard]] double mean() const { return std::reduce(values.begin(), values.end()) / count(); }
  [[nodiscard]] double shortfall() const {
    return bound == Bound::kAtLeast ? limit - mean() : mean() - limit;
  }
  [[nodiscard]] double standard_error() const {
    double squares = 0;
    for (const double value : values) squares += (value - mean()) * (value - mean());
    return std::sqrt(squares / (count() - 1) / count());
  }
};

double least_share_of_metres(Property property) {
  if (property == Property::kLateRobots || property == Property::kBadRelay) return 95;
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
Result<double> percent_busy(const std::string& text, const std::filesystem::path& dir) {
  const lab::Scenario scenario = TRY(lab::parse_scenario(text));
  const records::Reader reader = TRY(records::Reader::open({dir}));
  Duration busy{};
  for (lab::NodeIndex robot = 0; robot < scenario.robot_count(); ++robot) {
    const records::RobotRecords records = TRY(reader.read(scenario.nodes[robot].name));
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

class Comparison {
 public:
  explicit Comparison(const Pair& pair) : pair_(pair) {}

  Result<> add_seed(std::uint64_t seed, const std::filesystem::path& dir) {
    const std::string head = fmt::format("seed = {}\n", seed);
    const audit::Report variant = TRY(verdict_.run(head + pair_.variant, dir));
    if (pair_.property == Property::kPinnedRobots) {
      add({"pinned robots lag", "{:.1f}% of the others' speed", kAtLeast, 80},
          percent(speed_of(variant, kPinnedRobots), speed_of(variant, kUsualRobots)));
      return {};
    }
    const audit::Report reference = TRY(verdict_.run(head + pair_.reference, dir / "reference"));
    add({"lost metres", "{:.1f}% of the metres", kAtLeast, least_share_of_metres(pair_.property)},
        percent(healthy_metres(variant), reference.metres));
    if (pair_.property == Property::kBadRelay) {
      add({"longer wait", "{:.1f} s more on the longest wait", kAtMost, 5},
          variant.wait_max_s - reference.wait_max_s);
    }
    if (pair_.property != Property::kUselessServers) return {};
    const double busy = TRY(percent_busy(pair_.variant, dir));
    add({"useless work", "{:.1f}% of their time at work", kAtMost, 10}, busy);
    return {};
  }

  [[nodiscard]] bool in_doubt() const {
    return verdict_.failure.empty() &&
           std::ranges::any_of(figures_, [](const Figure& f) { return f.shortfall() > 0; });
  }

  [[nodiscard]] Verdict verdict() const {
    Verdict verdict = verdict_;
    if (!in_doubt()) return verdict;
    for (const Figure& figure : figures_) {
      if (figure.shortfall() <= kStandardErrors * figure.standard_error()) continue;
      const auto words = [&](double value) {
        return fmt::format(fmt::runtime(figure.says), value);
      };
      verdict.failure =
          fmt::format("{}: {} gave {}, give or take {:.1f}; the limit is {:g}", figure.kind,
                      pair_.change, words(figure.mean()), figure.standard_error(), figure.limit);
      break;
    }
    return verdict;
  }

 private:
  using enum Figure::Bound;

  void add(Figure figure, double value) {
    auto known = std::ranges::find(figures_, figure.kind, &Figure::kind);
    if (known == figures_.end()) known = figures_.insert(known, std::move(figure));
    known->values.push_back(value);
  }

  const Pair& pair_;
  Verdict verdict_;
  std::vector<Figure> figures_;
};

}  // namespace

Result<Verdict> compare(const Pair& pair, std::uint64_t seed, const std::filesystem::path& dir) {
  Comparison comparison(pair);
  TRY(comparison.add_seed(seed, dir));
  for (int more = 1; more < kSeeds && comparison.in_doubt(); ++more) {
    TRY(comparison.add_seed(seed + more, dir / fmt::format("seed-{}", seed + more)));
  }
  return comparison.verdict();
}

}  // namespace leash::search
