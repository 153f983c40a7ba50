#include "log/rig/drive.h"

#include <utility>

namespace leash::log::rig {

Drive::Drive(io::Disk& disk, DriveOptions options)
    : options_(std::move(options)),
      random_(options_.boot),
      settings_{
          .robot = "pickers:7",
          .boot = BootId{options_.boot},
          .limits = {.expire_after = options_.expire_after,
                     .linear = {1'000'000, 1'500'000,
                                options_.base_timeout > 0s ? 7'000'000 : 4'000'000},
                     .angular = {1'500'000, 3'000'000,
                                 options_.base_timeout > 0s ? 11'000'000 : 6'000'000},
                     .base = options_.base_timeout > 0s ? guard::timing_out(options_.base_timeout)
                                                        : guard::BaseContract{}},
          .grid = {options_.origin}},
      writer_(disk, options_.kernel_boot),
      guard_(settings_.limits, settings_.grid),
      pilot_(settings_, *this),
      now_(settings_.grid.origin) {
  attach("relay-a");
  instruct("go to bay 4");
}

void Drive::run(Duration duration) {
  for (Tick ticks = duration / kTickPeriod; ticks > 0; --ticks) step();
}

void Drive::run_wildly(Duration duration) {
  for (const Tick end = tick_ + duration / kTickPeriod; tick_ < end;) {
    plan_every = random_.chance(0.1) ? 0 : static_cast<Tick>(2 + random_() % 20);
    local_stop = random_.chance(0.1);
    disk_stalled = random_.chance(0.1);
    if (random_.chance(0.1)) instruct(fmt::format("go to bay {}", random_() % 100));
    if (random_.chance(0.1)) attach(fmt::format("relay-{}", random_() % 4));
    if (random_.chance(0.05)) freeze(from_seconds(random_.uniform(0.02, 0.5)));
    run(from_seconds(random_.uniform(0.02, 1.0)));
  }
  local_stop = disk_stalled = false;
  plan_every = 10;
}

void Drive::shut_down() {
  pilot_.shut_down(now_);
  while (!pilot_.done()) step();
}

void Drive::step() {
  now_ = settings_.grid.start_of(tick_);
  if (!ended_) {
    const guard::Report report = guard_.tick(
        now_,
        {.base_at_rest = true, .local_stop = local_stop, .speed_limit_um_s = speed_limit_um_s});
    if (report.command) guard_.sent(now_);
    if (report.command && witnessed) motors.push_back(*report.command);
    ended_ = report.ended;
    pilot_.on_report(now_, report);
  }
  if (camera_works) exchange_frame_for_plan();
  if (now_ >= pilot_.next_timer()) pilot_.on_timer(now_);
  while (syncing_ && !disk_stalled) finish_sync();
  ++tick_;
}

// A frame's number is its tick.
void Drive::exchange_frame_for_plan() {
  const FrameNumber frame{static_cast<std::uint64_t>(tick_)};
  if (pilot_.note_frame(now_, frame, now_) && plan_every != 0 && tick_ % plan_every == 0) {
    wire::Plan& plan = inferring_.emplace_back();
    plan.set_robot(settings_.robot);
    plan.mutable_frame()->set_boot(options_.boot);
    plan.mutable_frame()->set_number(tick_);
    plan.mutable_frame()->set_instruction(static_cast<std::uint32_t>(pilot_.instruction()));
    plan.set_epoch(static_cast<std::uint32_t>(pilot_.epoch()));
    plan.set_checksum(static_cast<std::uint32_t>(random_()));
    plan.set_step_us(100'000);
    // Every step differs, as a real model's do, so nothing packs better than it would in use.
    for (int i = 0; i < 20; ++i) {
      plan.add_linear_um_s(static_cast<std::int32_t>(random_.uniform(7e5, 1e6)));
      plan.add_angular_urad_s(static_cast<std::int32_t>(random_.uniform(-3e5, 3e5)));
    }
    plan.set_server("pool:12");
    plan.mutable_model_version()->set_name(options_.model_version);
    plan.mutable_model_version()->set_reported(true);
    pilot_.note_sent(frame, plan.checksum());
  }
  std::erase_if(inferring_, [&](const wire::Plan& plan) {
    if (static_cast<Tick>(plan.frame().number()) + plan_takes > tick_) return false;
    pilot_.on_plan(now_, kLink, plan);
    return true;
  });
}

void Drive::finish_sync() {
  const Batch batch = std::exchange(syncing_, std::nullopt).value_or(Batch());
  const bool ok = writer_.append(batch).has_value();
  if (ok && witnessed)
    durable.insert(durable.end(), batch.records().begin(), batch.records().end());
  now_ += 1ms;
  pilot_.on_log_done(now_, ok);
}

bool Drive::order(const guard::Order& order) {
  guard_.take(order);
  return true;
}

WallTime Drive::wall_clock() {
  return options_.starts + (now_ - settings_.grid.origin) + wall_step;
}

}  // namespace leash::log::rig
