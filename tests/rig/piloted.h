// A robot whose Pilot is handed plans directly, with no relay in between.
#pragma once

#include <fmt/core.h>

#include <map>
#include <string>

#include "rig/test_robot.h"

namespace leash::rig {

inline constexpr Velocity kFlatOut{1'000'000, 1'500'000};

struct Piloted {
  explicit Piloted(const guard::Limits& limits = {}) : robot(board, "picker", limits) {
    attach();
    pilot.set_instruction(board.now(), "go");
    board.run_for(1s);
  }

  // Epoch 3 is granted to "relay-3", over link 3.
  void attach() {
    const std::uint32_t next = static_cast<std::uint32_t>(pilot.epoch()) + 1;
    pilot.grant_epoch(board.now(), LinkId{next}, fmt::format("relay-{}", next));
  }

  // Sends a frame that is `age` old, and makes the plan that an honest relay would return.
  wire::Plan plan(Duration age = 0s, Velocity velocity = kFlatOut) {
    const FrameNumber frame = robot.capture(board.now() - age);
    const auto number = static_cast<std::uint32_t>(frame);
    if (pilot.note_frame(board.now(), frame, board.now() - age)) pilot.note_sent(frame, number);

    captures[number] = board.now() - age;
    wire::Plan plan;
    plan.set_robot("picker");
    plan.mutable_frame()->set_boot(static_cast<std::uint64_t>(TestRobot::kBoot));
    plan.mutable_frame()->set_number(number);
    plan.mutable_frame()->set_instruction(static_cast<std::uint32_t>(pilot.instruction()));
    plan.set_epoch(static_cast<std::uint32_t>(pilot.epoch()));
    plan.set_checksum(number);
    plan.set_step_us(100'000);
    plan.mutable_linear_um_s()->Resize(20, velocity.linear_um_s);
    plan.mutable_angular_urad_s()->Resize(20, velocity.angular_urad_s);
    plan.set_server(fmt::format("server-{}", number));
    plan.mutable_model_version()->set_name(fmt::format("model-{}", number));
    return plan;
  }

  void offer(const wire::Plan& plan) {
    if (const auto frame = captures.find(plan.frame().number()); frame != captures.end()) {
      robot.motors.note_plan_end(
          FrameNumber{frame->first},
          frame->second + plan.linear_um_s_size() * Duration(plan.step_us()));
    }
    pilot.on_plan(board.now(), LinkId{plan.epoch()}, plan);
  }

  // A plan every 100 ms, each 300 ms after its frame.
  void drive_for(Duration time, Velocity velocity = kFlatOut) {
    for (const Instant end = board.now() + time; board.now() < end; board.run_for(100ms)) {
      offer(plan(300ms, velocity));
    }
  }

  [[nodiscard]] Velocity speed() const { return robot.motors.speed(board.now()); }

  std::map<std::uint64_t, Instant> captures;
  Switchboard board;
  TestRobot robot;
  robot::Pilot& pilot = robot.pilot();
};

}  // namespace leash::rig
