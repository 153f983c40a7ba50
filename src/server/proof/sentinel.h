// Watches the real batches of a load that has been proved, in case the model has changed since.
//
// A batch ends in an old frame whose answer is known. A model that names its loads tells of its own
// changes, so once its first batches have passed, only an occasional one has that row.
#pragma once

#include <map>
#include <span>
#include <string>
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
  Sentinel(const Likeness& likeness, bool is_named, std::uint64_t seed)
      : likeness_(likeness), random_(seed), is_believed_(is_named) {}

  // The known rows that every batch needs.
  [[nodiscard]] int rows() const {
    return is_believed_ && passed_ == kFirstBatches ? 0 : two_known_for_ > 0 ? 2 : 1;
  }
  // Those that are worth telling relays of, which sort servers anew when their rows change.
  [[nodiscard]] int lasting_rows() const { return is_believed_ ? 0 : rows(); }
  // The next batch should have one.
  [[nodiscard]] bool is_due() const { return rows() > 0 || unwatched_ >= kMostUnwatched; }
  // The load was gone. If it returns under the same name, that name may not be its own.
  void watch_again() { passed_ = 0; }
  // Rows seem to have been mixed up under this name, so it vouches for nothing.
  void disbelieve() { is_believed_ = false; }

  // These have just passed a qualification.
  void renew(ExampleRows known) { known_ = std::move(known); }
  void on_trial(const ExampleRows& rows);
  // A call went alone because two known rows leave no room.
  void on_crowded_out() { two_known_for_ = std::max(0, two_known_for_ - 1); }
  // Which row of a real batch should go first, to leave most choice of a known row.
  [[nodiscard]] std::size_t first_of(std::span<const ModelRow> rows) const;
  Known known_for(std::span<const ModelRow> rows);
  // Takes `all` the answers of a batch whose `known` rows were not wrong. False if those showed
  // nothing, or the batch needed some and had none.
  bool passes(const Known& known, std::span<const Answer> all);

  // Each robot's last answer.
  void expect(std::string_view robot, const Answer& answer);
  void forget(const std::string& robot) { expected_.erase(robot); }
  // The rows that seem, by those, to have traded plans.
  [[nodiscard]] std::vector<std::size_t> traded(std::span<const ModelRow> rows,
                                                std::span<const Answer> got) const;

 private:
  // A model that mixes up one batch in five passes so many less than once in a thousand loads.
  static constexpr int kFirstBatches = 32;
  static constexpr int kMostUnwatched = 15;
  static constexpr int kTwoKnownCalls = 16;

  ExamplePtr unlike(std::span<const Answer* const> answers, const wire::Observation& first,
                    std::size_t place);

  const Likeness& likeness_;
  Random random_;
  bool is_believed_;
  int passed_ = 0;
  int unwatched_ = 0;  // Batches in a row.
  int calls_since_alike_ = kTwoKnownCalls;
  int two_known_for_ = 0;  // So many more calls.
  ExampleRows known_;
  // By place: the last example that stood there, and the last that ended a call there.
  std::map<std::size_t, ExamplePtr> last_in_, last_ending_in_;
  std::map<std::string, Answer> expected_;
};

}  // namespace leash::server
