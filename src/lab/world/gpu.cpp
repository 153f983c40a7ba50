#include "lab/world/gpu.h"

#include <algorithm>
#include <utility>

namespace leash::lab {

Gpu::Gpu(const Scenario& scenario, NodeIndex gpu, std::uint64_t seed, Load load,
         std::function<void()> on_timer_moved)
    : scenario_(scenario),
      gpu_(gpu),
      clock_(scenario.nodes[gpu].clock),
      seed_(seed),
      load_(std::move(load)),
      on_timer_moved_(std::move(on_timer_moved)) {
  for (const FaultEvent& event : scenario.timeline) {
    if (scenario.faults[event.fault].strikes_only_model(gpu)) changes_.push_back(event.at);
  }
  this->load();
}

void Gpu::load() {
  const std::uint64_t seed = std::exchange(seed_, stable_hash("load", seed_));
  if (load_) {
    model_ = load_(seed);
    return;
  }
  const auto fake = std::make_shared<FakeModel>(scenario_, gpu_, seed);
  model_ = fake;
  fake_ = fake.get();
  way_ = scenario_.server_group(gpu_).way;
}

Gpu::State Gpu::state_at(Duration time) const {
  State worst = State::kWell;
  for (const Fault& fault : scenario_.faults) {
    if (!fault.strikes_only_model(gpu_) || fault.in_force(time) == 0) continue;
    worst = std::max(worst, fault.kind == FaultKind::kDrain       ? State::kDraining
                            : fault.kind == FaultKind::kPause     ? State::kPaused
                            : fault.kind == FaultKind::kPowerLoss ? State::kUnpowered
                                                                  : State::kKilled);
  }
  return worst;
}

void Gpu::open(Instant now, server::ModelListener& listener) {
  listener_ = &listener;
  const Duration time = clock_.reaches(now);
  std::erase_if(changes_, [&](Duration at) { return at <= time; });
  enter(now, state_at(time));
  model_->open(now, *this);
  on_timer_moved_();
}

void Gpu::start(Instant now, const server::ModelCall& call) {
  await_answer(now, call.id, call.rows.size());
  model_->start(now, call);
  on_timer_moved_();
}

void Gpu::cancel(Instant now, server::CallId call) {
  model_->cancel(now, call);
  on_timer_moved_();
}

bool Gpu::start_check(Instant now, server::CallId call) {
  if (!model_->start_check(now, call)) return false;
  await_answer(now, call, 1);
  on_timer_moved_();
  return true;
}

void Gpu::await_answer(Instant now, server::CallId call, std::size_t rows) {
  rows_[call] = rows;
  // A server may start the next part of a job on a model that it has just lost.
  if (is_silent()) gives_up_at_ = std::min(gives_up_at_, serving_ ? now + kSilence : now);
}

Duration Gpu::lead() const {
  return scenario_.pod_of(gpu_).size() > 1 ? way_ + model_->lead() : 0s;
}

Instant Gpu::next_reply() const {
  return replies_.empty() || state_ == State::kPaused ? kNever : replies_.front().arrives;
}

void Gpu::deliver_replies(Instant now) {
  while (next_reply() <= now) {
    Reply reply = std::move(replies_.front());
    replies_.pop_front();
    if (is_silent() || rows_.erase(reply.call) == 0) continue;
    listener_->on_model_done(now, reply.call, std::move(reply.outputs));
  }
}

Instant Gpu::next_timer() const {
  return std::min({gives_up_at_, next_reply(), fake_ != nullptr ? fake_->next_timer() : kNever,
                   changes_.empty() ? kNever : clock_.read(changes_.front())});
}

void Gpu::on_timer(Instant now) {
  while (!changes_.empty() && clock_.read(changes_.front()) <= now) {
    const State state = state_at(changes_.front());
    changes_.pop_front();
    enter(now, state);
  }
  if (gives_up_at_ <= now) hang_up(now);
  if (fake_ != nullptr) fake_->on_timer(now);
  deliver_replies(now);
  on_timer_moved_();
}

void Gpu::enter(Instant now, State state) {
  const State before = std::exchange(state_, state);
  if (before == state) return;
  // A machine that gets its power back resets the old connections.
  if (state == State::kKilled || before == State::kUnpowered) hang_up(now);
  if (state == State::kDraining) leave(now);
  if (state != State::kWell && state != State::kPaused) ended_ = true;
  if (is_silent()) {
    if (!rows_.empty()) gives_up_at_ = std::min(gives_up_at_, now + kSilence);
    return;
  }
  gives_up_at_ = kNever;
  deliver_replies(now);
  if (state == State::kDraining) return;
  if (std::exchange(ended_, false)) {
    hang_up(now);
    version_.reset();
    load();
    model_->open(now, *this);
  } else if (version_) {
    on_model_ready(now, *version_);
  }
}

void Gpu::leave(Instant now) {
  if (std::exchange(serving_, false)) listener_->on_model_lost(now);
}

void Gpu::hang_up(Instant now) {
  leave(now);
  server::Failure failure({"the connection to the model was lost"});
  failure.lost = true;
  while (!rows_.empty()) {
    const auto call = rows_.extract(rows_.begin());
    listener_->on_model_done(now, call.key(), {call.mapped(), tl::unexpected(failure)});
  }
  gives_up_at_ = kNever;
}

void Gpu::on_model_ready(Instant now, const std::string& version) {
  const bool is_news = !serving_ || version != told_;
  version_ = version;
  if (state_ != State::kWell || !is_news) return;
  serving_ = true;
  listener_->on_model_ready(now, told_ = version);
}

void Gpu::on_model_lost(Instant now) {
  version_.reset();
  if (!is_silent()) leave(now);
}

void Gpu::on_model_done(Instant now, server::CallId call, server::ModelOutputs outputs) {
  replies_.push_back({now + way_, call, std::move(outputs)});
  deliver_replies(now);
}

void Gpu::on_model_replied(Instant at, server::CallId call) {
  if (!is_silent() && rows_.contains(call)) listener_->on_model_replied(at, call);
}

}  // namespace leash::lab
