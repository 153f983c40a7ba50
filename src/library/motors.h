// The base that a program gave its Robot, under that program's local stop.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "bases/deployed_keeper.h"
#include "bases/descriptor_base.h"
#include "bases/lost_command.h"
#include "host/robot/motors/stop_latch.h"
#include "leash/robot.h"

namespace leash {

// A config, as it was read for a kind of base. It has `own` or `keeper`.
struct Setup {
  host::RobotConfig config;
  MotorBase* own = nullptr;
  std::shared_ptr<bases::DescriptorBase> descriptor;  // Then `own` is this.
  std::optional<bases::KeeperSettings> keeper;
};

// Each throws as Robot's constructors do.
Setup set_up(const std::filesystem::path& config, MotorBase& base);
Setup set_up(const std::filesystem::path& config, DeadlineMotorBase& base);
// The config need not state the timeout of a base that is yet to be measured.
Setup set_up(const std::filesystem::path& config, NativeBase::Recipe& recipe,
             bool is_measured = true);
guard::BaseContract::Kind kind_of(const NativeBase::Recipe& recipe);

class Motors final : public host::MotorBase {
 public:
  // `on_odometry` gets a keeper's, on the loop.
  Motors(io::Loop& loop, const Setup& setup, const host::Voice& voice,
         std::function<void(const bases::Reckoning&)> on_odometry);

  guard::Senses sense() override;
  log::Hindrance::Reason other_reason() const override {
    return keeper ? keeper->base().other_reason() : log::Hindrance::NONE;
  }
  log::Hindrance::Reason stop_reason() const override { return stop_reason_; }
  void send(const guard::Command& command) override;
  void on_silent_tick() override;
  std::optional<Instant> left_at() override;

  host::StopLatch stop;
  const std::shared_ptr<bases::DescriptorBase> descriptor;
  const std::unique_ptr<bases::DeployedKeeper> keeper;

 private:
  leash::MotorBase* const own_;
  const guard::Limits limits_;
  bases::LostCommand lost_;
  std::atomic<log::Hindrance::Reason> stop_reason_ = log::Hindrance::LOCAL_STOP;
};

}  // namespace leash
