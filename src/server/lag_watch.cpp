#include "server/lag_watch.h"

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>

#include "base/random.h"

namespace leash::server {
namespace {

constexpr CallId kLagTrialCall{~std::uint64_t{0} - 1};
constexpr int kCallsPerRepeat = 400;
constexpr int kMostCredit = 32 * kCallsPerRepeat;
// Sound plans jump too, but seldom together. A lag makes a second jump within so many calls, and
// half of the credit is kept for that.
constexpr std::size_t kCallsBetweenJumps = 8;
// Made-up tasks may mean nothing to a model, so the first real change of task is repeated too. If
// the made-up frames showed nothing, so many changes are.
constexpr int kNewTaskRepeats = 3;
constexpr int kCallsBetweenNewTasks = 8;
constexpr std::size_t kMostSeen = 32;
// Of a model that is known to vary.
constexpr int kMostDoubtOfRandom = 3;
// However often a random model is tried, that takes 1% of its calls at most.
constexpr int kCreditPerTrialCall = 100;

tl::unexpected<Failure> in_doubt() {
  return tl::unexpected(Failure({"the model gave one frame two different answers"}));
}

}  // namespace

void LagWatch::open(Instant now, ModelListener& listener) {
  listener_ = &listener;
  model_->open(now, *this);
}

void LagWatch::start(Instant now, const ModelCall& call) {
  Call& kept = calls_[call.id] = {.started = now, .budget = call.budget};
  for (const ModelRow& row : call.trial ? std::span<const ModelRow>() : call.rows) {
    const wire::Observation& frame = row.observation;
    kept.rows.push_back(
        {row.whose(), stable_hash(frame.instruction(), frame.goal_digest()),
         call.rows.size() == 1 ? std::make_shared<wire::Observation>(frame) : nullptr});
  }
  model_->start(now, call);
}

void LagWatch::cancel(Instant now, CallId call) {
  if (const auto kept = calls_.find(call); kept != calls_.end() && !kept->second.is_repeat) {
    kept->second.is_cancelled = true;
    model_->cancel(now, call);
  }
}

bool LagWatch::start_check(Instant now, CallId call) {
  if (due_ && held_.empty()) {
    held_.push_back(*std::exchange(due_, std::nullopt));
    held_.front().id = call;
    repeat(now);
    return true;
  }
  if (!model_->start_check(now, call)) return false;
  calls_[call] = {};
  return true;
}

void LagWatch::on_model_ready(Instant now, const std::string& version) {
  const bool was_lost = !std::exchange(version_, version);
  if (has_joined_) return listener_->on_model_ready(now, version);
  is_newcomer_ = true;
  if (!trial_ || (was_lost && version != trial_->version() && !trial_->version().empty())) {
    trial_.emplace(model_->stated_width());
  }
  if (!is_accused_) make_up_frames();
  go_on_with_trial(now);
}

void LagWatch::make_up_frames() {
  // The adapter adds no spaces to these two's instructions.
  wire::Observation first = make_up_frame(2).value_or(wire::Observation());
  wire::Observation second = make_up_frame(5).value_or(wire::Observation());
  if (!keeps_to_one_task_) second.set_instruction(kOtherTask);
  frames_ = {std::make_shared<wire::Observation>(std::move(first)),
             std::make_shared<wire::Observation>(std::move(second))};
}

void LagWatch::on_model_lost(Instant now) {
  version_.reset();
  if (std::exchange(has_joined_, false)) listener_->on_model_lost(now);
}

void LagWatch::on_model_replied(Instant at, CallId id) {
  if (id != kLagTrialCall && !calls_.at(id).is_repeat) listener_->on_model_replied(at, id);
}

void LagWatch::ask(Instant now, CallId id, const Frame& frame, Duration budget) {
  const ModelRow row{.observation = *frame};
  model_->start(now, {.id = id, .rows = {&row, 1}, .budget = budget, .trial = true});
}

// No other call may come between a trial's.
void LagWatch::go_on_with_trial(Instant now) {
  if (!trial_ || !version_ || !calls_.empty()) return;
  if (trial_->verdict() != LagTrial::Verdict::kOpen) return end_trial(now);
  calls_[kLagTrialCall] = {};
  ask(now, kLagTrialCall, frames_.at(trial_->next()), kTrialBudget);
}

void LagWatch::end_trial(Instant now) {
  const LagTrial trial = *std::exchange(trial_, std::nullopt);
  if (trial.verdict() == LagTrial::Verdict::kLags) {
    is_accused_ = true;
    return warn_(fmt::format("{}. It is out of service until it is restarted", kLagsComplaint));
  }
  const bool is_random = trial.verdict() == LagTrial::Verdict::kRandom;
  const bool was_accused = !is_newcomer_;
  is_accused_ = false;
  if (was_accused) {
    warn_("no trial showed the model's answers to depend on earlier calls, so it serves again");
  }
  likeness_ = trial.likeness();
  seen_.clear();
  due_.reset();
  doubt_ = 0;
  most_doubt_ = is_random || was_accused ? kMostDoubtOfRandom : 0;
  credit_ = was_accused ? -kCreditPerTrialCall * trial.calls() : kMostCredit;
  calls_since_repeat_ = 0;
  new_tasks_to_repeat_ = trial.verdict() == LagTrial::Verdict::kExact ? 1 : kNewTaskRepeats;
  calls_until_new_task_ = 0;
  join(now);
}

void LagWatch::join(Instant now) {
  is_newcomer_ = false;
  keeps_to_one_task_ = false;
  has_joined_ = true;
  listener_->on_model_ready(now, *version_);
}

void LagWatch::on_model_done(Instant now, CallId id, ModelOutputs outputs) {
  Call call = std::move(calls_.extract(id).mapped());
  if (id == kLagTrialCall) {
    take_trial_answer(now, outputs.front());
  } else if (call.is_repeat) {
    end_repeat(now, outputs.front());
  } else if (is_accused_) {
    listener_->on_model_done(now, id, ModelOutputs(outputs.size(), in_doubt()));
  } else {
    end_call(now, id, std::move(call), std::move(outputs));
  }
  go_on_with_trial(now);
}

void LagWatch::take_trial_answer(Instant now, const RowOutput& output) {
  // A model may know only a few tasks.
  if (!output && !is_accused_ && trial_->next() == 1 && !std::exchange(keeps_to_one_task_, true)) {
    trial_.emplace(model_->stated_width());
    return make_up_frames();
  }
  const std::string load = output ? output->version().load() : "";
  const bool has_passed = load == std::exchange(load_, load) && !load.empty() && !is_accused_;
  if (!has_passed || trial_->calls() > 0 || !version_) return trial_->take(output);
  // Only the way to the model was lost.
  trial_.reset();
  join(now);
}

void LagWatch::end_call(Instant now, CallId id, Call call, ModelOutputs outputs) {
  credit_ = std::min(credit_ + 1, kMostCredit);
  calls_since_repeat_ = std::min(calls_since_repeat_ + 1, kCallsPerRepeat);
  for (std::size_t place = 0; place < std::min(call.rows.size(), outputs.size()); ++place) {
    Seen& row = call.rows[place];
    row.answer = plan_in(outputs[place]);
    if (row.answer.plan.empty() || row.robot.first.empty()) continue;
    if (row.frame && has_joined_ && !call.is_cancelled) {
      row.has_jumped = looks_like_anothers(row);
      const bool is_suspect = doubts(row) || row.has_jumped;
      if (held_.empty() ? is_worth_a_repeat(row) : is_suspect) {
        calls_since_repeat_ = 0;
        Held held{id, row, call.budget, outputs.front()};
        if (is_suspect || 2 * (now - call.started) < call.budget) return hold(now, std::move(held));
        due_ = std::move(held);
      }
    }
    note(std::move(row));
  }
  listener_->on_model_done(now, id, std::move(outputs));
}

void LagWatch::hold(Instant now, Held held) {
  listener_->on_model_replied(now, held.id);
  held_.push_back(std::move(held));
  if (held_.size() == 1) repeat(now);
}

void LagWatch::note(Seen row) {
  if (seen_.size() == kMostSeen) seen_.pop_back();
  seen_.push_front(std::move(row));
}

bool LagWatch::has_served_others(const Seen& row) const {
  return std::ranges::any_of(seen_, [&](const Seen& other) { return other.robot != row.robot; });
}

// While the doubted robot calls alone, its repeats soon stop, and the doubt waits for another
// robot.
bool LagWatch::doubts(const Seen& row) const {
  return doubt_ > 0 && (row.robot != doubted_ || has_served_others(row));
}

// It takes the price from the credit.
bool LagWatch::is_worth_a_repeat(const Seen& row) {
  calls_until_new_task_ = std::max(0, calls_until_new_task_ - 1);
  if (new_tasks_to_repeat_ > 0 && calls_until_new_task_ == 0 && !seen_.empty() &&
      seen_.front().task != row.task) {
    --new_tasks_to_repeat_;
    calls_until_new_task_ = kCallsBetweenNewTasks;
    return true;
  }
  const bool follows_jump =
      std::ranges::any_of(seen_ | std::views::take(kCallsBetweenJumps), &Seen::has_jumped);
  const int spare = credit_ - (follows_jump ? 0 : kMostCredit / 2);
  if (doubts(row) || (row.has_jumped && spare >= kCallsPerRepeat)) {
    credit_ -= kCallsPerRepeat;
    return true;
  }
  return calls_since_repeat_ == kCallsPerRepeat && credit_ >= kCallsPerRepeat;
}

// Its plan has jumped, though its task is the same, to one that another robot has just had.
bool LagWatch::looks_like_anothers(const Seen& row) const {
  constexpr double kNearer = 3;
  const auto own = std::ranges::find(seen_, row.robot, &Seen::robot);
  if (own == seen_.end() || own->task != row.task) return false;
  const double jump = likeness_.gap(row.answer, own->answer);
  return jump > Likeness::kWrongGap && std::ranges::any_of(seen_, [&](const Seen& other) {
           return other.robot != row.robot &&
                  kNearer * likeness_.gap(row.answer, other.answer) < jump;
         });
}

void LagWatch::repeat(Instant now) {
  const Held& held = held_.front();
  calls_[held.id] = {.is_repeat = true};
  ask(now, held.id, held.row.frame, held.budget);
}

void LagWatch::end_repeat(Instant now, const RowOutput& again) {
  const Held& first = held_.front();
  const Answer second = plan_in(again);
  bool differs = false;
  // Another version may well answer otherwise.
  if (!second.plan.empty() && again->version().name() == first.output->version().name()) {
    differs = most_doubt_ == 0 ? likeness_.are_distinct(second, first.row.answer)
                               : likeness_.judge(second, first.row.answer).has_value();
    // Robots that take turns on several slots can put the same frame before it again. But they
    // are all held by now, so nothing comes before one more repeat.
    if (!differs && held_.size() > 1 && !std::exchange(repeats_again_, true)) return repeat(now);
    // A robot whose call failed asks again at once, and even a lag then gives it its own plan.
    if (differs || first.row.robot != doubted_) {
      doubt_ = std::max(0, doubt_ + (differs ? 1 : -1));
      doubted_ = differs && has_served_others(first.row) ? first.row.robot : RobotKey();
    }
    // The jumps of a model that picks among far-apart plans would use any credit up.
    if (differs) credit_ = std::min(credit_, 0);
    if (doubt_ > most_doubt_ && has_joined_) accuse(now, first.row, second);
  }
  repeats_again_ = false;
  for (Held& held : std::exchange(held_, {})) {
    if (!differs) note(std::move(held.row));
    listener_->on_model_done(now, held.id, {differs ? in_doubt() : std::move(held.output)});
  }
}

void LagWatch::accuse(Instant now, const Seen& row, const Answer& repeated) {
  // The trial needs a second frame whose answer differs, as another task's or robot's may. Under
  // a lag, the row's own answer is the repeated one.
  const auto unlikeness = [&](const Seen& other) {
    return std::tuple(other.frame != nullptr && other.frame != row.frame, other.task != row.task,
                      other.robot != row.robot, likeness_.gap(other.answer, repeated));
  };
  const auto other = std::ranges::max_element(seen_, {}, unlikeness);
  frames_ = {row.frame, other != seen_.end() && other->frame ? other->frame : frames_[1]};
  is_accused_ = true;
  trial_.emplace(model_->stated_width());
  warn_(
      "the model gave one frame two different answers. It leaves the pool while a trial shows "
      "whether its answers depend on earlier calls");
  has_joined_ = false;
  listener_->on_model_lost(now);
}

}  // namespace leash::server
