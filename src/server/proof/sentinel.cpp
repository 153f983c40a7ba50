#include "server/proof/sentinel.h"

#include <algorithm>
#include <array>
#include <set>
#include <tuple>
#include <utility>

namespace leash::server {
namespace {

constexpr std::size_t kMostExpected = 4096;

int traits_apart(const wire::Observation& one, const wire::Observation& other) {
  return (one.instruction() == other.instruction() ? 0 : 1) +
         (one.goal_digest() == other.goal_digest() ? 0 : 1);
}

}  // namespace

void Sentinel::on_trial(const ExampleRows& rows) {
  for (std::size_t place = 0; place < rows.size(); ++place) last_in_[place] = rows[place];
  if (!rows.empty()) last_ending_in_[rows.size() - 1] = rows.back();
}

// An example that differs from these answers, and from the last in its place, is of another task
// than `first`, and is far from those answers, in that order. Only one that differs from the last
// shows a row that was left unwritten, and only one of another task shows a model that gives all
// rows the first's.
ExamplePtr Sentinel::unlike(std::span<const Answer* const> answers, const wire::Observation& first,
                            std::size_t place) {
  const auto merit = [&](const ExamplePtr& example) {
    const wire::Observation& mine = example->observation;
    double gap = 4;
    bool is_distinct = true;
    for (const Answer* answer : answers) {
      gap = std::min(gap, likeness_.gap(*answer, example->answer));
      is_distinct = is_distinct && likeness_.are_distinct(*answer, example->answer);
    }
    const auto differs = [&](const ExamplePtr& last) {
      return !last || likeness_.are_distinct(last->answer, example->answer);
    };
    // Chance has a part, in case the model keeps older answers.
    return std::tuple(is_distinct, differs(last_in_[place]) && differs(last_ending_in_[place]),
                      traits_apart(mine, first), (gap + 1e-9) * random_.uniform(0.5, 1));
  };
  std::vector<std::tuple<bool, bool, int, double>> merits(known_.size());
  std::ranges::transform(known_, merits.begin(), merit);
  last_in_[place] = known_[std::ranges::max_element(merits) - merits.begin()];
  return last_ending_in_[place] = last_in_[place];
}

std::size_t Sentinel::first_of(std::span<const ModelRow> rows) const {
  const auto choice = [&](const ModelRow& row) {
    int apart = 0;
    for (const ExamplePtr& example : known_)
      apart += traits_apart(example->observation, row.observation);
    return apart;
  };
  return std::ranges::max_element(rows, {}, choice) - rows.begin();
}

// A row that has moved shows only if its answer is the only one of its kind, or by trading places
// with another known row.
Known Sentinel::known_for(std::span<const ModelRow> rows) {
  if (two_known_for_ > 0) {
    const ExamplePtr first = known_[random_() % known_.size()];
    return {first, unlike(std::array{&first->answer}, first->observation, rows.size() + 1)};
  }
  std::vector<const Answer*> answers;
  // A robot that is new here is taken to drive as others do.
  for (auto other = expected_.begin(); const ModelRow& row : rows) {
    auto last = expected_.find(row.whose());
    if (last == expected_.end() && other != expected_.end()) last = other++;
    if (last != expected_.end()) answers.push_back(&last->second);
  }
  return {.last = unlike(answers, rows.front().observation, rows.size())};
}

bool Sentinel::passes(const Known& known, std::span<const Answer> all) {
  const Answer& own = known.last->answer;
  bool are_alike = true;
  bool stands_out = true;
  for (const Answer& got : all.subspan(known.first ? 1 : 0, all.size() - known.count())) {
    if (got.plan.empty()) continue;
    are_alike = are_alike && !likeness_.are_distinct(got, all.back());
    stands_out = stands_out && likeness_.tells_apart(all.back(), own, got);
  }
  // One such likeness may be chance, but the next is likely to come soon.
  two_known_for_ = std::max(0, two_known_for_ - 1);
  calls_since_alike_ = std::min(calls_since_alike_ + 1, kTwoKnownCalls);
  if (!stands_out && std::exchange(calls_since_alike_, 0) < kTwoKnownCalls) {
    two_known_for_ = kTwoKnownCalls;
  }
  const bool shows_order =
      known.first ? likeness_.tells_apart(all.back(), own, known.first->answer) : stands_out;
  return shows_order || (are_alike && !known.first);
}

void Sentinel::expect(const RobotKey& robot, const Answer& answer) {
  if (expected_.size() >= kMostExpected) expected_.clear();
  expected_[robot] = answer;
}

// No known row sees two others trade places. But a robot's plan is seldom far more like a
// neighbour's last than its own, and still more seldom is that neighbour's too.
std::vector<std::size_t> Sentinel::traded(std::span<const ModelRow> rows,
                                          std::span<const Answer> got) const {
  constexpr double kMargin = 3;
  std::map<std::size_t, const Answer*> lasts;
  for (std::size_t row = 0; row < rows.size(); ++row) {
    const auto last = expected_.find(rows[row].whose());
    if (last != expected_.end() && !got[row].plan.empty()) lasts[row] = &last->second;
  }
  std::map<std::size_t, std::set<std::size_t>> sources;
  for (const auto& [row, own] : lasts) {
    const double change = likeness_.gap(got[row], *own);
    if (change <= Likeness::kWrongGap) continue;
    for (const auto& [other, theirs] : lasts) {
      if (kMargin * likeness_.gap(got[row], *theirs) < change) sources[row].insert(other);
    }
  }
  std::vector<std::size_t> moved;
  for (const auto& [row, others] : sources) {
    const auto has_moved = [&](std::size_t other) { return sources.contains(other); };
    if (std::ranges::any_of(others, has_moved)) moved.push_back(row);
  }
  return moved.size() > 1 ? moved : std::vector<std::size_t>();
}

}  // namespace leash::server
