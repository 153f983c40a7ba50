// What a peer's robot takes for a relay. It lives in the robot's process, hands over the frames,
// and makes a plan of each answer.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <utility>

#include "lab/world/dispatch.h"
#include "relay/plans/translate.h"
#include "wire/stamp.h"
#include "wire/transport/channel.h"

namespace leash::peers {

class InnerRelay final : public wire::Network {
 public:
  // `wake` asks for a call to exchange(), from outside any call to the robot.
  InnerRelay(std::string robot, std::string name, std::function<void()> wake,
             std::function<void(wire::Frame&)> on_frame)
      : robot_name_(std::move(robot)),
        name_(std::move(name)),
        wake_(std::move(wake)),
        on_frame_(std::move(on_frame)) {}

  void drive(wire::Node& robot) { robot_ = &robot; }

  // Passes on all that either end has said to the other.
  void exchange(Instant now) {
    if (std::exchange(link_is_new_, false)) {
      channel_ = wire::Channel(to_robot_, link_);
      robot_->on_link_up(now, link_, {name_, wire::Role::kRelay});
    }
    while (!from_robot_.empty() || !to_robot_.waiting.empty()) {
      for (const std::string& burst : std::exchange(from_robot_, {})) {
        cut(burst, [&](std::string_view datagram) { on_datagram(now, datagram); });
      }
      for (const std::string& burst : std::exchange(to_robot_.waiting, {})) {
        cut(burst, [&](std::string_view datagram) { robot_->on_datagram(now, link_, datagram); });
      }
    }
  }

  // The robot then hands over no frame that was captured earlier. At first it hands over all.
  void want_frames_from(Instant captured) {
    wanted_from_ = captured;
    echo();
  }

  wire::Request request_of(wire::Frame& frame) const {
    wire::Request request;
    request.set_robot(robot_name_);
    *request.mutable_frame() = frame.id();
    request.mutable_observation()->swap(*frame.mutable_observation());
    return request;
  }

  // Takes a serialized wire::Answer. Returns the record of its plan, if it makes one.
  std::optional<records::Plan> steer(const std::string& reply, Duration run_time) {
    wire::Answer answer;
    wire::Envelope message;
    wire::Plan& plan = *message.mutable_plan();
    if (!answer.ParseFromString(reply) || !answer.has_output() ||
        !relay::translate(answer.output(), beat_.profile(), plan)) {
      return {};
    }
    plan.set_robot(robot_name_);
    *plan.mutable_frame() = answer.frame();
    plan.set_epoch(beat_.epoch());
    plan.set_checksum(answer.checksum());
    plan.set_server(answer.server());
    *plan.mutable_model_version() = answer.output().version();
    channel_.send(message);
    wake_();
    return lab::record_of(plan, name_, run_time);
  }

 private:
  struct Outbox final : wire::Network {
    LinkId dial(const std::string& /*address*/) override { return {}; }
    void close(LinkId /*link*/) override {}
    void send(LinkId /*link*/, std::string_view bytes) override { waiting.emplace_back(bytes); }

    std::deque<std::string> waiting;
  };

  static void cut(std::string_view burst, const auto& take) {
    for (std::size_t start = 0; start < burst.size(); start += wire::kMaxDatagramBytes) {
      take(burst.substr(start, wire::kMaxDatagramBytes));
    }
  }

  // Of the links that are dialled, one is up at a time.
  LinkId dial(const std::string& /*address*/) override {
    const LinkId dialled{++dials_};
    if (link_ == LinkId{}) {
      link_ = dialled;
      link_is_new_ = true;
      wake_();
    }
    return dialled;
  }
  void close(LinkId link) override {
    if (link == link_) link_ = {};
  }
  void send(LinkId /*link*/, std::string_view bytes) override {
    from_robot_.emplace_back(bytes);
    wake_();
  }

  void on_datagram(Instant now, std::string_view datagram) {
    wire::Envelope message;
    if (channel_.receive(now, datagram, message) != wire::Channel::Received::kMessage) return;
    if (message.has_heartbeat()) {
      beat_ = message.heartbeat();
      echo();
    } else if (message.has_frame()) {
      newest_frame_ = message.frame().id().number();
      if (message.frame().id().instruction() != 0) on_frame_(*message.mutable_frame());
    }
  }

  void echo() {
    if (link_ == LinkId{} || link_is_new_) return;
    wire::Envelope message;
    wire::Echo& echo = *message.mutable_echo();
    echo.set_heartbeat_sent_us(beat_.sent_us());
    echo.set_sequence(++echoes_);
    echo.set_welcome(wire::OPEN);
    echo.set_epoch(beat_.epoch());
    echo.set_frame(newest_frame_);
    if (beat_.motion() != wire::PARKED) echo.set_send_from_us(wire::to_wire(wanted_from_));
    channel_.send(message);
    wake_();
  }

  std::string robot_name_;
  std::string name_;
  std::function<void()> wake_;
  std::function<void(wire::Frame&)> on_frame_;
  wire::Node* robot_ = nullptr;
  std::deque<std::string> from_robot_;
  Outbox to_robot_;
  wire::Channel channel_{to_robot_, LinkId{}};
  std::underlying_type_t<LinkId> dials_ = 0;
  LinkId link_{};
  bool link_is_new_ = false;
  wire::Heartbeat beat_;  // The last.
  Instant wanted_from_ = Instant::min();
  std::uint64_t echoes_ = 0;
  std::uint64_t newest_frame_ = 0;
};

}  // namespace leash::peers
