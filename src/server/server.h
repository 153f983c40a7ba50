// The server's logic: it owns a model's slots and lends them to the neediest relays.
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
};

class Server final : public wire::Node, public ModelListener {
 public:
  // Opens the model. Its events can move next_timer(), so `after_model_event` follows each.
  Server(
      Instant now, Options options, wire::Network& network, Model& model, std::uint64_t seed,
      std::function<void()> after_model_event = [] {});
  ~Server() override;

  void on_link_up(Instant now, LinkId link, const wire::Identity& peer) override;
  void on_link_down(Instant now, LinkId link) override;
  void on_datagram(Instant now, LinkId link, std::string_view datagram) override;
  void on_timer(Instant now) override;
  [[nodiscard]] Instant next_timer() const override;

  void on_model_ready(Instant now, const std::string& version) override;
  void on_model_lost(Instant now) override;
  void on_model_done(Instant now, CallId call, ModelOutputs outputs) override;
  void on_model_replied(Instant at, CallId call) override;

  // There must be at least one.
  void set_sites(Instant now, const std::vector<wire::Site>& sites);

  // Takes no more work. drained() turns true once running work has ended and the relays know, or
  // after half a second. While no relay knows, it dials on for three seconds.
  void drain(Instant now);
  [[nodiscard]] bool drained() const;

  [[nodiscard]] View view() const;

 private:
  class Logic;
  std::unique_ptr<Logic> logic_;
  std::function<void()> after_model_event_;
};

}  // namespace leash::server
