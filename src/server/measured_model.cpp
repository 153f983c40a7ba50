#include "server/measured_model.h"

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace leash::server {
namespace {

// A survey takes the server out of service, so a model that keeps changing gets ever fewer.
constexpr Duration kFirstSurveyGap = 2s;
constexpr Duration kLongestSurveyGap = 10min;
constexpr double kChange = 1.3;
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
  jobs_[parts_ + 1] = {.call = call.trial ? std::nullopt : std::optional(call.id),
                       .parts = parts,
                       .started = now,
                       .outputs = ModelOutputs(call.rows.size(), tl::unexpected(Error{}))};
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

void MeasuredModel::on_model_ready(Instant now, const std::string& version) {
  ready_ = true;
  version_ = version;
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
  if (++job.ended < job.parts) return;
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
  }
  if (rows > 1) failed_batches_ = failed && !job.cancelled ? failed_batches_ + 1 : 0;
  if (!survey_ && now >= next_survey_ && has_changed()) {
    survey_.emplace(most_calls_, most_rows_);
    listener_.on_model_lost(now);
  }
  listener_.on_model_done(now, call, std::move(job.outputs));
}

// Calls that queue look like a model that has slowed. One that has sped up may have been busy with
// other work when it was surveyed.
bool MeasuredModel::has_changed() const {
  if (most_calls_ == 1 && most_rows_ == 1) return false;
  if (version_ != surveyed_version_ || failed_batches_ >= kMostFailedBatches) return true;
  if (timed() < kSettled || surveyed_time_ == 0s) return false;
  const double ratio = to_seconds(curve_.median(1)) / to_seconds(surveyed_time_);
  return (ratio > kChange && shape_.slots > 1) ||
         (ratio < 1 / (kChange * kChange) && shape_.slots < most_calls_);
}

void MeasuredModel::end_trial(Instant now, const Job& job) {
  if (!survey_) return;
  if (job.times.size() == job.parts) {
    const Curve::Sample sample{now, static_cast<int>(job.outputs.size()), job.times.back()};
    if (job.parts == 1) trial_curve_.add(sample);
    if (job.parts == job.outputs.size()) burst_curve_.add(sample);
  }
  survey_->report(job.times);
}

void MeasuredModel::go_on_surveying(Instant now) {
  if (!survey_ || !ready_ || !jobs_.empty()) return;
  if (const std::optional<Trial> trial = survey_->next()) {
    const wire::Observation blank;
    const std::vector rows(static_cast<std::size_t>(trial->calls * trial->rows),
                           ModelRow{.observation = blank});
    return run(now, {.rows = rows, .trial = true}, static_cast<std::size_t>(trial->calls));
  }
  const Shape before = std::exchange(shape_, survey_->shape());
  survey_.reset();
  const Curve trials = shape_.fan_out ? burst_curve_ : trial_curve_;
  burst_curve_ = trial_curve_ = {};
  // Real calls are the better guide, if they were made in the same way.
  if (shape_ != before || timed() < kSettled) curve_ = trials;
  refresh_call_times();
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
