#include "server/measured_model.h"

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace leash::server {
namespace {

// A survey takes the server out of service, so a model that keeps changing gets ever fewer.
constexpr Duration kFirstSurveyGap = 500ms;
constexpr Duration kLongestSurveyGap = 10min;
constexpr Duration kLongestStart = 1s;
constexpr int kNextAtPercent = 80;  // Of the median. Few calls end sooner.
constexpr int kSurveyCalls = 12;    // A full survey may take as long as so many calls of late.
constexpr int kMostPatience = 8;
constexpr double kSpeedUp = 1.7;
constexpr int kSettled = 11;  // So many calls give the time to within a few percent.
constexpr int kMostFailedBatches = 5;

bool has_output(const ModelOutputs& outputs) {
  return std::ranges::any_of(outputs, [](const auto& output) { return output.has_value(); });
}

}  // namespace

MeasuredModel::MeasuredModel(Model& model, ModelListener& listener, int most_calls, int most_rows)
    : model_(model),
      listener_(listener),
      most_calls_(most_calls),
      most_rows_(std::min(most_rows, kMaxBatch)),
      shape_{.slots = most_calls},
      survey_(std::in_place, most_calls_, most_rows_),
      survey_gap_(kFirstSurveyGap) {}

void MeasuredModel::start(Instant now, const ModelCall& call) {
  run(now, call, shape_.fan_out ? call.rows.size() : 1);
}

void MeasuredModel::run(Instant now, const ModelCall& call, std::size_t parts) {
  const bool alone = jobs_.empty();
  // A long call is more likely to be overlapped, so only its start may decide.
  for (auto& [first, job] : jobs_) {
    if (now - job.started <= curve_.median(1) / 4) job.alone = false;
  }
  jobs_[parts_ + 1] = {.call = call.trial ? std::nullopt : std::optional(call.id),
                       .parts = parts,
                       .started = now,
                       .outputs = ModelOutputs(call.rows.size(), tl::unexpected(Error{})),
                       .alone = alone};
  const std::size_t rows = call.rows.size() / parts;
  for (std::size_t part = 0; part < parts; ++part) {
    model_.start(now,
                 {CallId{++parts_}, call.rows.subspan(part * rows, rows), call.budget, call.trial});
  }
}

void MeasuredModel::cancel(Instant now, CallId call) {
  for (auto& [first, job] : jobs_) {
    if (job.call != call) continue;
    job.cancelled = true;
    for (std::size_t part = 0; part < job.parts; ++part) model_.cancel(now, CallId{first + part});
  }
}

// A model that is starting is kept waiting only if it plainly runs one call at a time. Any other
// gets all its slots at once, and the queue watch finds out if that was wrong.
void MeasuredModel::on_timer(Instant now) {
  if (survey_ && ready_ && now >= give_up_at_) return give_up_survey(now);
  if (!on_trust_ || !ready_ || !survey_ || most_calls_ == 1) return;
  const Job* trial = jobs_.empty() ? nullptr : &jobs_.begin()->second;
  const bool in_burst = trial != nullptr && trial->parts > 1;
  if (in_burst ? !ends_one_by_one(now, *trial) : now >= serve_by_) end_survey(now);
}

bool MeasuredModel::ends_one_by_one(Instant now, const Job& burst) const {
  const Duration longest = trial_curve_.median(1) * 8 / 5;
  Duration last{};
  for (const Duration time : burst.times) {
    const Duration gap = time - std::exchange(last, time);
    if (gap > longest || gap < longest / 3) return false;
  }
  return now - burst.started - last <= longest;
}

Instant MeasuredModel::wants_next_at() const {
  if (!shape_.overlap || survey_ || jobs_.size() != 1) return kNever;
  const Job& job = jobs_.begin()->second;
  const auto rows = static_cast<int>(job.parts);
  const bool first_went_ahead = job.started >= last_end_ && rows > 1;
  return std::max(job.started, last_end_) + (first_went_ahead ? run_curve_.median(1) : 0s) +
         run_curve_.median(rows) * kNextAtPercent / 100;
}

Shape MeasuredModel::shape() const {
  Shape shape = shape_;
  for (const auto& [first, job] : jobs_) {
    if (!job.outlived) continue;
    shape.slots = std::max(0, shape.slots - static_cast<int>(job.parts - job.ended));
  }
  return shape;
}

void MeasuredModel::on_model_ready(Instant now, const std::string& version) {
  ready_ = true;
  version_ = version;
  serve_by_ = now + kLongestStart;
  survey_ ? go_on_surveying(now) : listener_.on_model_ready(now, version);
}

void MeasuredModel::on_model_lost(Instant now) {
  ready_ = false;
  listener_.on_model_lost(now);
}

void MeasuredModel::on_model_done(Instant now, CallId id, ModelOutputs outputs) {
  auto found = jobs_.upper_bound(static_cast<std::uint64_t>(id));
  if (found == jobs_.begin()) return;
  auto& [first, job] = *--found;
  const std::size_t part = static_cast<std::uint64_t>(id) - first;
  if (part >= job.parts) return;
  // With a row too many or too few, nobody knows whose the others are.
  if (outputs.size() * job.parts == job.outputs.size() && has_output(outputs)) {
    job.times.push_back(now - job.started);
    std::ranges::move(outputs, &job.outputs[part * outputs.size()]);
  }
  ++job.ended;
  if (!job.call) on_timer(now);
  if (job.outlived && !survey_ && ready_) listener_.on_model_ready(now, version_);
  if (job.ended < job.parts) return;
  Job ended = std::move(jobs_.extract(found).mapped());
  if (const std::optional<CallId> call = ended.call) {
    end_call(now, *call, std::move(ended));
  } else {
    end_trial(now, ended);
  }
  if (survey_) go_on_surveying(now);
}

void MeasuredModel::end_call(Instant now, CallId call, Job job) {
  const auto rows = static_cast<int>(job.outputs.size());
  const bool failed = job.times.empty();
  // A model that is told its budget may give up just before it is cancelled.
  const bool cut_short = failed && (job.cancelled || now - job.started > curve_.median(rows));
  if (!failed || cut_short) {
    curve_.add({now, rows, now - job.started, cut_short});
    refresh_call_times();
    if (shape_.slots > 1 && !survey_) watch(now, job, cut_short);
  }
  const Instant free_since = std::exchange(last_end_, now);
  if (shape_.overlap && !failed && (rows == 1 || job.started < free_since)) {
    run_curve_.add({now, rows, now - std::max(job.started, free_since)});
  }
  if (rows > 1) failed_batches_ = failed && !job.cancelled ? failed_batches_ + 1 : 0;
  if (!survey_ && now >= next_survey_ && has_changed()) {
    survey_.emplace(most_calls_, most_rows_);
    queue_watch_ = {};
    give_up_at_ = now + patience_ * std::max(kLongestStart, kSurveyCalls * curve_.median(1));
    listener_.on_model_lost(now);
  }
  listener_.on_model_done(now, call, std::move(job.outputs));
}

void MeasuredModel::watch(Instant now, const Job& job, bool cut_short) {
  const double scale = curve_.shape(static_cast<int>(job.outputs.size()));
  queue_watch_.add(to_seconds(std::max(now - job.started, Duration(1ms))) / scale, job.alone,
                   cut_short);
}

bool MeasuredModel::has_changed() const {
  if (version_ != surveyed_version_ && (most_rows_ > 1 || shape_.slots < most_calls_)) return true;
  if (failed_batches_ >= kMostFailedBatches) return true;
  if (shape_.slots > 1 && queue_watch_.sees_a_queue()) return true;
  // It may have been busy with other work when its slots were taken away.
  return shape_.slots < most_calls_ && timed() >= kSettled &&
         curve_.median(1) * kSpeedUp < surveyed_time_;
}

void MeasuredModel::end_trial(Instant now, const Job& job) {
  if (job.outputs.size() == 1 && !job.times.empty()) watch(now, job, false);
  if (!survey_ || job.outlived) return;
  if (job.parts > 1) on_trust_ = false;
  if (job.times.size() == job.parts) {
    const Curve::Sample sample{now, static_cast<int>(job.outputs.size()), job.times.back()};
    if (job.parts == 1) trial_curve_.add(sample);
    if (job.parts == job.outputs.size()) burst_curve_.add(sample);
  }
  survey_->report(job.times);
}

void MeasuredModel::go_on_surveying(Instant now) {
  if (!survey_ || !ready_ || !jobs_.empty()) return;
  if (const auto trial = survey_->next(); trial && (!on_trust_ || now < serve_by_)) {
    const wire::Observation blank;
    const std::vector rows(static_cast<std::size_t>(trial->calls * trial->rows),
                           ModelRow{.observation = blank});
    return run(now, {.rows = rows, .trial = true}, static_cast<std::size_t>(trial->calls));
  }
  end_survey(now);
}

void MeasuredModel::end_survey(Instant now) {
  const Shape before = std::exchange(shape_, survey_->shape());
  const Curve trials = shape_.fan_out && !shape_.overlap ? burst_curve_ : trial_curve_;
  run_curve_ = trial_curve_;
  // Real calls are the better guide, if they were made in the same way.
  if (shape_ != before || timed() < kSettled) curve_ = trials;
  refresh_call_times();
  resume(now);
}

// Calls from a heavy tail could hold it up for long. If there is a queue, it will show again.
void MeasuredModel::give_up_survey(Instant now) {
  patience_ = std::min(2 * patience_, kMostPatience);
  resume(now);
}

void MeasuredModel::resume(Instant now) {
  survey_.reset();
  on_trust_ = false;
  give_up_at_ = kNever;
  for (auto& [first, job] : jobs_) job.outlived = !job.call;
  burst_curve_ = trial_curve_ = {};
  surveyed_time_ = curve_.median(1);
  surveyed_version_ = version_;
  failed_batches_ = 0;
  next_survey_ = now + std::exchange(survey_gap_, std::min(4 * survey_gap_, kLongestSurveyGap));
  listener_.on_model_ready(now, version_);
}

void MeasuredModel::refresh_call_times() {
  call_times_.clear();
  for (int rows = 1; rows <= shape_.rows; ++rows) call_times_.push_back(curve_.median(rows));
}

}  // namespace leash::server
