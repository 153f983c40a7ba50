#include <malloc.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>

#include "models/models.h"
#include "models/remote/slot.h"

namespace leash::models {
namespace {

// Triton, told to stop, refuses new connections, serves on over the old ones, and waits for them to
// close. So only a new connection shows it.
void watch_for_refusal(const Config& config, const std::stop_token& stop,
                       const std::function<void()>& on_refused) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any never;
  while (!never.wait_for(lock, stop, 1s, [&] { return stop.stop_requested(); })) {
    if (!make_client(config, stop)->probe()) on_refused();
  }
}

// Brings the slots' events to the loop's thread. The model is in service while any slot is. Each
// slot that is not keeps one call unfinished, so that the server does not lend it.
class RemoteModel final : public server::Model {
 public:
  RemoteModel(Config config, int slots, io::Loop& loop)
      : config_(std::move(config)), loop_(loop), states_(slots, State::kAwaited) {}

  void open(Instant, server::ModelListener& listener) override {
    listener_ = &listener;
    for (std::size_t slot = 0; slot < states_.size(); ++slot) {
      const auto ready = [this, slot](const std::string& version) {
        post([=, this] { on_ready(slot, version); });
      };
      const auto lost = [this, slot](const Error& why) { post([=, this] { on_lost(slot, why); }); };
      const auto done = [this, slot](server::CallId call, const server::ModelOutputs& outputs) {
        post([=, this] { on_done({call, outputs}, states_[slot] != State::kReady); });
      };
      slots_.emplace_back(config_, Slot::Events{ready, lost, done});
    }
    if (config_.url.protocol != Protocol::kKserve) return;
    watcher_ = std::jthread([this](const std::stop_token& stop) {
      watch_for_refusal(config_, stop, [this] { std::ranges::for_each(slots_, &Slot::reconnect); });
    });
  }

  void start(Instant, const server::ModelCall& call) override {
    for (Slot& slot : slots_) {
      if (slot.try_start(call)) return;
    }
    const server::Failure busy({"no connection to the model is free"}, server::Failure::kBusy);
    const Ended ended{call.id, {call.rows.size(), tl::unexpected(busy)}};
    post([=, this] { on_done(ended, false); });
  }

  // Neither protocol can cancel, and closing the connection would not stop the work.
  void cancel(Instant, server::CallId) override {}

 private:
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

  void on_ready(std::size_t slot, const std::string& version) {
    if (count(State::kReady) == 0) std::ranges::fill(states_, State::kAwaited);
    states_[slot] = State::kReady;
    last_answer_ = loop_.clock().now();
    review(version);
    release_held(1);
  }

  void on_lost(std::size_t slot, const Error& why) {
    // Idle connections to a model that hangs look well. This slot's warm-up will tell.
    const bool may_hang = states_[slot] == State::kReady && count(State::kReady) > 1 &&
                          loop_.clock().now() - last_answer_ >= config_.timeout;
    states_[slot] = may_hang ? State::kAwaited : State::kDown;
    if (may_hang) leave();
    complain((!serving_ || count(State::kReady) == 0
                  ? "the model is out of service: "
                  : "a connection to the model is out of service: ") +
             why.message);
    review(version_);
  }

  void review(const std::string& version) {
    const bool is_news = !serving_ || version != version_;
    version_ = version;
    if (count(State::kReady) == 0) return leave();
    if (!is_news || (!serving_ && count(State::kAwaited) > 0)) return;
    serving_ = true;
    spdlog::info("the model is ready, at version {:?}", version_);
    last_complaint_.clear();
    listener_->on_model_ready(loop_.clock().now(), version_);
  }

  void leave() {
    if (!std::exchange(serving_, false)) return;
    listener_->on_model_lost(loop_.clock().now());
    release_held(held_.size());
  }

  void on_done(Ended ended, bool slot_is_down) {
    for (server::RowOutput& output : ended.outputs) {
      if (!output) {
        complain("a call failed: " + output.error().message);
        continue;
      }
      last_answer_ = loop_.clock().now();
      if (output->version().name() != version_) review(output->version().name());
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
    listener_->on_model_done(loop_.clock().now(), ended.call, std::move(ended.outputs));
  }

  void complain(const std::string& complaint) {
    const Instant now = loop_.clock().now();
    if (complaint == last_complaint_ || (serving_ && now < quiet_until_)) return;
    last_complaint_ = complaint;
    quiet_until_ = now + 1s;
    spdlog::warn("{}", complaint);
  }

  const Config config_;
  io::Loop& loop_;
  server::ModelListener* listener_ = nullptr;
  std::vector<State> states_;
  bool serving_ = false;
  std::string version_;
  Instant last_answer_;
  std::deque<Ended> held_;
  std::string last_complaint_;
  Instant quiet_until_;
  const std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  // Last, so that the threads end first.
  std::deque<Slot> slots_;
  std::jthread watcher_;
};

}  // namespace

std::unique_ptr<server::Model> connect(const Config& config, int slots, io::Loop& loop) {
  // Handing each call's tensors back to the kernel costs more in page faults than making them.
  constexpr int kKeptBytes = 16 * 1024 * 1024;
  mallopt(M_MMAP_THRESHOLD, kKeptBytes);
  mallopt(M_TRIM_THRESHOLD, 2 * kKeptBytes);
  return std::make_unique<RemoteModel>(config, slots, loop);
}

}  // namespace leash::models
