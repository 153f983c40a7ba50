// The server's logic: it owns the slots of one GPU or several, and lends them to the neediest
// relays.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "orders/carrier.h"
#include "server/model.h"
#include "wire/network.h"
#include "wire/site.h"

namespace leash::server {

struct Options {
  std::string name;
  std::vector<std::string> relays;  // Addresses to start from.
  // The most calls that the model is given at once. More than one lets a model that runs calls side
  // by side serve more robots; that gain depends on the model, and was not measured by itself. It
  // is off by default because a model that queues its calls loses 3 to 15% of its metres. Raise it
  // to what the model really runs at once (journal/measuring-models.md).
  int slots = 1;
  int max_batch = 1;           // The most rows in one call: see models::Config.
  bool wants_running = false;  // The model takes wire::Observation::running.
  wire::Offer::Tasks tasks = wire::Offer::ANY;
  Warn warn = [](const std::string&) {};
  std::vector<wire::Site> sites;  // That share it. If there are any, `relays` is not used.
  std::string home;               // The one that it stands at, if any.
  orders::Store orders;
  // It gets copies of frames and drives nobody. Set it to compare a new model with the live one
  // (journal/judging-models.md).
  bool shadow = false;
  bool asks_verdict = false;  // Of its relays, for View::benched. That costs each offer 3 bytes.
  std::vector<std::string> gpu_names;  // For a pod's warnings. With none, they count from 0.
};

// One GPU of a pod.
struct GpuView {
  enum class State : std::uint8_t {
    kServing,
    kCold,     // Its model is starting, or has been lost.
    kHung,     // A call has run far too long.
    kSlow,     // Beside the pod's other GPUs. It gets only copies of frames.
    kFailing,  // Its last calls failed. Likewise.
  };

  std::string name;
  std::string model_version;
  State state = State::kCold;
  int slots = 0;  // This and the next four are as in View.
  std::vector<Duration> call_times;
  int copies = 1;
  int known_rows = 0;
  int busy_slots = 0;
  std::uint64_t calls = 0;     // That held robots' rows.
  std::uint64_t answered = 0;  // Rows.
  std::uint64_t failed = 0;    // Rows.
  Duration worked{};
  Duration gathered{};  // It was idle while rows waited, so that a batch could fill.
};

// A copy of the server's state, for operators. Counts run from the start.
struct View {
  std::string name;
  std::string model_version;
  bool serving = false;
  bool benched = false;  // Relays find its answers late or wrong.
  int slots = 0;         // That the model has been found to run at once.
  std::vector<Duration>
      call_times;      // The median for 1, 2, ... rows, up to the most. Zero: unknown.
  int copies = 1;      // Of each frame, in a call of several rows.
  int known_rows = 0;  // That it adds to each call of several rows.
  int busy_slots = 0;
  int relays = 0;
  std::uint64_t answered = 0;
  std::uint64_t cancelled = 0;
  std::uint64_t failed = 0;
  std::uint64_t refused = 0;
  std::uint64_t malformed = 0;
  Duration worked{};

  // Only a pod has these. Its `slots` and `busy_slots` are sums over the GPUs that serve, and its
  // `call_times` those of the median one.
  std::vector<GpuView> gpus;
  int queued = 0;        // Rows.
  Duration mean_wait{};  // Of rows in the queue, of late.
  double credit = 0;     // The slots that it has lent. That is up to `fill` times those it has.
  double fill = 0;       // It falls while rows wait too long.
  std::uint64_t overdrawn = 0;  // Rows that came beyond their relay's credit.
};

class Logic;

class Server final : public wire::Node {
 public:
  // Opens the models, of which there is one for each GPU. With several, it is a pod. Their events
  // can move next_timer(), so `after_model_event` follows each.
  Server(
      Instant now, const Options& options, wire::Network& network, const std::vector<Model*>& gpus,
      std::uint64_t seed, std::function<void()> after_model_event = [] {});
  Server(
      Instant now, const Options& options, wire::Network& network, Model& model, std::uint64_t seed,
      std::function<void()> after_model_event = [] {})
      : Server(now, options, network, std::vector{&model}, seed, std::move(after_model_event)) {}
  ~Server() override;

  void on_link_up(Instant now, LinkId link, const wire::Identity& peer) override;
  void on_link_down(Instant now, LinkId link) override;
  void on_datagram(Instant now, LinkId link, std::string_view datagram) override;
  void on_timer(Instant now) override;
  [[nodiscard]] Instant next_timer() const override;

  // There must be at least one.
  void set_sites(Instant now, const std::vector<wire::Site>& sites);

  // Takes no more work. drained() turns true once running work has ended and the relays know, or
  // after half a second. While no relay knows, it dials on for three seconds.
  void drain(Instant now);
  [[nodiscard]] bool drained() const;

  [[nodiscard]] View view() const;

 private:
  class Ear;
  std::unique_ptr<Logic> logic_;
  std::vector<std::unique_ptr<Ear>> ears_;
  std::function<void()> after_model_event_;
};

}  // namespace leash::server
