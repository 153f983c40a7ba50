// Stands between a server and its model. It times the model briefly before it calls it ready, and
// then times every call. If calls queue or the model changes, it takes it out for a full survey.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "server/curve.h"
#include "server/model.h"
#include "server/queue_watch.h"
#include "server/survey.h"

namespace leash::server {

class MeasuredModel final : public ModelListener {
 public:
  // The model's events must be passed to it. `model` and `listener` must outlive it.
  MeasuredModel(Model& model, ModelListener& listener, int most_calls, int most_rows);

  // As a Model's, within shape().
  void start(Instant now, const ModelCall& call);
  void cancel(Instant now, CallId call);

  // Call it a few times a second.
  void on_timer(Instant now);

  // It shrinks only while no call runs. After each change, the listener hears that it is ready.
  [[nodiscard]] Shape shape() const;
  // For a shape that overlaps: when the one running call is nearly over.
  [[nodiscard]] Instant wants_next_at() const;
  // The median time of a call of 1, 2, ... shape().rows rows. Zero: unknown.
  [[nodiscard]] const std::vector<Duration>& call_times() const { return call_times_; }
  [[nodiscard]] int timed() const { return curve_.timed(); }

  void on_model_ready(Instant now, const std::string& version) override;
  void on_model_lost(Instant now) override;
  void on_model_done(Instant now, CallId id, ModelOutputs outputs) override;

 private:
  // A call of the server's, or a trial. The model runs it in parts, with consecutive ids.
  struct Job {
    std::optional<CallId> call;
    std::size_t parts = 1;
    Instant started;
    ModelOutputs outputs;
    std::size_t ended = 0;
    std::vector<Duration> times;  // Of the parts that gave an output.
    bool alone = false;           // No other job ran as it started.
    bool cancelled = false;
    bool outlived = false;  // A trial whose survey is over. It still takes up slots.
  };

  void run(Instant now, const ModelCall& call, std::size_t parts);
  void end_call(Instant now, CallId call, Job job);
  [[nodiscard]] bool ends_one_by_one(Instant now, const Job& burst) const;
  void watch(Instant now, const Job& job, bool cut_short);
  void end_trial(Instant now, const Job& job);
  void go_on_surveying(Instant now);
  void end_survey(Instant now);
  void give_up_survey(Instant now);
  void resume(Instant now);
  [[nodiscard]] bool has_changed() const;
  void refresh_call_times();

  Model& model_;
  ModelListener& listener_;
  int most_calls_;
  int most_rows_;
  std::map<std::uint64_t, Job> jobs_;  // By the id of the first part.
  std::uint64_t parts_ = 0;
  bool ready_ = false;
  std::string version_;

  Shape shape_;
  Curve curve_;
  std::vector<Duration> call_times_;
  QueueWatch queue_watch_;
  Curve run_curve_;  // Of calls that overlap, less their wait for the one before.
  Instant last_end_;

  std::optional<Survey> survey_;
  bool on_trust_ = true;  // The first survey may be cut short.
  Instant serve_by_;
  Instant give_up_at_ = kNever;  // On a later one.
  int patience_ = 1;
  Curve trial_curve_;    // Of single calls.
  Curve burst_curve_;    // Of rows that are fanned out.
  Instant next_survey_;  // At the earliest.
  Duration survey_gap_;
  std::string surveyed_version_;
  Duration surveyed_time_{};  // Of one row.
  int failed_batches_ = 0;    // In a row.
};

}  // namespace leash::server
