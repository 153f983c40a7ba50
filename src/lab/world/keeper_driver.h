// The board's side of a Body's keeper: the product's own base, on a line that leads to that Body.
#pragma once

#include <algorithm>

#include "bases/keeper_base.h"
#include "lab/world/body.h"

namespace leash::lab {

// One for each boot. Only the tick thread calls it.
class KeeperDriver final : public host::MotorBase, private bases::KeeperLine {
 public:
  class Wire {
   public:
    virtual ~Wire() = default;
    // The Body as it is now, until the next call.
    virtual const Body& look() = 0;
    virtual void write(const std::optional<guard::Command>& command,
                       const keeper::Frame& frame) = 0;
  };

  KeeperDriver(const Scenario& scenario, NodeIndex robot, const io::Clock& clock, Wire& wire,
               std::uint32_t board)
      : skew_(scenario.nodes[robot].clock),
        wire_(wire),
        base_(clock, *this, keeper::Link(scenario.robot_group(robot).limits, board)) {}

  guard::Senses sense() override { return base_.sense(); }
  log::Hindrance::Reason stop_reason() const override { return base_.stop_reason(); }
  void send(const guard::Command& command) override {
    sending_ = command;
    base_.send(command);
    sending_.reset();
  }
  std::optional<Instant> left_at() override { return base_.left_at(); }

 private:
  void write(std::span<const std::uint8_t> bytes) override {
    keeper::Frame frame{.size = bytes.size()};
    std::ranges::copy(bytes, frame.bytes.begin());
    wire_.write(sending_, frame);
  }
  void deliver(keeper::Link& link) override {
    const Body& body = wire_.look();
    body.firmware().deliver(body.now(), skew_, link, reports_read_);
  }

  SkewedClock skew_;
  Wire& wire_;
  bases::KeeperBase base_;
  std::optional<guard::Command> sending_;
  std::uint64_t reports_read_ = 0;
};

}  // namespace leash::lab
