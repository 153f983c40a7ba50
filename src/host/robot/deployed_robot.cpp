#include "host/robot/deployed_robot.h"

#include <utility>

#include "io/disk/posix_disk.h"
#include "log/hindrance.h"

namespace leash::host {

Result<std::unique_ptr<DeployedRobot>> DeployedRobot::open(io::Loop& loop,
                                                           const RobotConfig& config,
                                                           MotorBase& base, const Voice& voice) {
  Result<std::unique_ptr<io::Disk>> disk = io::make_disk(config.log_folder);
  if (!disk) return tl::unexpected(disk.error());
  return io::open_udp(loop, kAnyPort).map([&](std::unique_ptr<io::Socket> socket) {
    return std::make_unique<DeployedRobot>(loop, config, std::move(socket), *std::move(disk), base,
                                           voice);
  });
}

DeployedRobot::DeployedRobot(io::Loop& loop, const RobotConfig& config,
                             std::unique_ptr<io::Socket> socket, std::unique_ptr<io::Disk> disk,
                             MotorBase& base, const Voice& voice)
    : loop_(loop),
      membership_(config.membership),
      voice_(voice),
      socket_(std::move(socket)),
      disk_(std::move(disk)),
      network_(loop, *socket_, membership_.key, voice.warn),
      host_(loop, network_, *disk_, base, with_hooks(config.options), voice.warn),
      keeper_(*disk_, host_.boot(), config.keeper, membership_.key, voice.warn) {
  network_.drive(host_);
}

void DeployedRobot::add_frame(Instant captured, std::string jpeg, std::vector<float> state) {
  loop_.post([this, captured, jpeg = std::move(jpeg), state = std::move(state)]() mutable {
    host_.add_frame(captured, std::move(jpeg), state);
  });
}

void DeployedRobot::set_instruction(std::string text) {
  loop_.post([this, text = std::move(text)]() mutable { host_.set_task({{}, std::move(text)}); });
}

void DeployedRobot::shut_down() {
  loop_.post([this] {
    ending_ = true;
    host_.shut_down();
  });
}

Result<> DeployedRobot::reload_key() {
  return reread_key(membership_).map([this](const io::NodeKey& key) {
    keeper_.set_key(key);
    loop_.post([this, key] { network_.set_credentials(key); });
  });
}

RobotOptions DeployedRobot::with_hooks(RobotOptions options) {
  options.on_status = [this](const RobotStatus& status) { on_status(status); };
  options.keep_image = [this](BootId, FrameNumber frame, std::string jpeg) {
    keeper_.keep_image(frame, std::move(jpeg));
  };
  return options;
}

void DeployedRobot::on_status(const RobotStatus& status) {
  if (!epoch_ && !status.real_time) {
    voice_.warn(
        "the motor loop has no real-time priority, so a busy computer can make it miss ticks; "
        "allow priority 40 with LimitRTPRIO or `ulimit -r`");
  }
  if (std::exchange(epoch_, status.epoch) != status.epoch && status.epoch != Epoch{}) {
    voice_.inform(fmt::format("attached to {} under epoch {}", status.relay,
                              static_cast<std::uint32_t>(status.epoch)));
  }
  motion_ = status.motion;
  hindrance_ = status.hindrance;
  const auto halt = status.motion == wire::HALTED ? status.hindrance : log::Hindrance::NONE;
  if (std::exchange(told_halt_, halt) == halt || ending_) return;
  voice_.inform(halt == log::Hindrance::NONE ? "no longer halted"
                                             : fmt::format("halted: {}", log::describe(halt)));
}

}  // namespace leash::host
