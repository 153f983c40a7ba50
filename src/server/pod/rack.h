// A pod's GPUs: which of them serve, and how the usual one does.
#pragma once

#include <deque>
#include <span>
#include <string>
#include <vector>

#include "base/fading_mean.h"
#include "server/pod/gpu.h"

namespace leash::server {

class Rack {
 public:
  // `models` and `owner` must outlive it.
  Rack(std::span<Model* const> models, Gpu::Owner& owner, const Options& options,
       std::uint64_t seed);

  // Judges each GPU again. All that follows is as of the last survey.
  void survey(Instant now);
  // A relay has planned on a batch of so many.
  void on_planned(int rows) { planned_.add(rows, kRowsInMean); }
  // As Gpu's. It may set that GPU aside, from the next survey.
  void on_wrong_plan(Instant now, LinkId asker, std::uint64_t request);

  [[nodiscard]] std::deque<Gpu>& gpus() { return gpus_; }
  [[nodiscard]] const std::deque<Gpu>& gpus() const { return gpus_; }
  [[nodiscard]] bool takes_rows(const Gpu& gpu) const { return gpu.standing == best_; }
  // That of most of the GPUs that take rows. A tie changes nothing.
  [[nodiscard]] const std::string& version() const { return version_; }
  [[nodiscard]] int slots() const { return slots_; }  // Of the GPUs that take rows.
  [[nodiscard]] int hung_slots() const { return hung_slots_; }
  [[nodiscard]] double worth() const { return worth_; }  // Of slots(), in usual ones.
  [[nodiscard]] int slots_that_may_return() const { return may_return_; }
  [[nodiscard]] int free_slots(Instant now) const;
  // When a row is likely to start that has so many `ahead` of it.
  [[nodiscard]] Instant foresee_start(Instant now, int ahead) const;

  [[nodiscard]] CallTimes usual() const { return usual_; }
  [[nodiscard]] int usual_rows() const;
  [[nodiscard]] Duration usual_call() const { return time_of(usual_, usual_rows()); }
  // Of one row in a batch of so many.
  [[nodiscard]] Duration price_of(int rows) const;

  void describe(wire::Offer& offer) const;
  void describe(View& view) const;

 private:
  static constexpr int kRowsInMean = 64;

  void take_medians(Instant now);
  void choose_version();
  [[nodiscard]] double worth_of(const MeasuredModel& model) const;

  std::deque<Gpu> gpus_;
  FadingMean<> planned_;
  GpuView::State best_ = GpuView::State::kServing;
  std::string version_;
  int slots_ = 0;
  int hung_slots_ = 0;
  int may_return_ = 0;
  double worth_ = 0;
  std::vector<Duration> usual_{0s};
  int timed_ = 0;
  int copies_ = 1;
};

}  // namespace leash::server
