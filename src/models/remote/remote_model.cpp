#include <malloc.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>

#include "models/models.h"
#include "models/remote/slot.h"

namespace leash::models {
namespace {

// Brings the slots' events to the loop's thread, and makes one health of them: the model is ready
// while every slot is, so a slot whose work may still be running is never lent.
class RemoteModel final : public server::Model {
 public:
  RemoteModel(Config config, int slots, io::Loop& loop)
      : config_(std::move(config)), loop_(loop), slot_is_ready_(slots) {}

  void open(Instant, server::ModelListener& listener) override {
    listener_ = &listener;
    for (std::size_t slot = 0; slot < slot_is_ready_.size(); ++slot) {
      const auto ready = [this, slot](const std::string& version) {
        post([=, this] { on_ready(slot, version); });
      };
      const auto lost = [this, slot](const Error& why) { post([=, this] { on_lost(slot, why); }); };
      const auto done = [this](server::CallId call, const Result<wire::ModelOutput>& output) {
        post([=, this] { on_done(call, output); });
      };
      slots_.emplace_back(config_, Slot::Events{ready, lost, done});
    }
  }

  void start(Instant, const server::ModelCall& call) override {
    for (Slot& slot : slots_) {
      if (slot.try_start(call)) return;
    }
    post([this, id = call.id] { on_done(id, fail("the connection has just been lost")); });
  }

  // Neither protocol can cancel, and closing the connection would not stop the work.
  void cancel(Instant, server::CallId) override {}

 private:
  void post(std::function<void()> task) {
    loop_.post([alive = std::weak_ptr(alive_), task = std::move(task)] {
      if (!alive.expired()) task();
    });
  }

  [[nodiscard]] bool ready() const { return std::ranges::count(slot_is_ready_, false) == 0; }

  void announce(const std::string& version) {
    version_ = version;
    if (!ready()) return;
    spdlog::info("the model is ready, at version {:?}", version);
    last_complaint_.clear();
    listener_->on_model_ready(loop_.clock().now(), version);
  }

  void on_ready(std::size_t slot, const std::string& version) {
    slot_is_ready_[slot] = true;
    announce(version);
  }

  void on_lost(std::size_t slot, const Error& why) {
    const bool was_ready = ready();
    slot_is_ready_[slot] = false;
    complain("the model is out of service: " + why.message);
    if (was_ready) listener_->on_model_lost(loop_.clock().now());
  }

  void on_done(server::CallId call, const Result<wire::ModelOutput>& output) {
    if (!output) {
      complain("a call failed: " + output.error().message);
    } else if (output->version().name() != version_) {
      announce(output->version().name());
    }
    const bool gave_up = output && output->values().empty() && !config_.budget.name.empty();
    listener_->on_model_done(loop_.clock().now(), call,
                             {gave_up ? fail("the model gave up") : output});
  }

  void complain(const std::string& complaint) {
    if (std::exchange(last_complaint_, complaint) != complaint) spdlog::warn("{}", complaint);
  }

  const Config config_;
  io::Loop& loop_;
  server::ModelListener* listener_ = nullptr;
  std::vector<bool> slot_is_ready_;
  std::string version_;
  std::string last_complaint_;
  const std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  std::deque<Slot> slots_;  // Last, so that the threads end first.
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
