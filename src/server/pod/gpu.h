// One GPU of a pod: its model, with its own proof and curve, and the calls that it runs.
#pragma once

#include <boost/circular_buffer.hpp>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/backoff.h"
#include "server/measured_model.h"
#include "server/pod/batcher.h"
#include "server/row.h"
#include "server/server.h"

namespace leash::server {

struct PodRow : Row {
  LinkId asker{};
  Seat seat;
  bool doubted = false;  // Its robot's frames are known to fail, or to be slow.
  // Of a suspect's frame: the GPU must have answered a call that began since then. See
  // wire::Request.
  std::optional<Instant> vouched_since;
};

class Gpu final : private ModelListener {
 public:
  // With no rows it is a trial.
  struct Run {
    std::vector<PodRow> rows;
    bool is_copy = false;       // It only shows how the GPU does, and its answers go nowhere.
    bool gpu_is_sound = false;  // At its end: this call or the one before had a good answer.
    Instant started;
    Instant cancel_at = kNever;
  };

  class Owner {
   public:
    virtual ~Owner() = default;
    // Its model has come or gone.
    virtual void on_changed(Instant now) = 0;
    // Of the call's time, it `took` so long in the model itself.
    virtual void on_ended(Instant now, Gpu& gpu, Run run, ModelOutputs outputs, Duration took) = 0;
  };

  // `model` and `owner` must outlive it. A pod's GPUs run batches in step, and would all go on
  // trial at once. So each has its own `phase`, from 0 to 1.
  Gpu(std::string name, Model& model, Owner& owner, const Options& options, double phase,
      std::uint64_t seed);

  [[nodiscard]] MeasuredModel& model() { return model_; }
  [[nodiscard]] const MeasuredModel& model() const { return model_; }

  void start(Instant now, std::vector<PodRow> rows, bool is_copy = false);
  // Gives a free slot to a trial, if one is due.
  void start_trial(Instant now);
  // The call is cancelled once none of its rows is wanted.
  void recall(Instant now, LinkId asker, std::uint64_t request);
  // A relay says that this plan broke limits that other plans keep. False if another GPU made it.
  bool on_wrong_plan(LinkId asker, std::uint64_t request);
  // Only relays can see it mend, so it gets rows again after a while.
  void set_aside(Instant now) { aside_until_ = now + aside_for_.lengthen(); }
  void on_timer(Instant now);
  [[nodiscard]] Instant next_timer() const;

  // Beside a pod whose usual call takes so long. Zero: unknown.
  [[nodiscard]] GpuView::State state(Instant now, Duration usual_call) const;
  [[nodiscard]] int free_slots(Instant now) const;
  // Adds the time at which each of its slots is likely to take its next call.
  void foresee_free_slots(Instant now, std::vector<Instant>& times) const;
  // It has only just lost its model, which may well be restarting.
  [[nodiscard]] bool may_return(Instant now) const { return !ready_ && now < awaited_until_; }
  // If it fails with a suspect's frame, no other frame and no earlier fault must explain that.
  [[nodiscard]] bool may_take(const PodRow& row) const;
  // The share of its latest plans that relays have found wrong.
  [[nodiscard]] double wrong_share() const { return wrong_share_; }
  [[nodiscard]] bool is_aside(Instant now) const { return now < aside_until_; }
  // It is idle, and its last copy is long enough ago.
  [[nodiscard]] bool is_rested(Instant now) const;
  [[nodiscard]] const std::map<CallId, Run>& runs() const { return runs_; }
  [[nodiscard]] GpuView view() const;

  std::string version;
  GpuView::State standing = GpuView::State::kCold;  // Its pod keeps this and the next.
  Duration gathered{};

 private:
  static constexpr int kPlansInShare = 16;

  void on_model_ready(Instant now, const std::string& named) override;
  void on_model_lost(Instant now) override;
  void on_model_done(Instant now, CallId id, ModelOutputs outputs) override;
  void judge(Run& run, const ModelOutputs& outputs);

  Owner& owner_;
  MeasuredModel model_;
  std::map<CallId, Run> runs_;
  std::uint64_t runs_made_ = 0;
  double phase_;
  bool is_phased_ = false;
  bool ready_ = false;
  Instant awaited_until_ = Instant::min();
  int failures_ = 0;                   // Of calls, in a row.
  Instant answered_ = Instant::min();  // When the latest call began that ended well.
  boost::circular_buffer<std::pair<LinkId, std::uint64_t>> planned_{4 * kMaxBatch};  // Requests.
  double wrong_share_ = 0;
  Instant aside_until_ = Instant::min();
  Backoff aside_for_{1s, 16s};
  Instant copied_ = Instant::min();
  Instant woken_ = Instant::min();
  GpuView view_;
};

// It is no plan at all. Whether it suits its robot is for a relay to say.
[[nodiscard]] bool is_garbled(const wire::ModelOutput& output);

}  // namespace leash::server
