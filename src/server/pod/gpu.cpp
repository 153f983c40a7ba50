#include "server/pod/gpu.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

namespace leash::server {
namespace {

constexpr int kFailuresInARow = 2;
constexpr int kSlowPercent = 150;  // Of the pod's usual call, for a single row.
constexpr Duration kBetweenCopies = 100ms;
constexpr Duration kBriefRestart = 6s;  // With the proof of its batches.

Instant last_wanted(std::span<const PodRow> rows) {
  return std::ranges::max(rows | std::views::transform(&PodRow::wanted_until));
}

}  // namespace

bool is_garbled(const wire::ModelOutput& output) {
  return output.values().empty() ||
         !std::ranges::all_of(output.values(), [](float value) { return std::isfinite(value); });
}

Gpu::Gpu(std::string name, Model& model, Owner& owner, const Options& options, double phase,
         std::uint64_t seed)
    : owner_(owner),
      model_(model, *this, {options.slots, options.max_batch}, seed,
             [name, warn = options.warn](const std::string& text) {
               warn("GPU " + name + ": " + text);
             }),
      phase_(phase),
      view_{.name = std::move(name)} {
  model_.shun_slow_frames();
}

void Gpu::start(Instant now, std::vector<PodRow> rows, bool is_copy) {
  if (rows.size() > 1 && !std::exchange(is_phased_, true)) model_.hasten_trial(phase_);
  const CallId id{++runs_made_};
  const Instant wanted_until = last_wanted(rows);
  const Run& run = runs_[id] = {
      .rows = std::move(rows), .is_copy = is_copy, .started = now, .cancel_at = wanted_until};
  std::vector<ModelRow> given;
  given.reserve(run.rows.size());
  for (const PodRow& row : run.rows) given.push_back(row.for_model());
  model_.start(now, {.id = id,
                     .rows = given,
                     .budget = wanted_until - now,
                     .slow_frame = std::ranges::any_of(run.rows, &PodRow::slow_frame)});
}

void Gpu::start_trial(Instant now) {
  const bool has_slot = model_.lead() > 0s ? free_slots(now) > 0
                                           : ready_ && std::ssize(runs_) < model_.capacity().slots;
  if (!has_slot || !model_.start_trial(now, CallId{runs_made_ + 1})) return;
  runs_[CallId{++runs_made_}] = {.started = now, .cancel_at = now + kTrialBudget};
}

void Gpu::recall(Instant now, LinkId asker, std::uint64_t request) {
  for (Run& run : std::views::values(runs_)) {
    for (PodRow& row : run.rows) {
      if (row.asker != asker || row.answer.request() != request || run.is_copy) continue;
      row.wanted_until = std::min(row.wanted_until, now);
      if (run.cancel_at != kNever) run.cancel_at = last_wanted(run.rows);
    }
  }
}

bool Gpu::on_wrong_plan(LinkId asker, std::uint64_t request) {
  const auto plan = std::ranges::find(planned_, std::pair(asker, request));
  if (plan == planned_.end()) return false;
  planned_.erase(plan);
  wrong_share_ += 1.0 / kPlansInShare;
  return true;
}

void Gpu::on_timer(Instant now) {
  woken_ = now;
  model_.on_timer(now);
  for (auto& [id, run] : runs_) {
    if (now < run.cancel_at) continue;
    run.cancel_at = kNever;
    model_.cancel(now, id);
  }
}

Instant Gpu::next_timer() const {
  Instant next = model_.next_timer();
  if (model_.wants_next_at() > woken_) next = std::min(next, model_.wants_next_at());
  for (const Run& run : std::views::values(runs_)) next = std::min(next, run.cancel_at);
  return next;
}

GpuView::State Gpu::state(Instant now, Duration usual_call) const {
  if (!ready_) return GpuView::State::kCold;
  const auto hangs = [&](const Run& run) { return now - run.started > kLongestBudget; };
  if (std::ranges::count_if(std::views::values(runs_), hangs) >= model_.capacity().slots) {
    return GpuView::State::kHung;
  }
  if (failures_ >= kFailuresInARow || is_aside(now)) return GpuView::State::kFailing;
  return usual_call > 0s && model_.call_times().front() > usual_call * kSlowPercent / 100
             ? GpuView::State::kSlow
             : GpuView::State::kServing;
}

int Gpu::free_slots(Instant now) const {
  if (!ready_) return 0;
  if (now >= model_.wants_next_at()) return 1;
  return std::max(0, model_.capacity().slots - static_cast<int>(runs_.size()));
}

// A call that is overdue is taken to run on for as long again.
void Gpu::foresee_free_slots(Instant now, std::vector<Instant>& times) const {
  int idle = model_.capacity().slots;
  for (const Run& run : runs_ | std::views::values | std::views::reverse | std::views::take(idle)) {
    const int rows = run.rows.empty() ? kMaxBatch : static_cast<int>(run.rows.size());
    const Instant ends = run.started + model_.period_of(time_of(model_.call_times(), rows));
    times.push_back(now + std::chrono::abs(ends - now));
    --idle;
  }
  times.insert(times.end(), static_cast<std::size_t>(idle), now);
}

bool Gpu::may_take(const PodRow& row) const {
  const auto is_suspects = [](const Run& run) {
    return !run.rows.empty() && run.rows.front().vouched_since;
  };
  return !row.vouched_since || (answered_ >= *row.vouched_since &&
                                std::ranges::none_of(std::views::values(runs_), is_suspects));
}

bool Gpu::is_rested(Instant now) const {
  return ready_ && runs_.empty() && copied_ < now - kBetweenCopies;
}

GpuView Gpu::view() const {
  GpuView view = view_;
  view.model_version = version;
  view.state = standing;
  view.slots = model_.capacity().slots;
  view.call_times = model_.call_times();
  view.copies = model_.copies();
  view.known_rows = model_.known_rows();
  view.busy_slots = std::min(static_cast<int>(runs_.size()), view.slots);
  view.gathered = gathered;
  return view;
}

void Gpu::on_model_ready(Instant now, const std::string& /*named*/) {
  ready_ = true;
  failures_ = 0;
  aside_until_ = now;
  owner_.on_changed(now);
}

void Gpu::on_model_lost(Instant now) {
  if (ready_) awaited_until_ = now + kBriefRestart;
  ready_ = is_phased_ = false;
  owner_.on_changed(now);
}

void Gpu::on_model_done(Instant now, CallId id, ModelOutputs outputs) {
  auto ended = runs_.extract(id);
  if (!ended) return;
  Run& run = ended.mapped();
  const Duration took = std::max<Duration>(now - run.started - model_.waited(), 0s);
  view_.worked += took;
  if (run.is_copy) copied_ = now;
  if (!run.rows.empty()) judge(run, outputs);
  owner_.on_ended(now, *this, std::move(run), std::move(outputs), took);
}

// A call says nothing against the GPU if it was given up, or if its frame is known to be at fault.
void Gpu::judge(Run& run, const ModelOutputs& outputs) {
  const auto is_good = [](const RowOutput& output) { return output && !is_garbled(*output); };
  const auto is_busy = [](const RowOutput& output) {
    return !output && output.error().kind == Failure::kBusy;
  };
  const auto good = std::ranges::count_if(outputs, is_good);
  run.gpu_is_sound = good > 0 || failures_ == 0;
  if (good > 0) {
    failures_ = 0;
    if (run.cancel_at != kNever) answered_ = std::max(answered_, run.started);
  } else if (run.cancel_at != kNever && !run.rows.front().doubted &&
             !std::ranges::all_of(outputs, is_busy)) {
    failures_ = std::min(failures_ + 1, kFailuresInARow);
  }
  if (run.is_copy) return;
  if (wrong_share_ < 1.0 / kPlansInShare) aside_for_.clear();
  for (const PodRow& row : run.rows) {
    planned_.push_back({row.asker, row.answer.request()});
    wrong_share_ *= 1 - 1.0 / kPlansInShare;
  }
  ++view_.calls;
  view_.answered += good;
  view_.failed += std::ssize(outputs) - good;
}

}  // namespace leash::server
