// Keeps a model out of service if its answers depend on earlier calls.
//
// A model joins once it has passed a LagTrial on made-up frames. After that, a few real frames go
// to the model twice before their answer leaves: chiefly those whose plan looks like another
// robot's. If the two answers differ, the model leaves the pool for a trial on real frames. Batches
// need none of this, since each has a known row. See journal/lagging-models.md.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "server/model.h"
#include "server/proof/lag_trial.h"

namespace leash::server {

class LagWatch final : public Model, private ModelListener {
 public:
  LagWatch(std::unique_ptr<Model> model, Warn warn)
      : warn_(std::move(warn)), model_(std::move(model)) {}

  void open(Instant now, ModelListener& listener) override;
  void start(Instant now, const ModelCall& call) override;
  void prepare(const wire::Observation& row) override { model_->prepare(row); }
  void cancel(Instant now, CallId call) override;
  bool start_check(Instant now, CallId call) override;
  std::optional<wire::Observation> make_up_frame(std::size_t number) override {
    return model_->make_up_frame(number);
  }
  [[nodiscard]] TaskInputs task_inputs() const override { return model_->task_inputs(); }
  [[nodiscard]] Sensors sensors() const override { return model_->sensors(); }
  [[nodiscard]] int stated_width() override { return model_->stated_width(); }
  [[nodiscard]] Duration lead() const override { return model_->lead(); }

 private:
  using Frame = std::shared_ptr<const wire::Observation>;

  struct Seen {
    RobotKey robot;
    std::uint64_t task = 0;
    Frame frame;  // Null if it was in a batch.
    Answer answer;
    bool has_jumped = false;  // To another robot's plan.
  };
  struct Call {
    std::vector<Seen> rows;  // None, unless it is a real call.
    Instant started;
    Duration budget{};
    bool is_cancelled = false;
    bool is_repeat = false;
  };
  // An answer that waits for a repeat.
  struct Held {
    CallId id;
    Seen row;
    Duration budget;
    RowOutput output;
  };

  void on_model_ready(Instant now, const std::string& version) override;
  void on_model_lost(Instant now) override;
  void on_model_done(Instant now, CallId id, ModelOutputs outputs) override;
  void on_model_replied(Instant at, CallId id) override;

  void ask(Instant now, CallId id, const Frame& frame, Duration budget);
  void make_up_frames();
  void go_on_with_trial(Instant now);
  void take_trial_answer(Instant now, const RowOutput& output);
  void end_trial(Instant now);
  void join(Instant now);
  void end_call(Instant now, CallId id, Call call, ModelOutputs outputs);
  void hold(Instant now, Held held);
  void note(Seen row);
  [[nodiscard]] bool has_served_others(const Seen& row) const;
  [[nodiscard]] bool doubts(const Seen& row) const;
  bool is_worth_a_repeat(const Seen& row);
  [[nodiscard]] bool looks_like_anothers(const Seen& row) const;
  void repeat(Instant now);
  void end_repeat(Instant now, const RowOutput& again);
  void accuse(Instant now, const Seen& row, const Answer& repeated);

  Warn warn_;
  ModelListener* listener_ = nullptr;
  std::optional<std::string> version_;  // While the model is ready.
  bool has_joined_ = false;
  std::map<CallId, Call> calls_;

  std::optional<LagTrial> trial_;
  std::array<Frame, 2> frames_;
  bool keeps_to_one_task_ = false;  // In this trial, since the model failed on another.
  bool is_accused_ = false;  // `frames_` got wrong answers, and no trial has cleared them since.
  bool is_newcomer_ = true;  // It has not served since it was last ready.
  std::string load_;         // That passed the last trial. Empty: the model names none.

  Likeness likeness_;
  std::deque<Seen> seen_;  // The newest first.
  int credit_ = 0;         // For repeats, in calls.
  int calls_since_repeat_ = 0;
  int new_tasks_to_repeat_ = 0;
  int calls_until_new_task_ = 0;
  std::vector<Held> held_;   // The frame of the first is with the model.
  std::optional<Held> due_;  // It had no time to wait, so its repeat takes an idle slot.
  bool repeats_again_ = false;
  int doubt_ = 0;  // Repeats that differed, less those that have agreed since.
  int most_doubt_ = 0;
  RobotKey doubted_;  // Its repeat differed among other robots, and no other's has come since.
  std::unique_ptr<Model> model_;  // Last, so that it ends first.
};

}  // namespace leash::server
