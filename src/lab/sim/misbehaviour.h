// Stands between a relay and its socket, and does to plans what a broken relay might: it holds
// them back, repeats them, sends them to the wrong robot, and spoils their steps and labels.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <utility>
#include <vector>

#include "base/random.h"
#include "wire/messages.pb.h"
#include "wire/network.h"

namespace leash::sim {

class Misbehaviour final : public wire::Network {
 public:
  // `on_plan` sees each plan that leaves out of turn.
  Misbehaviour(wire::Network& network, std::uint64_t seed,
               std::function<void(const wire::Plan&)> on_plan)
      : network_(network), random_(seed), on_plan_(std::move(on_plan)) {}

  // Of the plans, those that do not leave as they should.
  void set_share(double share) { share_ = share; }
  // Sends a few of the plans that it has seen, some of them spoilt.
  void send_old_plans();
  void forget() { seen_.clear(); }

  LinkId dial(const std::string& address) override { return network_.dial(address); }
  void close(LinkId link) override { network_.close(link); }
  void send(LinkId link, std::string_view bytes) override;

 private:
  struct Seen {
    LinkId link;
    std::string header;
    wire::Envelope message;
  };

  const Seen& pick();
  void spoil(Seen& seen);
  void let_out(const Seen& seen);

  wire::Network& network_;
  Random random_;
  std::function<void(const wire::Plan&)> on_plan_;
  double share_ = 0;
  std::vector<Seen> seen_;  // Oldest first.
};

}  // namespace leash::sim
