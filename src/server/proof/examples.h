// Frames that a model has answered alone, kept to test its batches with. They are renewed a few at
// a time, and differ as much as the fleet's own do.
#pragma once

#include <algorithm>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "server/proof/likeness.h"

namespace leash::server {

inline constexpr int kMostExamples = 16;

struct Example {
  wire::Observation observation;
  Answer answer;  // Empty: it is not known.
};
using ExamplePtr = std::shared_ptr<const Example>;
using ExampleRows = std::vector<ExamplePtr>;

// Something that the rows of a batch may differ in, and that a model may mix up by itself.
// kFollowed: the two examples of its witness differ in only one input of their task.
struct Trait {
  enum Kind : std::uint8_t { kInstruction, kGoal, kNamed, kFollowed };

  Kind kind;
  std::string name;

  auto operator<=>(const Trait&) const = default;
};

class Traits {
 public:
  // Tasks are without number, so the first few instructions and goals stand for all.
  [[nodiscard]] bool covers(const Trait& trait) const;
  [[nodiscard]] bool covers_task_of(const wire::Observation& observation) const;
  // False if it was covered already.
  bool add(const Trait& trait) { return !covers(trait) && traits_.insert(trait).second; }

 private:
  std::set<Trait> traits_;
};

// Two examples that put a trait to the test when they share a batch.
struct Witness {
  Trait trait;
  ExamplePtr first;
  ExamplePtr second;
};

class Examples {
 public:
  // Keeps it if it has a new trait or a new kind of plan, or is due to replace an old one.
  void add(const ExamplePtr& example, const Likeness& likeness);
  // Keeps both of its examples, until one is removed.
  void add_witness(const Witness& witness);
  [[nodiscard]] bool were_given(const Trait& trait) const {
    return std::ranges::count(given_, trait, &Witness::trait) > 0;
  }
  // All at once would never weed out those frames to which the model has no one answer.
  void allow_renewal() { renewals_ = 4; }
  void remove(const ExamplePtr& example);

  // The newest is last.
  [[nodiscard]] const std::vector<ExamplePtr>& all() const { return all_; }
  // Two of their plans differ, without which no trial shows an order.
  [[nodiscard]] bool are_varied(const Likeness& likeness) const;
  // How many different plans they have.
  [[nodiscard]] int kinds(const Likeness& likeness) const;
  // One for each of their traits.
  [[nodiscard]] std::vector<Witness> witnesses(const Likeness& likeness) const;

 private:
  std::vector<ExamplePtr> all_;
  std::vector<Witness> given_;
  int renewals_ = 0;
};

}  // namespace leash::server
