#include "lab/search/search.h"

#include <poll.h>

#include <exception>
#include <map>
#include <numeric>
#include <span>
#include <vector>

#include "base/time.h"
#include "lab/audit/audit.h"
#include "lab/records/reader.h"
#include "lab/search/conduct.h"
#include "lab/search/hearing.h"
#include "lab/search/recovery.h"
#include "lab/sim/simulate.h"

namespace leash::search {
namespace {

constexpr std::size_t kFinalSeconds = 5;
constexpr double kLeastOfHealthyPace = 0.6;

// Empty if there is none.
Result<std::string> failure_beyond_the_promises(const lab::Scenario& scenario,
                                                const records::Reader& reader) {
  const records::HostRecords& host = reader.hosts().front();
  Recovery recovery(scenario, host);
  for (lab::NodeIndex robot = 0; robot < scenario.robot_count(); ++robot) {
    const std::string& name = scenario.nodes[robot].name;
    const Result<records::RobotRecords> records = reader.read(name);
    if (!records) return tl::unexpected(records.error());
    if (auto failure = misconduct(name, *records, host)) return *failure;
    recovery.add(*records);
  }
  return recovery.shortfall().value_or("");
}

Result<audit::Report> simulate_and_audit(const lab::Scenario& scenario,
                                         const std::filesystem::path& dir) {
  return sim::simulate(scenario, dir).and_then([&] { return audit::audit_run({dir}); });
}

double final_fresh_share(const audit::Report& report) {
  const auto last = std::span(report.fresh_share_by_second).last(kFinalSeconds);
  return std::accumulate(last.begin(), last.end(), 0.0) / kFinalSeconds;
}

// Compares the end of the run with the same fleet's pace when it has had no faults.
Result<std::string> lasting_slowness(const Trial& trial, double fresh_share,
                                     const std::filesystem::path& dir) {
  if (fresh_share >= kLeastOfHealthyPace) return "";
  return lab::parse_scenario(trial.fleet)
      .and_then([&](const lab::Scenario& healthy) {
        return simulate_and_audit(healthy, dir / "healthy");
      })
      .map([&](const audit::Report& report) {
        const double healthy = final_fresh_share(report);
        if (fresh_share >= kLeastOfHealthyPace * healthy) return std::string();
        return fmt::format(
            "lasting slowness: in the last {} s plans drove {:.0f}% of the ticks, and {:.0f}% with "
            "no faults",
            kFinalSeconds, 100 * fresh_share, 100 * healthy);
      });
}

Result<Verdict> try_to_judge(const Trial& trial, const std::filesystem::path& dir) {
  const Result<lab::Scenario> scenario = lab::parse_scenario(trial.text());
  const Result<audit::Report> report =
      scenario.and_then([&](const lab::Scenario& read) { return simulate_and_audit(read, dir); });
  if (!report) return tl::unexpected(report.error());
  const auto verdict = [&](std::string failure) {
    return Verdict{std::move(failure), scenario->robot_count() * to_seconds(scenario->end()) / 3600,
                   report->metres};
  };
  if (report->broken_promises > 0) return verdict("broken promise: " + report->findings.at(0));
  return records::Reader::open({dir})
      .and_then([&](const records::Reader& reader) {
        return failure_beyond_the_promises(*scenario, reader);
      })
      .and_then([&](std::string failure) -> Result<std::string> {
        if (!failure.empty()) return failure;
        return lasting_slowness(trial, final_fresh_share(*report), dir);
      })
      .map(verdict);
}

Result<std::string> kind_of_failure(const Trial& trial) {
  return Hearing::open(trial).map([](Hearing hearing) {
    const std::string failure = hearing.close().failure;
    return failure.substr(0, failure.find(':'));
  });
}

}  // namespace

Verdict judge(const Trial& trial, const std::filesystem::path& dir) try {
  const Result<Verdict> verdict = try_to_judge(trial, dir);
  return verdict ? *verdict : Verdict{"error: " + verdict.error().message};
} catch (const std::exception& error) {
  return {fmt::format("error: {}", error.what())};
}

Result<> run(const Search& search,
             const std::function<void(std::uint64_t, const Verdict&)>& on_verdict) {
  std::map<std::uint64_t, Hearing> hearings;
  std::map<std::uint64_t, Verdict> verdicts;  // Those that wait for an earlier one.
  const std::uint64_t end = search.first_seed + search.trials;
  for (std::uint64_t opened = search.first_seed, told = opened; told < end;) {
    for (; opened < end && hearings.size() < search.jobs; ++opened) {
      Result<Hearing> hearing = Hearing::open(draw_trial(opened));
      if (!hearing) return tl::unexpected(hearing.error());
      hearings.emplace(opened, std::move(*hearing));
    }
    std::vector<pollfd> pipes;
    pipes.reserve(hearings.size());
    for (const auto& [seed, hearing] : hearings) pipes.push_back({hearing.descriptor(), POLLIN, 0});
    ::poll(pipes.data(), pipes.size(), -1);
    auto hearing = hearings.begin();
    for (const pollfd& pipe : pipes) {
      if (pipe.revents != 0) verdicts[hearing->first] = hearing->second.close();
      hearing = pipe.revents != 0 ? hearings.erase(hearing) : std::next(hearing);
    }
    for (; verdicts.contains(told); ++told) on_verdict(told, verdicts.extract(told).mapped());
  }
  return {};
}

Result<Trial> shrink(Trial trial) {
  const Result<std::string> kind = kind_of_failure(trial);
  if (!kind) return tl::unexpected(kind.error());
  for (bool shrank = !kind->empty(); std::exchange(shrank, false);) {
    for (auto index = std::ssize(trial.faults); index-- > 0;) {
      Trial smaller = trial;
      smaller.faults.erase(smaller.faults.begin() + index);
      if (kind_of_failure(smaller).value_or("") != *kind) continue;
      trial = std::move(smaller);
      shrank = true;
    }
  }
  return trial;
}

}  // namespace leash::search
