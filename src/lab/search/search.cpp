#include "lab/search/search.h"

#include <sys/resource.h>
#include <sys/wait.h>

#include <deque>
#include <exception>
#include <fstream>

#include "base/try.h"
#include "lab/records/folder.h"
#include "lab/records/scratch.h"
#include "lab/run/process/child.h"

namespace leash::search {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kSeedsPerComparison = 4;
constexpr rlimit kCpuSeconds{300, 301};

template <typename Attempt>
Verdict or_error(const Attempt& attempt) try {
  const Result<Verdict> verdict = attempt();
  return verdict ? *verdict : Verdict{"error: " + verdict.error().message};
} catch (const std::exception& error) {
  return {fmt::format("error: {}", error.what())};
}

// The process leaves its verdict in `dir`.
Result<lab::Child> start_judging(const auto& trial, const fs::path& dir) {
  fs::create_directory(dir);
  return lab::Child::start("leash-trial", "a trial", [&] {
    ::setrlimit(RLIMIT_CPU, &kCpuSeconds);
    const auto [failure, robot_hours, metres] = judge(trial, dir);
    return records::write_text(dir / "verdict",
                               fmt::format("{} {} {}", robot_hours, metres, failure));
  });
}

Verdict take_verdict(const lab::ExitStatus& ending, const fs::path& dir) {
  Verdict verdict;
  std::ifstream file(dir / "verdict");
  std::getline(file >> verdict.robot_hours >> verdict.metres >> std::ws, verdict.failure, '\0');
  fs::remove_all(dir);
  return ending.clean() ? verdict : Verdict{"crash: it " + ending.describe()};
}

Result<std::string> kind_of_failure(const Trial& trial, const fs::path& dir) {
  const std::string failure = take_verdict(TRY(start_judging(trial, dir)).wait(), dir).failure;
  return failure.substr(0, failure.find(':'));
}

struct Running {
  Case drawn;
  fs::path dir;
  lab::Child child;
  std::optional<Verdict> verdict;  // It waits for those before it.
};

}  // namespace

Verdict judge(const Trial& trial, const fs::path& dir) {
  return or_error([&] { return judge_recovery(trial, dir); });
}

Verdict judge(Case drawn, const fs::path& dir) {
  if (!compares(drawn.property)) return judge(draw_trial(drawn.seed, drawn.property), dir);
  return or_error([&] { return compare(draw_pair(drawn.property, drawn.seed), drawn.seed, dir); });
}

std::vector<Case> Search::cases_of(std::uint64_t seed) const {
  std::vector<Case> cases(std::max<std::size_t>(properties.size(), 1), {Property::kRecovery, seed});
  for (std::size_t i = 0; i < properties.size(); ++i) cases[i].property = properties[i];
  if (!properties.empty() || seed % kSeedsPerComparison != 0) return cases;
  const std::uint64_t turn = seed / kSeedsPerComparison % kComparisons;
  cases.push_back({static_cast<Property>(1 + turn), seed});
  cases.push_back({Property::kRadiosAndPlaces, seed});
  cases.push_back({Property::kOrders, seed});
  cases.push_back({Property::kPersons, seed});
  cases.push_back({Property::kHubs, seed});
  cases.push_back({Property::kPods, seed});
  if (turn < 2) cases.push_back({turn == 0 ? Property::kPooling : Property::kBadGpu, seed});
  return cases;
}

Result<> run(const Search& search, const std::function<void(Case, const Verdict&)>& on_verdict) {
  const records::Scratch scratch("leash-search");
  std::deque<Running> trials;
  std::uint64_t started = 0;
  unsigned running = 0;
  const auto wait = [&] {
    siginfo_t any;
    ::waitid(P_ALL, 0, &any, WEXITED | WNOWAIT);
    for (Running& trial : trials) {
      const auto ending = trial.verdict ? std::nullopt : trial.child.poll();
      if (!ending) continue;
      trial.verdict = take_verdict(*ending, trial.dir);
      --running;
    }
    for (; !trials.empty() && trials.front().verdict; trials.pop_front()) {
      on_verdict(trials.front().drawn, *trials.front().verdict);
    }
  };
  for (std::uint64_t seed = search.first_seed; seed < search.first_seed + search.seeds; ++seed) {
    for (const Case drawn : search.cases_of(seed)) {
      while (running == search.jobs) wait();
      const fs::path dir = scratch.path() / std::to_string(++started);
      trials.push_back({drawn, dir, TRY(start_judging(drawn, dir))});
      ++running;
    }
  }
  while (running > 0) wait();
  return {};
}

Result<Trial> shrink(Trial trial) {
  const records::Scratch scratch("leash-search");
  const fs::path dir = scratch.path() / "trial";
  const std::string kind = TRY(kind_of_failure(trial, dir));
  for (bool shrank = !kind.empty(); std::exchange(shrank, false);) {
    for (auto index = std::ssize(trial.faults); index-- > 0;) {
      Trial smaller = trial;
      smaller.faults.erase(smaller.faults.begin() + index);
      if (kind_of_failure(smaller, dir).value_or("") != kind) continue;
      trial = std::move(smaller);
      shrank = true;
    }
  }
  return trial;
}

}  // namespace leash::search
