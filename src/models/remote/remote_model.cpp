#include <malloc.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <map>

#include "base/fading_mean.h"
#include "models/inputs/inputs.h"
#include "models/models.h"
#include "models/remote/slot.h"

namespace leash::models {
namespace {

// A model that has not answered for so long gets the warm-up's frame again.
constexpr Duration kCheckIfIdle = 10s;
constexpr Duration kCheckIfInDoubt = 1s;
// A version that has just changed may well be rolled back.
constexpr Duration kNewVersionSettles = 1min;
constexpr Duration kLeastWay = 500us;
constexpr Duration kLongestWay = 100ms;
constexpr int kCallsInWay = 16;
constexpr server::CallId kOwnCheck{std::uint64_t{1} << 63};

// Triton, told to stop, refuses new connections, serves on over the old ones, and waits for them to
// close. So only a new connection shows it.
void watch_for_refusal(const Config& config, const std::stop_token& stop,
                       const std::function<void()>& on_refused) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any never;
  std::unique_ptr<Client> client = make_client(config, stop);
  while (!never.wait_for(lock, stop, 1s, [&] { return stop.stop_requested(); })) {
    if (client->probe()) {
      client->hang_up();
    } else {
      client = make_client(config, stop);
      on_refused();
    }
  }
}

// Brings the slots' events to the loop's thread. The model is in service while it answers, and any
// slot is connected. Each slot that is not keeps one call unfinished, so that the server does not
// lend it.
class RemoteModel final : public server::Model {
 public:
  RemoteModel(Config config, int slots, io::Loop& loop, std::shared_ptr<EarlyInputs> early)
      : config_(std::move(config)),
        loop_(loop),
        states_(slots, State::kAwaited),
        early_(std::move(early)) {}

  void open(Instant, server::ModelListener& listener) override {
    listener_ = &listener;
    while (slots_.size() < states_.size()) add_slot();
    if (config_.url.protocol != Protocol::kKserve) return;
    watcher_ = std::jthread([this](const std::stop_token& stop) {
      watch_for_refusal(config_, stop, [this] { std::ranges::for_each(slots_, &Slot::reconnect); });
    });
  }

  void start(Instant, const server::ModelCall& call) override {
    await_reply();
    std::map<std::string, Use> uses = replicas();
    for (Slot& slot : slots_) {
      const std::optional state = slot.state();
      if (state && uses[state->replica.id].busy < state->replica.width && slot.try_start(call))
        return;
    }
    for (Slot& slot : slots_) {
      if (slot.try_start(call)) return;
    }
    const server::Failure busy({"no connection to the model is free"}, server::Failure::kBusy);
    const Ended ended{call.id, {call.rows.size(), tl::unexpected(busy)}};
    post([=, this] { on_done(ended, false); });
  }

  void prepare(const wire::Observation& row) override { early_->prepare(row); }

  // No protocol can cancel, and closing the connection would not stop the work.
  void cancel(Instant, server::CallId) override {}

  bool start_check(Instant, server::CallId call) override {
    const Instant now = loop_.clock().now();
    const bool is_in_doubt = has_failed_ || now < version_settles_;
    return now - last_answer_ >= (is_in_doubt ? kCheckIfInDoubt : kCheckIfIdle) && check(call);
  }

  [[nodiscard]] server::TaskInputs task_inputs() const override {
    server::TaskInputs inputs;
    if (!config_.instruction.name.empty()) inputs.push_back(server::TaskInput::kInstruction);
    if (!config_.goal.image.name.empty()) inputs.push_back(server::TaskInput::kGoal);
    if (!config_.goal.mask_name.empty()) inputs.push_back(server::TaskInput::kGoalMask);
    return inputs;
  }

  [[nodiscard]] server::Sensors sensors() const override {
    server::Sensors sensors;
    for (const ImageInput& view : config_.views) sensors.cameras.insert(view.camera);
    const auto add = [&](const StateInput& state) {
      if (state.name.empty()) return;
      for (const std::size_t column : state.columns)
        sensors.state_values = std::max(sensors.state_values, static_cast<int>(column) + 1);
    };
    add(config_.state);
    std::ranges::for_each(config_.states, add);
    return sensors;
  }

  std::optional<wire::Observation> make_up_frame(std::size_t number) override {
    if (number == 1)
      spdlog::info("{}trying the model's sizes of batch before joining the pool", who_);
    return sample_observation(config_, number);
  }

  // A call that comes a little early only waits, but for one that comes late the GPU idles.
  [[nodiscard]] Duration lead() const override {
    const bool has_spare = !config_.pod.empty() && count(State::kReady) > 1;
    return has_spare && way_.get() >= kLeastWay ? way_.get() + way_spread_.get() : 0us;
  }

  int stated_width() override {
    int all = 0;
    for (const auto& [id, use] : replicas()) {
      if (use.width == 0) return 0;
      all += std::min(use.width, use.connections);
    }
    return all;
  }

 private:
  struct Use {
    int width = 0;
    int connections = 0;
    int busy = 0;
  };

  void add_slot() {
    const std::size_t slot = slots_.size();
    const auto ready = [this, slot](const std::string& version) {
      post([=, this] { on_ready(slot, version); });
    };
    const auto lost = [this, slot](const Error& why) { post([=, this] { on_lost(slot, why); }); };
    const auto done = [this, slot](server::CallId call, const server::ModelOutputs& outputs,
                                   Duration held) {
      post([=, this] {
        if (held > 0us) listener_->on_model_replied(loop_.clock().now() - held, call);
        note_way(slot);
        on_done({call, outputs}, states_[slot] != State::kReady);
      });
    };
    slots_.emplace_back(config_, echoes_, *early_, scout_, Slot::Events{ready, lost, done});
  }

  void note_way(std::size_t slot) {
    const std::optional state = slots_[slot].state();
    if (!state) return;
    const Duration way = std::min(state->way, kLongestWay);
    way_.add(way, kCallsInWay);
    way_spread_.add(abs(way - way_.get()), kCallsInWay);
  }

  // The slots may have reached several, behind one address.
  std::map<std::string, Use> replicas() {
    std::map<std::string, Use> uses;
    for (Slot& slot : slots_) {
      const std::optional state = slot.state();
      if (!state) continue;
      Use& use = uses[state->replica.id];
      use = {state->replica.width, use.connections + 1, use.busy + (state->is_busy ? 1 : 0)};
    }
    return uses;
  }

  // The model joins once no slot is awaited, so that no call finds its connection cold.
  enum class State : std::uint8_t { kAwaited, kReady, kDown };

  struct Ended {
    server::CallId call;
    server::ModelOutputs outputs;
  };

  void post(std::function<void()> task) {
    loop_.post([alive = std::weak_ptr(alive_), task = std::move(task)] {
      if (!alive.expired()) task();
    });
  }

  [[nodiscard]] std::size_t count(State state) const { return std::ranges::count(states_, state); }

  bool check(server::CallId call) {
    if (check_ || !std::ranges::any_of(slots_, [&](Slot& slot) { return slot.try_check(call); })) {
      return false;
    }
    check_ = call;
    await_reply();
    return true;
  }

  void await_reply() {
    if (calls_++ == 0) silence_.set(loop_.clock().now() + config_.timeout);
  }

  void on_answer() {
    last_answer_ = loop_.clock().now();
    has_failed_ = false;
    answers_ = true;
    recheck_.cancel();
    silence_.set(calls_ > 0 ? last_answer_ + config_.timeout : kNever);
  }

  // Idle connections to such a model look well, so only an answer brings it back.
  void on_no_answer(std::string_view why) {
    answers_ = false;
    if (serving_) spdlog::warn("{}the model is out of service: {}", who_, why);
    leave();
    recheck_.set(loop_.clock().now() + kCheckIfInDoubt);
  }

  void recheck() {
    recheck_.set(loop_.clock().now() + kCheckIfInDoubt);
    check(kOwnCheck);
  }

  void on_ready(std::size_t slot, const std::string& version) {
    if (count(State::kReady) == 0) std::ranges::fill(states_, State::kAwaited);
    states_[slot] = State::kReady;
    // For calls that go ahead. A model that states its width queues those beyond it.
    if (!config_.pod.empty() && slots_.size() == 1 && stated_width() > 0) {
      states_.push_back(State::kAwaited);
      add_slot();
    }
    on_answer();
    review(version);
    release_held(1);
  }

  void on_lost(std::size_t slot, const Error& why) {
    states_[slot] = State::kDown;
    complain((!serving_ || count(State::kReady) == 0
                  ? "the model is out of service: "
                  : "a connection to the model is out of service: ") +
             why.message);
    review(version_);
  }

  void review(const std::string& version) {
    const bool is_news = !serving_ || version != version_;
    if (version != version_ && !version_.empty()) {
      version_settles_ = loop_.clock().now() + kNewVersionSettles;
    }
    version_ = version;
    if (count(State::kReady) == 0 || !answers_) return leave();
    if (!is_news || (!serving_ && count(State::kAwaited) > 0)) return;
    serving_ = true;
    spdlog::info("{}the model is ready, at version {:?}", who_, version_);
    last_complaint_.clear();
    listener_->on_model_ready(loop_.clock().now(), version_);
  }

  void leave() {
    if (!std::exchange(serving_, false)) return;
    listener_->on_model_lost(loop_.clock().now());
    release_held(held_.size());
  }

  void on_done(Ended ended, bool slot_is_down) {
    if (--calls_ == 0 && !slot_is_down) silence_.cancel();
    const bool is_check = check_ == ended.call;
    const std::string last_version = last_version_;
    if (is_check) {
      check_.reset();
      if (const server::RowOutput& output = ended.outputs.front(); !output) {
        on_no_answer(output.error().message);
      }
    }
    for (server::RowOutput& output : ended.outputs) {
      if (!output) {
        has_failed_ = true;
        complain("a call failed: " + output.error().message);
        continue;
      }
      on_answer();
      // Relays start anew with each version, and one robot's reply may be a canary's.
      const std::string& version = output->version().name();
      if (version != version_) version_settles_ = last_answer_ + kNewVersionSettles;
      review(is_check || version == last_version || !serving_ ? version : version_);
      last_version_ = version;
      if (output->values().empty() && !config_.budget.name.empty()) {
        output = server::RowOutput(fail("the model gave up"));
      }
    }
    if (!slot_is_down || !serving_) return finish(std::move(ended));
    for (server::RowOutput& output : ended.outputs) {
      if (!output) output.error().held = true;
    }
    held_.push_back(std::move(ended));
  }

  void release_held(std::size_t calls) {
    for (; calls > 0 && !held_.empty(); --calls) {
      Ended ended = std::move(held_.front());
      held_.pop_front();
      finish(std::move(ended));
    }
  }

  void finish(Ended ended) {
    if (ended.call == kOwnCheck) return;
    listener_->on_model_done(loop_.clock().now(), ended.call, std::move(ended.outputs));
  }

  void complain(const std::string& complaint) {
    const Instant now = loop_.clock().now();
    if (complaint == last_complaint_ || (serving_ && now < quiet_until_)) return;
    last_complaint_ = complaint;
    quiet_until_ = now + 1s;
    spdlog::warn("{}{}", who_, complaint);
  }

  const Config config_;
  io::Loop& loop_;
  server::ModelListener* listener_ = nullptr;
  std::vector<State> states_;
  bool serving_ = false;
  std::string version_;
  std::string last_version_;  // That answered.
  Instant version_settles_ = Instant::min();
  bool answers_ = false;     // Its last word was neither a long silence nor a failed check.
  bool has_failed_ = false;  // A call, since the last answer.
  Instant last_answer_;
  int calls_ = 0;  // Under way.
  std::optional<server::CallId> check_;
  io::Timer silence_{loop_,
                     [this] { on_no_answer("it has answered nothing for model.timeout_s"); }};
  io::Timer recheck_{loop_, [this] { recheck(); }};
  FadingMean<Duration> way_;  // Of a call, outside the model.
  FadingMean<Duration> way_spread_;
  Echoes echoes_;
  const std::shared_ptr<EarlyInputs> early_;
  const std::string who_ = config_.pod.empty() ? "" : config_.url.text() + ": ";  // For the log.
  std::deque<Ended> held_;
  std::string last_complaint_;
  Instant quiet_until_;
  const std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  // Last, so that the threads end first.
  Scout scout_{config_, echoes_};
  std::deque<Slot> slots_;
  std::jthread watcher_;
};

}  // namespace

std::unique_ptr<server::Model> connect(const Config& config, int slots, io::Loop& loop,
                                       std::shared_ptr<EarlyInputs> early) {
  // Handing each call's tensors back to the kernel costs more in page faults than making them.
  // With a pad of their own size, a thread's heaps are never unmapped (journal/groot.md).
  constexpr int kHeapBytes = 64 * 1024 * 1024;
  mallopt(M_MMAP_MAX, 0);
  mallopt(M_TOP_PAD, kHeapBytes);
  if (!early) early = std::make_shared<EarlyInputs>(config, slots);
  return std::make_unique<RemoteModel>(config, slots, loop, std::move(early));
}

std::vector<std::unique_ptr<server::Model>> connect_each(const Config& config, int slots,
                                                         io::Loop& loop) {
  const std::vector<Config> each = config.each_gpu();
  const auto early = std::make_shared<EarlyInputs>(config, each.size() * slots);
  std::vector<std::unique_ptr<server::Model>> gpus;
  gpus.reserve(each.size());
  for (const Config& gpu : each) gpus.push_back(connect(gpu, slots, loop, early));
  return gpus;
}

}  // namespace leash::models
