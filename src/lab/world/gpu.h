// One GPU's model as its server sees it, under the faults that strike the model and spare the
// server's process. The server learns of them as it would from a real adapter. Every Instant is a
// reading of the server's Node::clock.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "lab/scenario/scenario.h"
#include "lab/world/fake_model.h"
#include "server/model.h"

namespace leash::lab {

class Gpu final : public server::Model, private server::ModelListener {
 public:
  // An adapter gives a silent model up after so long, unless its config says otherwise.
  static constexpr Duration kSilence = 10s;

  // Gives a model that has just been loaded.
  using Load = std::function<std::shared_ptr<server::Model>(std::uint64_t seed)>;

  // `scenario` must outlive it. With no `load`, the model is a FakeModel. `on_timer_moved` comes
  // whenever next_timer() may have changed.
  Gpu(
      const Scenario& scenario, NodeIndex gpu, std::uint64_t seed, Load load = {},
      std::function<void()> on_timer_moved = [] {});

  void open(Instant now, server::ModelListener& listener) override;
  void start(Instant now, const server::ModelCall& call) override;
  void prepare(const wire::Observation& row) override { model_->prepare(row); }
  void cancel(Instant now, server::CallId call) override;
  bool start_check(Instant now, server::CallId call) override;
  std::optional<wire::Observation> make_up_frame(std::size_t number) override {
    return model_->make_up_frame(number);
  }
  [[nodiscard]] server::TaskInputs task_inputs() const override { return model_->task_inputs(); }
  int stated_width() override { return model_->stated_width(); }
  [[nodiscard]] Duration lead() const override;

  // For whoever drives the model, never for the server.
  [[nodiscard]] Instant next_timer() const;
  void on_timer(Instant now);

 private:
  // The later of two that are in force holds.
  enum class State : std::uint8_t { kWell, kDraining, kPaused, kUnpowered, kKilled };

  struct Reply {
    Instant arrives;
    server::CallId call;
    server::ModelOutputs outputs;
  };

  [[nodiscard]] State state_at(Duration time) const;
  [[nodiscard]] bool is_silent() const { return state_ >= State::kPaused; }
  void load();
  void enter(Instant now, State state);
  void await_answer(Instant now, server::CallId call, std::size_t rows);
  [[nodiscard]] Instant next_reply() const;
  void deliver_replies(Instant now);
  void leave(Instant now);
  void hang_up(Instant now);

  void on_model_ready(Instant now, const std::string& version) override;
  void on_model_lost(Instant now) override;
  void on_model_done(Instant now, server::CallId call, server::ModelOutputs outputs) override;
  void on_model_replied(Instant at, server::CallId call) override;

  const Scenario& scenario_;
  NodeIndex gpu_;
  const SkewedClock& clock_;
  std::uint64_t seed_;  // Of the next load.
  Load load_;
  std::function<void()> on_timer_moved_;
  std::deque<Duration> changes_;  // When its faults are made and undone.
  server::ModelListener* listener_ = nullptr;

  std::shared_ptr<server::Model> model_;
  FakeModel* fake_ = nullptr;  // The same, if it is one.
  Duration way_{};
  State state_ = State::kWell;
  bool ended_ = false;                  // The model's process has, so it returns as a new load.
  std::optional<std::string> version_;  // While the model itself is ready.
  bool serving_ = false;                // As the listener last heard, with the version below.
  std::string told_;
  std::map<server::CallId, std::size_t> rows_;  // Of each call that is under way.
  std::deque<Reply> replies_;                   // On their way, or held by a pause.
  Instant gives_up_at_ = kNever;
};

}  // namespace leash::lab
