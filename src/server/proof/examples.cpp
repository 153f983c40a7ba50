#include "server/proof/examples.h"

#include <algorithm>
#include <array>
#include <ranges>

namespace leash::server {
namespace {

constexpr std::ptrdiff_t kMostTasks = 4;

std::array<Trait, 2> task_of(const wire::Observation& observation) {
  return {Trait{Trait::kInstruction, observation.instruction()},
          Trait{Trait::kGoal, std::to_string(observation.goal_digest())}};
}

}  // namespace

bool Traits::covers(const Trait& trait) const {
  return traits_.contains(trait) ||
         (trait.kind != Trait::kNamed &&
          std::ranges::count(traits_, trait.kind, &Trait::kind) >= kMostTasks);
}

bool Traits::covers_task_of(const wire::Observation& observation) const {
  return std::ranges::all_of(task_of(observation), [&](const Trait& one) { return covers(one); });
}

void Examples::add(const ExamplePtr& example, const Likeness& likeness) {
  Traits had;
  for (const Witness& witness : witnesses(likeness)) had.add(witness.trait);
  all_.push_back(example);
  std::vector spare = all_;
  bool is_news = false;
  for (const Witness& witness : witnesses(likeness)) {
    is_news = is_news || !had.covers(witness.trait);
    std::erase(spare, witness.first);
    std::erase(spare, witness.second);
  }
  const bool is_kept = is_news || renewals_ > 0;
  if (!is_news && is_kept) --renewals_;
  if (!is_kept) spare.insert(spare.begin(), example);

  const auto first_that = [&](const auto& is_like) {
    return std::ranges::find_if(spare, [&](const ExamplePtr& one) {
      return std::ranges::any_of(all_, [&](const ExamplePtr& other) {
        return other != one && is_like(one->answer, other->answer);
      });
    });
  };
  auto needless = first_that([&](auto& a, auto& b) { return !likeness.are_distinct(a, b); });
  if (needless == spare.end() && std::ssize(all_) > kMostExamples) {
    needless = first_that([&](auto& a, auto& b) { return likeness.gap(a, b) <= 1; });
    if (needless == spare.end()) needless = spare.begin();
  }
  if (needless != spare.end()) remove(*needless);
}

void Examples::add_witness(const Witness& witness) {
  all_.insert(all_.end(), {witness.first, witness.second});
  given_.push_back(witness);
}

void Examples::remove(const ExamplePtr& example) {
  std::erase_if(given_, [&](auto& one) { return one.first == example || one.second == example; });
  std::erase(all_, example);
}

bool Examples::are_varied(const Likeness& likeness) const {
  return std::ranges::any_of(all_, [&](const ExamplePtr& one) {
    return likeness.are_distinct(one->answer, all_.back()->answer);
  });
}

int Examples::kinds(const Likeness& likeness) const {
  int kinds = 0;
  for (auto one = all_.begin(); one != all_.end(); ++one) {
    const auto differs = [&](const ExamplePtr& earlier) {
      return likeness.are_distinct(earlier->answer, (*one)->answer);
    };
    kinds += std::all_of(all_.begin(), one, differs) ? 1 : 0;
  }
  return kinds;
}

std::vector<Witness> Examples::witnesses(const Likeness& likeness) const {
  std::vector<Witness> found = given_;
  Traits seen;
  for (const ExamplePtr& example : all_ | std::views::reverse) {
    const auto note = [&](const Trait& trait) {
      if (seen.add(trait)) found.push_back({trait, all_.back(), example});
    };
    std::ranges::for_each(task_of(example->observation), note);
    for (const std::string& name :
         likeness.differing(all_.back()->answer, example->answer, Likeness::kWrongGap)) {
      note({Trait::kNamed, name});
    }
  }
  return found;
}

}  // namespace leash::server
