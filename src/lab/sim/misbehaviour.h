// Stands between a relay and its socket, and does to plans what a broken relay might: it holds
// them back, repeats them, sends them to the wrong robot, and spoils their steps and labels.
#pragma once

#include <cmath>
#include <cstdint>
#include <functional>
#include <limits>
#include <string>
#include <utility>
#include <vector>

#include "base/random.h"
#include "wire/messages.pb.h"
#include "wire/network.h"
#include "wire/transport/datagram.h"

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
  void send_old_plans() {
    for (int i = 0; i < kSentAtOnce && !seen_.empty(); ++i) {
      Seen seen = pick();
      if (random_.chance(0.5)) spoil(seen);
      let_out(seen);
    }
  }

  void forget() { seen_.clear(); }

  LinkId dial(const std::string& address) override { return network_.dial(address); }
  LinkId dial_at(const std::string& site, const std::string& address) override {
    return network_.dial_at(site, address);
  }
  void close(LinkId link) override { network_.close(link); }

  void send(LinkId link, std::string_view bytes) override {
    const auto header = share_ > 0 ? wire::read_header(bytes) : std::nullopt;
    if (!header || header->piece) return network_.send(link, bytes);
    Seen seen{link, std::string(bytes.substr(0, header->size()))};
    if (!seen.message.ParseFromString(std::string(bytes.substr(header->size()))) ||
        !seen.message.has_plan()) {
      return network_.send(link, bytes);
    }
    if (seen_.size() == kRemembered) seen_.erase(seen_.begin(), seen_.begin() + kRemembered / 2);
    seen_.push_back(seen);
    if (!random_.chance(share_)) return network_.send(link, bytes);
    // Otherwise it is held back, until send_old_plans() happens upon it.
    if (random_.chance(0.5)) {
      spoil(seen);
      let_out(seen);
    }
  }

 private:
  static constexpr std::size_t kRemembered = 512;
  static constexpr int kSentAtOnce = 4;

  struct Seen {
    LinkId link;
    std::string header;
    wire::Envelope message;
  };

  // Mostly a recent one, which a robot is the likelier to fall for.
  const Seen& pick() {
    const double back = std::pow(static_cast<double>(seen_.size() + 1), random_.uniform());
    return seen_[seen_.size() - static_cast<std::size_t>(back)];
  }

  // A relay is trusted not to forge a frame's whole label, and that is all that is left out here.
  void spoil(Seen& seen) {
    constexpr std::int32_t kHuge = std::numeric_limits<std::int32_t>::max();
    wire::Plan& plan = *seen.message.mutable_plan();
    wire::FrameId& frame = *plan.mutable_frame();
    const int step = static_cast<int>(random_() % plan.linear_um_s_size());
    const std::uint32_t few = 1 + random_() % 3;
    switch (random_() % 12) {
      case 0:
        return plan.set_epoch(plan.epoch() + few);
      case 1:
        return plan.set_epoch(plan.epoch() - few);
      case 2:
        return frame.set_number(frame.number() + few);
      case 3:
        return frame.set_instruction(frame.instruction() + 1);
      case 4:
        return frame.set_boot(pick().message.plan().frame().boot());
      case 5:
        return plan.set_checksum(pick().message.plan().checksum());
      case 6:
        seen.link = pick().link;
        return;
      case 7:
        return plan.set_linear_um_s(step, kHuge / static_cast<std::int32_t>(few));
      case 8:
        return plan.set_angular_urad_s(step, -kHuge - 1);
      case 9:
        return plan.mutable_angular_urad_s()->Truncate(step);
      case 10:
        plan.clear_linear_um_s();
        return plan.clear_angular_urad_s();
      default:
        return plan.set_step_us(0);
    }
  }

  void let_out(const Seen& seen) {
    on_plan_(seen.message.plan());
    network_.send(seen.link, seen.header + seen.message.SerializeAsString());
  }

  wire::Network& network_;
  Random random_;
  std::function<void(const wire::Plan&)> on_plan_;
  double share_ = 0;
  std::vector<Seen> seen_;  // Oldest first.
};

}  // namespace leash::sim
