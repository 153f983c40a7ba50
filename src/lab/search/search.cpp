#include "lab/search/search.h"

#include <poll.h>

#include <deque>
#include <exception>
#include <numeric>
#include <optional>
#include <span>
#include <vector>

#include "lab/records/reader.h"
#include "lab/search/comparison.h"
#include "lab/search/conduct.h"
#include "lab/search/recovery.h"
#include "lab/search/trial_process.h"

namespace leash::search {
namespace {

constexpr std::size_t kFinalSeconds = 5;
constexpr double kLeastOfHealthyPace = 0.6;
constexpr std::uint64_t kSeedsPerComparison = 4;

// Empty if there is none.
Result<std::string> failure_beyond_the_promises(const lab::Scenario& scenario,
                                                const records::Reader& reader) {
  const records::HostRecords& host = reader.hosts().front();
  Recovery recovery(scenario, host);
  for (lab::NodeIndex robot = 0; robot < scenario.robot_count(); ++robot) {
    const std::string& name = scenario.nodes[robot].name;
    const Result<records::RobotRecords> records = reader.read(name);
    if (!records) return tl::unexpected(records.error());
    if (auto failure = misconduct(scenario, robot, *records, host)) return *failure;
    recovery.add(*records);
  }
  return recovery.shortfall().value_or("");
}

double final_fresh_share(const audit::Report& report) {
  const auto last = std::span(report.fresh_share_by_second).last(kFinalSeconds);
  return std::accumulate(last.begin(), last.end(), 0.0) / kFinalSeconds;
}

// Compares the end of the run with the same fleet's pace when it has had no faults.
Result<std::string> lasting_slowness(const Trial& trial, double fresh_share,
                                     const std::filesystem::path& dir) {
  if (fresh_share >= kLeastOfHealthyPace) return "";
  return Verdict().run(trial.fleet, dir / "healthy").map([&](const audit::Report& report) {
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
  if (!scenario) return tl::unexpected(scenario.error());
  Verdict verdict;
  const Result<audit::Report> report = verdict.run(trial.text(), dir);
  if (!report) return tl::unexpected(report.error());
  if (!verdict.failure.empty()) return verdict;
  return records::Reader::open({dir})
      .and_then([&](const records::Reader& reader) {
        return failure_beyond_the_promises(*scenario, reader);
      })
      .and_then([&](std::string failure) -> Result<std::string> {
        if (!failure.empty()) return failure;
        return lasting_slowness(trial, final_fresh_share(*report), dir);
      })
      .map([&](std::string failure) {
        verdict.failure = std::move(failure);
        return verdict;
      });
}

template <typename Attempt>
Verdict or_error(const Attempt& attempt) try {
  const Result<Verdict> verdict = attempt();
  return verdict ? *verdict : Verdict{"error: " + verdict.error().message};
} catch (const std::exception& error) {
  return {fmt::format("error: {}", error.what())};
}

Result<std::string> kind_of_failure(const Trial& trial) {
  return TrialProcess::open([&](const std::filesystem::path& dir) { return judge(trial, dir); })
      .map([](TrialProcess process) {
        const std::string failure = process.close().failure;
        return failure.substr(0, failure.find(':'));
      });
}

struct Running {
  Case drawn;
  TrialProcess process;
  std::optional<Verdict> verdict;  // It waits for those before it.
};

// Returns how many have ended.
unsigned wait_for_any(std::deque<Running>& trials) {
  std::vector<Running*> running;
  std::vector<pollfd> pipes;
  for (Running& trial : trials) {
    if (trial.verdict) continue;
    running.push_back(&trial);
    pipes.push_back({trial.process.descriptor(), POLLIN, 0});
  }
  ::poll(pipes.data(), pipes.size(), -1);
  unsigned ended = 0;
  for (std::size_t i = 0; i < pipes.size(); ++i) {
    if (pipes[i].revents == 0) continue;
    running[i]->verdict = running[i]->process.close();
    ++ended;
  }
  return ended;
}

}  // namespace

Verdict judge(const Trial& trial, const std::filesystem::path& dir) {
  return or_error([&] { return try_to_judge(trial, dir); });
}

Verdict judge(Case drawn, const std::filesystem::path& dir) {
  if (drawn.property == Property::kRecovery) return judge(draw_trial(drawn.seed), dir);
  return or_error([&] { return compare(draw_pair(drawn.property, drawn.seed), drawn.seed, dir); });
}

std::vector<Case> Search::cases_of(std::uint64_t seed) const {
  std::vector<Case> cases;
  cases.reserve(properties.size());
  for (const Property property : properties) cases.push_back({property, seed});
  if (!cases.empty()) return cases;
  cases.push_back({Property::kRecovery, seed});
  if (seed % kSeedsPerComparison != 0) return cases;
  const std::uint64_t turn = seed / kSeedsPerComparison % (kPropertyNames.size() - 1);
  cases.push_back({static_cast<Property>(1 + turn), seed});
  return cases;
}

Result<> run(const Search& search, const std::function<void(Case, const Verdict&)>& on_verdict) {
  std::deque<Running> trials;
  unsigned running = 0;
  const auto wait = [&] {
    running -= wait_for_any(trials);
    for (; !trials.empty(); trials.pop_front()) {
      const Running& oldest = trials.front();
      if (!oldest.verdict) break;
      on_verdict(oldest.drawn, *oldest.verdict);
    }
  };
  for (std::uint64_t seed = search.first_seed; seed < search.first_seed + search.seeds; ++seed) {
    for (const Case drawn : search.cases_of(seed)) {
      while (running == search.jobs) wait();
      Result<TrialProcess> process =
          TrialProcess::open([&](const std::filesystem::path& dir) { return judge(drawn, dir); });
      if (!process) return tl::unexpected(process.error());
      trials.push_back({drawn, std::move(*process)});
      ++running;
    }
  }
  while (running > 0) wait();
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
