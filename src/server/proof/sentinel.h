// Watches the real batches of a load that has been proved, in case the model has changed since.
//
// Every batch ends in an old frame whose answer is known.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "base/random.h"
#include "server/proof/examples.h"

namespace leash::server {

// The rows of a real batch whose answers are known.
struct Known {
  ExamplePtr first;  // Only while robots often get the same plan as `last`.
  ExamplePtr last;

  [[nodiscard]] int count() const { return (first ? 1 : 0) + (last ? 1 : 0); }
};

class Sentinel {
 public:
  // `likeness` must outlive it.
  Sentinel(const Likeness& likeness, std::uint64_t seed) : likeness_(likeness), random_(seed) {}

  // The known rows that the next batch needs.
  [[nodiscard]] int rows() const { return two_known_for_ > 0 ? 2 : 1; }
  // They are chosen from these.
  [[nodiscard]] const ExampleRows& known() const { return known_; }

  // These have just passed a qualification.
  void renew(ExampleRows known) { known_ = std::move(known); }
  void on_trial(const ExampleRows& rows);
  // A call went alone because two known rows leave no room.
  void on_crowded_out() { two_known_for_ = std::max(0, two_known_for_ - 1); }
  // Which row of a real batch should go first, to leave most choice of a known row.
  [[nodiscard]] std::size_t first_of(std::span<const ModelRow> rows) const;
  Known known_for(std::span<const ModelRow> rows);
  // Takes `all` the answers of a batch whose `known` rows were not wrong. False if those showed
  // nothing.
  bool passes(const Known& known, std::span<const Answer> all);

  // Each robot's last answer.
  void expect(const RobotKey& robot, const Answer& answer);
  void forget(const RobotKey& robot) { expected_.erase(robot); }
  // The rows that seem, by those, to have traded plans.
  [[nodiscard]] std::vector<std::size_t> traded(std::span<const ModelRow> rows,
                                                std::span<const Answer> got) const;

 private:
  static constexpr int kTwoKnownCalls = 16;

  ExamplePtr unlike(std::span<const Answer* const> answers, const wire::Observation& first,
                    std::size_t place);

  const Likeness& likeness_;
  Random random_;
  int calls_since_alike_ = kTwoKnownCalls;
  int two_known_for_ = 0;  // So many more calls.
  ExampleRows known_;
  // By place: the last example that stood there, and the last that ended a call there.
  std::map<std::size_t, ExamplePtr> last_in_, last_ending_in_;
  std::map<RobotKey, Answer> expected_;
};

}  // namespace leash::server
