#include "server/proof/qualification.h"

#include <algorithm>
#include <bit>
#include <map>

namespace leash::server {
namespace {

bool holds(const ExampleRows& rows, const ExamplePtr& example) {
  return std::ranges::find(rows, example) != rows.end();
}

}  // namespace

Qualification::Qualification(int size, std::vector<Witness> witnesses, bool needs_order)
    : size_(size), untested_(std::move(witnesses)) {
  for (int second = 1; needs_order && second < size; ++second) {
    for (int first = 0; first < second; ++first) untold_.emplace(first, second);
  }
  for (const Witness& witness : untested_) {
    if (witness.trait.kind == Trait::kNamed) untold_by_name_.emplace_back(witness, untold_);
  }
}

ExampleRows Qualification::next_trial(ExampleRows others, Random& random) const {
  const auto places = static_cast<std::size_t>(size_);
  // A value that is mostly alike, as `done` is, shows two places apart only if it is put to them.
  for (const auto& [witness, untold] : untold_by_name_) {
    if (untold.empty() || !untold_.empty() || trials_ == 0) continue;
    const std::size_t bit = std::bit_floor(untold.begin()->first ^ untold.begin()->second);
    ExampleRows rows;
    for (std::size_t place = 0; place < places; ++place) {
      rows.push_back((place & bit) != 0 ? witness.first : witness.second);
    }
    return rows;
  }
  ExampleRows rows;
  const auto take = [&](const ExamplePtr& example) {
    if (rows.size() < places && !holds(rows, example)) rows.push_back(example);
  };
  for (const Witness& witness : untested_) {
    take(witness.first);
    take(witness.second);
  }
  std::ranges::shuffle(others, random);
  std::ranges::for_each(others, take);
  while (rows.size() < places) rows.push_back(others[rows.size() % others.size()]);
  std::ranges::shuffle(rows, random);
  // With fewer examples than places, those that are yet to be told apart should get different ones.
  for (std::size_t place = 1; place < places; ++place) {
    std::map<ExamplePtr, int> clashes;
    for (std::size_t earlier = 0; earlier < place; ++earlier) {
      if (untold_.contains({earlier, place})) ++clashes[rows[earlier]];
    }
    const auto fewest = [&](const ExamplePtr& example) { return clashes[example]; };
    std::swap(rows[place], *std::ranges::min_element(std::span(rows).subspan(place), {}, fewest));
    if (rows.size() > others.size() && fewest(rows[place]) > 0) {
      rows[place] = std::ranges::min(others, {}, fewest);
    }
  }
  return rows;
}

void Qualification::take(const ExampleRows& trial, std::span<const Answer> got,
                         const Likeness& likeness) {
  const auto tells = [&](std::size_t row, std::size_t other) {
    const Answer& own = trial[row]->answer;
    return !own.plan.empty() && likeness.tells_apart(got[row], own, trial[other]->answer);
  };
  std::size_t shown =
      std::erase_if(
          untold_,
          [&](auto at) { return tells(at.first, at.second) && tells(at.second, at.first); }) +
      std::erase_if(untested_, [&](const Witness& witness) {
        const bool is_tested = holds(trial, witness.first) && holds(trial, witness.second);
        if (is_tested) tested_.push_back(witness.trait);
        return is_tested;
      });
  for (auto& named : untold_by_name_) {
    shown += std::erase_if(named.second, [&](auto at) {
      const Answer& one = trial[at.first]->answer;
      const Answer& other = trial[at.second]->answer;
      return !one.plan.empty() && !other.plan.empty() &&
             likeness.gap(named.first.trait.name, one, other) > Likeness::kWrongGap;
    });
  }
  for (const ExamplePtr& example : trial) {
    if (!example->answer.plan.empty() && !holds(passed_, example)) {
      passed_.push_back(example);
    }
  }
  ++trials_;
  idle_trials_ = shown > 0 ? 0 : idle_trials_ + 1;
}

bool Qualification::is_complete() const {
  return untold_.empty() && untested_.empty() &&
         std::ranges::all_of(untold_by_name_, [](auto& named) { return named.second.empty(); });
}

}  // namespace leash::server
