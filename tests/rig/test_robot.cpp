#include "rig/test_robot.h"

#include <algorithm>
#include <utility>

#include "log/read/replay.h"

namespace leash::rig {
namespace {

bool says(const log::Row& row, const guard::Command& command) {
  const auto frame = FrameNumber{row.schedule != nullptr ? row.schedule->frame() : 0};
  return row.tick == command.tick && row.command == command.velocity && frame == command.frame &&
         (row.source == log::Source::kPlan) == (command.source == guard::Source::kPlan);
}

}  // namespace

TestRobot::TestRobot(Switchboard& board, const std::string& name, const guard::Limits& limits,
                     const std::vector<std::string>& relays)
    : port(board.add(name, wire::Role::kRobot)),
      grid{board.now()},
      motors(limits, grid),
      takes_renewals(limits.base.timeout == 0ms),
      board_(board),
      loop_(board.now(), limits, std::nullopt, *this),
      robot_(board.now(), {name, kBoot, limits, grid}, relays, *this, port, stable_hash(name)),
      next_frame_(board.now()) {
  port.plug(*this);
}

std::uint64_t TestRobot::refused(guard::Refusal why) const {
  return robot_.pilot().refusals()[static_cast<std::size_t>(why)];
}

FrameNumber TestRobot::capture(Instant captured) {
  motors.note_capture(FrameNumber{++frames_}, captured);
  return FrameNumber{frames_};
}

bool TestRobot::show_frame(Duration age) {
  const Instant captured = board_.now() - age;
  const FrameNumber number = capture(captured);
  std::string image = std::to_string(frames_);
  image.resize(std::max(image.size(), frame_bytes));
  return robot_.on_frame(board_.now(), {number, captured, image}).value();
}

std::vector<LoggedTick> TestRobot::read_log() {
  struct : log::RowVisitor {
    void on_row(const log::Row& row) override {
      ticks.push_back({row, row.schedule != nullptr ? *row.schedule : log::Schedule()});
    }
    std::vector<LoggedTick> ticks;
  } reader;
  if (!log::replay(disk, reader)) return {};
  for (LoggedTick& tick : reader.ticks) tick.row.schedule = &tick.schedule;
  return std::move(reader.ticks);
}

std::vector<std::string> TestRobot::broken_promises() {
  std::vector<std::string> broken = broken_;
  broken.insert(broken.end(), motors.broken().begin(), motors.broken().end());
  const std::vector<LoggedTick> log = read_log();
  for (const guard::Command& command : motors.commands()) {
    const auto tick_of = [](const LoggedTick& logged) { return logged.row.tick; };
    const auto first = std::ranges::lower_bound(log, command.tick, {}, tick_of);
    const auto last = std::ranges::upper_bound(log, command.tick, {}, tick_of);
    if (first == last && command.source == guard::Source::kStop) continue;
    if (std::none_of(first, last, [&](const LoggedTick& t) { return says(t.row, command); })) {
      broken.push_back(fmt::format("P5: tick {} is not in the log", command.tick));
    }
  }
  for (const auto& [row, schedule] : log) {
    const bool moved = row.confirmed && row.source != log::Source::kStop;
    if (moved && !sent_at.contains(row.tick)) {
      broken.push_back(fmt::format("P5: the log confirms tick {}, which never ran", row.tick));
    }
  }
  return broken;
}

void TestRobot::on_link_up(Instant now, LinkId link, const wire::Identity& peer) {
  robot_.on_link_up(now, link, peer);
}

void TestRobot::on_datagram(Instant now, LinkId link, std::string_view datagram) {
  if (now >= frozen_until_) robot_.on_datagram(now, link, datagram);
}

void TestRobot::on_timer(Instant now) {
  if (unsent_) return finish_tick(now);
  if (std::exchange(nudged_, false)) return tick();
  if (!loop_.report().ended && now >= loop_.wake_at()) return tick();
  if (now >= synced_at_) return finish_sync(now);
  if (frame_period > 0s && now >= next_frame_) {
    next_frame_ = now + frame_period;
    show_frame();
    return;
  }
  robot_.on_timer(now);
}

Instant TestRobot::next_timer() const {
  if (unsent_) return frozen_until_;
  if (nudged_) return std::max(board_.now(), frozen_until_);
  const Instant next = std::min({loop_.report().ended ? kNever : loop_.wake_at(), synced_at_,
                                 frame_period > 0s ? next_frame_ : kNever, robot_.next_timer()});
  return std::max(next, frozen_until_);
}

bool TestRobot::order(const guard::Order& order) {
  if (!orders_blocked) loop_.take(order);
  nudged_ |= order.durable && loop_.listens(board_.now());
  return !orders_blocked;
}

void TestRobot::append(log::Batch batch) {
  if (syncing_) broken_.emplace_back("two batches in flight");
  syncing_ = std::move(batch);
  synced_at_ = board_.now() + sync_time();
}

WallTime TestRobot::wall_clock() { return WallTime(board_.now().time_since_epoch() + wall_offset); }

guard::Senses TestRobot::sense() {
  const Instant now = board_.now();
  return {.base_at_rest = reports_rest && motors.speed(now) == Velocity{},
          .local_stop = local_stop,
          .speed_limit_um_s = speed_limit_um_s,
          .only_held = only_held,
          .pins = pins,
          .takes_renewals = takes_renewals,
          .rim = rim};
}

void TestRobot::tick() {
  unsent_ = loop_.decide(board_);
  if (!unsent_) return;
  decided_at_ = board_.now();
  if (send_delay_ == 0s) return finish_tick(board_.now());
  freeze_for(std::exchange(send_delay_, 0s));
}

void TestRobot::finish_tick(Instant now) {
  unsent_ = false;
  if (!loop_.send(board_)) return;
  const std::optional<guard::Command>& command = loop_.report().command;
  if (command && command->source == guard::Source::kPlan && !sent_at.contains(command->tick)) {
    motors.note_unsent(*command);
  }
  pilot().on_report(now, loop_.report());
}

void TestRobot::send(const guard::Command& command) {
  if (command.between_ticks) return renew(command);
  const guard::Report& report = loop_.report();
  if (command.source == guard::Source::kPlan && !is_durable(command)) {
    broken_.push_back(fmt::format("P5: tick {} ran before it was durable", report.tick));
  }
  if (report.local_stop && command.source == guard::Source::kPlan) {
    broken_.push_back(fmt::format("tick {} drove through a local stop", report.tick));
  }
  sent_at.emplace(report.tick, board_.now());
  told_.reset();
  if (command.source == guard::Source::kBrake &&
      std::exchange(lost_brakes, lost_brakes / 2) % 2 == 1) {
    told_ = kNever;
    return;
  }
  motors.take(board_.now(), command, report.local_stop, report.speed_limit_um_s,
              board_.now() - decided_at_);
}

void TestRobot::renew(const guard::Command& command) {
  if (!is_durable(command) || local_stop) {
    broken_.push_back(fmt::format("no durable plan could renew for tick {}", command.tick));
  }
  renewed_at.emplace(command.tick, board_.now());
  if (loses_renewals) {
    told_ = tells_of_last_taken ? sent_at.rbegin()->second : kNever;
    return;
  }
  motors.take(board_.now() + renewals_lag, command, local_stop, speed_limit_um_s, 0ms);
}

std::optional<Instant> TestRobot::left_at() { return told_; }

void TestRobot::finish_sync(Instant now) {
  synced_at_ = kNever;
  log::Batch batch = *std::exchange(syncing_, std::nullopt);
  const bool ok = writer_.append(batch).has_value();
  if (ok) synced.push_back(std::move(batch));
  pilot().on_log_done(now, ok);
}

bool TestRobot::is_durable(const guard::Command& command) const {
  return std::any_of(synced.rbegin(), synced.rend(), [&](const log::Batch& batch) {
    return std::any_of(batch.records().begin(), batch.records().end(), [&](const auto& record) {
      if (!record.has_schedule()) return false;
      const log::Schedule& logged = record.schedule();
      if (!command.between_ticks) return says(log::Course(logged).at(command.tick), command);
      return logged.renews() && logged.first_tick() == command.tick &&
             FrameNumber{logged.frame()} == command.frame &&
             Velocity{logged.from_linear_um_s(), logged.from_angular_urad_s()} == command.velocity;
    });
  });
}

}  // namespace leash::rig
