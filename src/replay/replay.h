// Puts the frames that robots kept to a model, as a server would, and compares the plans that a
// relay would make of its answers with those in the logs. It drives nobody.
#pragma once

#include <memory>
#include <ostream>
#include <set>
#include <string>
#include <vector>

#include "log/inspect/kept.h"
#include "models/caller.h"

namespace leash::replay {

class Replay {
 public:
  // Both must outlive it. `table`, if there is one, gets a row of CSV for each frame.
  Replay(const models::Config& config, std::ostream* table);

  // Blocks. Fails if the model cannot be reached, but not for a frame that it gives no plan for.
  Result<> take(const log::KeptFrame& frame);
  // For an operator. Fails if no frame got a plan.
  [[nodiscard]] Result<std::string> summary() const;

 private:
  // Of each frame: the most by which one step differs.
  struct Differences {
    std::vector<double> all;
    double largest = 0;
    std::string where;

    void add(double difference, const std::string& frame);
    [[nodiscard]] std::string describe(std::string_view unit) const;
  };

  Result<> connect();
  Result<wire::ModelOutput> ask(const wire::Observation& observation);
  Result<wire::Plan> plan_for(const log::KeptFrame& frame);

  const models::Config& config_;
  std::ostream* table_;
  models::Echoes echoes_;
  std::unique_ptr<models::Client> client_;
  std::unique_ptr<models::Caller> caller_;  // Null until it has warmed up, and after an error.
  Differences speed_;
  Differences turn_rate_;
  std::set<std::string> logged_versions_;
  std::set<std::string> versions_;
  std::size_t planned_ = 0;
  std::size_t too_old_ = 0;
  std::size_t other_done_ = 0;
  std::size_t other_length_ = 0;
  std::size_t planless_ = 0;
  std::string first_failure_;
};

}  // namespace leash::replay
