#include "robot/pilot/pilot.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <utility>
#include <variant>

#include "log/hindrance.h"
#include "robot/pilot/early_start.h"
#include "robot/pilot/records.h"
#include "robot/pilot/rim.h"
#include "wire/done.h"
#include "wire/network.h"
#include "wire/transport/channel.h"
#include "wire/turns.h"

namespace leash::robot {
namespace {

using guard::Refusal;
using log::Record;

constexpr Duration kCameraSilence = 1s;
constexpr Duration kMotorLoopSilence = 1s;
// A shutdown gives up after 2 s. It counts them in waits, so a freeze of any length uses up one.
constexpr Duration kShutdownWait = 100ms;
constexpr int kMostShutdownWaits = 20;

std::span<const std::int32_t> span_of(const google::protobuf::RepeatedField<std::int32_t>& field) {
  return {field.data(), static_cast<std::size_t>(field.size())};
}

// The guard would widen such a turn, and so leave the plan's path. Not every relay drops it.
bool has_too_tight_turn(const wire::Plan& plan, const guard::Limits& limits) {
  constexpr double kShare = wire::kUsualTolerance + 0.01;  // The relay's, and room for rounding.
  const Duration step(plan.step_us()), lease = guard::lease_length(limits);
  for (int nth = 0; nth < plan.linear_um_s_size() && nth * step < lease; ++nth) {
    if (wire::is_too_tight(plan.linear_um_s(nth) / 1e6, plan.angular_urad_s(nth) / 1e6,
                           limits.min_radius_um / 1e6, kShare)) {
      return true;
    }
  }
  return false;
}

guard::Plan view_of(const wire::Plan& plan) {
  return {.robot = plan.robot(),
          .boot = BootId{plan.frame().boot()},
          .epoch = Epoch{plan.epoch()},
          .instruction = InstructionId{plan.frame().instruction()},
          .frame = FrameNumber{plan.frame().number()},
          .checksum = plan.checksum(),
          .model_version = plan.model_version().name(),
          .step = Duration{plan.step_us()},
          .linear_um_s = span_of(plan.linear_um_s()),
          .angular_urad_s = span_of(plan.angular_urad_s()),
          .driver = {plan.person(), plan.takeover()}};
}

// The log must be able to say where each command came from.
bool is_name(const std::string& text) {
  return !text.empty() && text.size() <= wire::kMaxNameBytes;
}

bool is_labelled(const wire::Plan& plan) {
  if (!plan.person().empty())
    return plan.server().empty() && !plan.has_model_version() && plan.named().empty();
  return is_name(plan.server()) && is_name(plan.model_version().name()) &&
         plan.named_size() <= wire::kMaxNamedValues &&
         std::ranges::all_of(plan.named(), is_name, &wire::NamedValue::name);
}

bool starts(const guard::Report& report, FrameNumber frame) {
  return report.started && report.command && report.command->frame == frame;
}

}  // namespace

Pilot::Pilot(PilotSettings settings, PilotPorts& ports)
    : settings_(std::move(settings)),
      ports_(ports),
      gate_(settings_.limits, settings_.robot, settings_.boot, {}),
      feed_(settings_.grid, ports),
      forecast_(settings_.limits),
      camera_seen_at_(settings_.grid.origin) {
  const guard::Limits& limits = settings_.limits;
  tally_.top = {std::min(limits.linear.max_per_s, limits.top.linear_um_s),
                std::min(limits.angular.max_per_s, limits.top.angular_urad_s)};
  log::Boot& boot = *feed_.add(0).mutable_boot();
  fill(boot, settings_.robot, settings_.boot, settings_.limits, settings_.grid);
  boot.set_pretend_hardware(settings_.declared.pretend_hardware);
  for (const std::string& camera : settings_.declared.rendered_cameras) {
    boot.add_rendered_cameras(camera);
  }
}

bool Pilot::note_frame(Instant now, FrameNumber number, Instant captured) {
  if (!gate_.note_frame(now, number, captured)) return false;
  if (captured < now - settings_.limits.accept_within) return false;
  waits_.on_frame(number, now - captured, now - camera_seen_at_);
  camera_seen_at_ = now;
  return true;
}

void Pilot::note_sent(FrameNumber number, std::uint32_t checksum) {
  gate_.note_sent(number, checksum);
  waits_.on_sent(reported_at_, number);
}

Epoch Pilot::grant_epoch(Instant now, LinkId link, std::string relay) {
  gate_.grant_epoch(link);
  relay_ = std::move(relay);
  drop_candidate(now, Refusal::kOtherEpoch);
  send_order(std::nullopt);

  log::Attached& record = *feed_.note(now, Record::kAttached).mutable_attached();
  record.set_epoch(static_cast<std::uint32_t>(epoch()));
  record.set_relay(relay_);
  return epoch();
}

void Pilot::set_instruction(Instant now, std::string text, std::string goal_image) {
  drop_candidate(now, Refusal::kOtherInstruction);
  begin_instruction(now, std::move(text), std::move(goal_image), 0);
}

void Pilot::chain_instruction(Instant now, std::string text, std::string goal_image) {
  if (text.empty() || instruction() == InstructionId{})
    return set_instruction(now, std::move(text), std::move(goal_image));
  begin_instruction(now, std::move(text), std::move(goal_image), chained() + 1);
}

void Pilot::begin_instruction(Instant now, std::string text, std::string goal_image,
                              std::uint32_t chained) {
  const bool parks = text.empty() && !driver_.is_person();
  const InstructionId follows = instruction();
  gate_.set_instruction(InstructionId{parks ? 0 : ++instructions_}, chained);
  commitment_.forget();
  ++changes_;
  instruction_text_ = std::move(text);
  goal_image_ = std::move(goal_image);
  goal_digest_ = wire::goal_digest(goal_image_);
  tally_.begin_instruction();
  relay_cause_.let_change();
  send_order(std::nullopt);

  Record& whole = feed_.note(now, Record::kInstruction);
  log::Instruction& record = *whole.mutable_instruction();
  record.set_follows(static_cast<std::uint32_t>(follows));
  record.set_outcome(std::exchange(outcome_, log::Instruction::UNSTATED));
  if (record.outcome() == log::Instruction::GOES_ON) {
    record.set_task_began(task_began_);
  } else {
    task_began_ = whole.tick();
  }
  record.set_id(static_cast<std::uint32_t>(instruction()));
  record.set_text(instruction_text_);
  record.set_task(task_name_);
  record.set_chained(chained);
  record.set_goal_digest(goal_digest_);
  record.set_person(driver_.person);
}

void Pilot::set_driver(Instant now, Driver driver) {
  driver_ = std::move(driver);
  gate_.set_driver({driver_.person, driver_.takeover});
  // The first to be reported may have been decided already.
  ticks_to_take_ = 2;
  outcome_ = log::Instruction::GOES_ON;
  set_instruction(now, instruction_text_, goal_image_);
  tally_.versions.note_person(driver_.is_person());
}

void Pilot::set_priority(Instant now, float weight) {
  if (std::exchange(priority_, weight) == weight) return;
  ++changes_;
  feed_.note(now, Record::kPriority).mutable_priority()->set_weight(weight);
}

void Pilot::set_pin(Instant now, Pin pin, std::uint32_t pins) {
  pins_ = pins;
  if (pin == pin_) return;
  pin_ = std::move(pin);
  gate_.pin(pin_.version, pin_.fallback);
  if (candidate_ && !gate_.allows(candidate_->plan.model_version().name())) {
    drop_candidate(now, Refusal::kOtherModelVersion);
  }
  relay_cause_.let_change();
  ++changes_;
  log::Pin& record = *feed_.note(now, Record::kPin).mutable_pin();
  record.set_version(pin_.version);
  record.set_fallback(pin_.fallback);
}

void Pilot::on_plan(Instant now, LinkId link, const wire::Plan& plan) {
  if (BootId{plan.frame().boot()} == settings_.boot)
    waits_.on_answer(FrameNumber{plan.frame().number()});
  if (!is_labelled(plan)) return feed_.count(now, Refusal::kMalformed);
  const auto verdict = gate_.admit(now, link, view_of(plan));
  if (const auto* refusal = std::get_if<Refusal>(&verdict)) return feed_.count(now, *refusal);
  if (has_too_tight_turn(plan, settings_.limits)) {
    return feed_.count(now, Refusal::kOutsideEnvelope);
  }

  const bool done =
      wire::says_done(plan.named()) && InstructionId{plan.frame().instruction()} == instruction();
  if (done) {
    fill(*feed_.note(now, Record::kDone).mutable_done(), plan);
    // The task ends before this plan could start.
    tally_.versions.on_plan(tally_.ticks, plan.model_version().name());
  }
  if (!ports_.plan_admitted(plan, std::get<Instant>(verdict), done)) return;

  // One that already has a schedule may still get to drive until this one starts.
  if (candidate_ && !candidate_->scheduled()) drop_candidate(now, Refusal::kSuperseded);
  candidate_ = Candidate{.plan = plan, .captured = std::get<Instant>(verdict)};
  advance(now);
}

void Pilot::on_timed_stop(Instant now, const TimedStop& stop) {
  ++tally_.timed_stops;
  tally_.last_stop = stop.took;
  tally_.slowest_stop = std::max(tally_.slowest_stop, stop.took);
  fill(*feed_.note(now, Record::kStop).mutable_stop(), stop, settings_.grid);
}

void Pilot::on_report(Instant now, const guard::Report& report) {
  local_stop_ = report.local_stop;
  if (std::exchange(only_held_, report.only_held) != report.only_held) ++changes_;
  last_tick_ = report.tick;
  if (ticks_to_take_ > 0 && !order_owed_) --ticks_to_take_;
  reported_at_ = now;
  slack_ = report.slack;
  rim_ = report.rim;
  wheels_behind_ = report.wheels_behind;
  takes_renewals_ = report.takes_renewals;
  tally_.add(settings_.grid.start_of(report.tick), report, awaits_model(), relay_cause_.latest(),
             overstated_um_s(settings_.limits, report));
  forecast_.on_report(report);
  if (report.command && report.command->source == guard::Source::kPlan)
    commitment_.on_planned_tick(now);
  if (local_stop_) commitment_.forget();
  base_contact_.on_report(report);
  feed_.watch_clock(now);
  follow_speed_limit(now, report);
  if (report.started) relay_cause_.let_change();
  log_hindrance(now);
  if (const std::optional<log::Lapse> lapse =
          waits_.on_report(now, report, now - camera_seen_at_, candidate_.has_value(),
                           feed_.in_flight_for(now) > 0s);
      lapse &&
      !(driver_.is_person() && report.command && report.command->source == guard::Source::kStop)) {
    Record& record = feed_.note(now, Record::kLapse);
    record.set_tick(report.tick);
    *record.mutable_lapse() = *lapse;
  }
  const bool settled = settle_candidate(now, report);
  if (report.notable || logged_ == Logged::kAtRestOrSilent) log_report(now, report);
  // Only the next report says whether this tick's command left in time.
  feed_.set_ticks_run(report.tick);
  const bool room_again = order_owed_ && send_order(std::nullopt);
  if (settled || report.notable || room_again) advance(now);
}

void Pilot::on_log_done(Instant now, bool ok) {
  feed_.on_done(now, ok);
  if (ok) hand_over(now);
  syncing_.clear();
  if (candidate_ && candidate_->syncing) candidate_->missed(Refusal::kMissedTick);
  advance(now);
}

void Pilot::on_timer(Instant now) { advance(now); }

Instant Pilot::next_timer() const {
  return done_ ? kNever : std::min(feed_.next_flush(), wait_ends_);
}

void Pilot::shut_down(Instant now, log::End end) {
  if (shutting_down()) return;
  end_ = std::move(end);
  wait_ends_ = now + kShutdownWait;
  send_order(std::nullopt);
  advance(now);
}

wire::Motion Pilot::motion(Instant now) const {
  if (instruction() == InstructionId{}) return wire::PARKED;
  const log::Hindrance::Reason why = own_hindrance(now);
  if (why != log::Hindrance::NONE && why != log::Hindrance::HELD) return wire::HALTED;
  if (only_held_ || shutting_down()) return wire::PARKED;
  const auto& command = forecast_.last_command();
  if (!command || command->source == guard::Source::kBrake) return wire::BRAKING;
  if (command->source == guard::Source::kPlan) return wire::DRIVING;
  return awaits_model() ? wire::WAITING : wire::PARKED;
}

std::optional<Instant> Pilot::leased_capture() const {
  if (candidate_) return candidate_->captured;
  const auto& running = forecast_.running();
  if (running && guard::still_counts(running->instruction, instruction(), chained()))
    return running->captured;
  return std::nullopt;
}

void Pilot::advance(Instant now) {
  if (now >= wait_ends_) {
    wait_ends_ = now + kShutdownWait;
    ++shutdown_waits_;
  }
  done_ = feed_.finished() || shutdown_waits_ >= kMostShutdownWaits;
  if (done_) return;
  if (const auto why = obstacle()) drop_candidate(now, *why);
  const bool guard_ready = forecast_.last_command() && !order_owed_;
  if (candidate_ && !candidate_->scheduled() && feed_.ready() && guard_ready) {
    schedule_candidate(now);
  }
  feed_.flush(now);
}

// Nobody knows when the sync will end, so it carries a schedule for each start that is likely to be
// the first after it. If the plan would be dead by then, it takes its chance on an earlier one.
void Pilot::schedule_candidate(Instant now) {
  const auto tick_after = [&](Duration sync) {
    return current_tick(now + std::min(sync, settings_.limits.accept_within)) + 1;
  };
  const SyncTimes& syncs = feed_.sync_times();
  const Tick likeliest = tick_after(syncs.median());
  const Tick earliest = std::max(tick_after(syncs.shortest()), likeliest - 1);
  const Tick latest = std::min(tick_after(syncs.longest()), likeliest + 1);
  for (Tick first = latest; first > current_tick(now) && (first >= earliest || syncing_.empty());
       --first) {
    add_schedule(now, first);
  }
  if (syncing_.empty()) return drop_candidate(now, candidate_->if_too_late);
  candidate_->syncing = true;
}

void Pilot::add_schedule(Instant now, Tick first) {
  const guard::SpeedLimit ceiling = ceiling_.for_lease(lease_end(candidate_->captured) - now);
  const bool early = guard::starts_between_ticks(settings_.limits);
  guard::Margins margins{slack_};
  if (const guard::Schedule* last = forecast_.ruling(first - 1, epoch())) {
    margins.lapse = early ? lapse_on_keeper(settings_.limits, settings_.grid, *last, first,
                                            now + feed_.sync_times().median(), wheels_behind_)
                          : guard::lapse_before(settings_.limits, settings_.grid, *last, first);
  }
  const auto make = [&](guard::Margins leaving) {
    return guard::make_schedule(settings_.limits, settings_.grid, view_of(candidate_->plan),
                                candidate_->captured, first, forecast_.at(first - 1, epoch()),
                                ceiling, leaving);
  };
  keep_to_rim([&] { return std::array{make(margins), make({slack_})}; });
  const std::optional<guard::Schedule> careful = make(margins);
  if (!careful) return;
  Start start{*careful};
  start.schedule.renews = early && careful->from != Velocity{};
  if (takes_renewals_ && !early && margins.lapse > 0ms) {
    const std::optional<guard::Schedule> eager = make({slack_});
    if (eager && eager->commands != careful->commands) start = {*eager, careful};
    start.schedule.renews = true;
  }
  if (start.fallback) log_schedule(now, *start.fallback);
  log_schedule(now, start.schedule);
  syncing_.push_back(start);
}

// A plan that is slow enough only brakes, so a few tries do. The Guard cuts one that still is not.
void Pilot::keep_to_rim(const auto& make_schedules) {
  constexpr int kMostTries = 30;
  if (rim_.um_s == guard::kNoSpeedLimit) return;
  double times = slowing_for(rim_, candidate_->plan, settings_.limits.expire_after);
  for (int tries = 0; tries < kMostTries; ++tries, times = 1.25) {
    if (times > 1) candidate_->plan = slowed(std::move(candidate_->plan), times);
    candidate_->slowed_for_rim *= times;
    const auto is_too_fast = [&](const auto& made) { return made && overshoots(rim_, *made); };
    if (std::ranges::none_of(make_schedules(), is_too_fast)) return;
  }
}

void Pilot::log_schedule(Instant now, guard::Schedule& schedule) {
  schedule.id = guard::ScheduleId{++schedules_};
  schedule.pins = pins_;
  if (!overshoots(rim_, schedule)) schedule.rim_um_s = rim_.um_s;
  log::Schedule& record = *feed_.add(current_tick(now)).mutable_schedule();
  fill(record, schedule, candidate_->plan, relay_);
  if (const double times = candidate_->slowed_for_rim; times > 1) {
    record.set_slowed_for_edge(static_cast<float>(times));
  }
}

Tick Pilot::current_tick(Instant now) const {
  return std::max(settings_.grid.tick_at(now), last_tick_);
}

// Of the schedules that have just become durable, the Guard gets the first that can still start.
void Pilot::hand_over(Instant now) {
  const auto next = std::find_if(syncing_.rbegin(), syncing_.rend(), [&](const Start& start) {
    return start.schedule.first_tick > current_tick(now);
  });
  if (next == syncing_.rend() || !send_order(next->schedule, next->fallback)) return;
  forecast_.expect(*next);
  if (!candidate_ || !std::exchange(candidate_->syncing, false)) return;
  candidate_->first_tick = next->schedule.first_tick;
}

// True if the candidate's tick has come, whether it started or not.
bool Pilot::settle_candidate(Instant now, const guard::Report& report) {
  std::erase_if(dropped_, [&](const Dropped& plan) {
    if (plan.first_tick > report.tick) return false;
    if (!starts(report, plan.frame)) feed_.count(now, plan.why);
    return true;
  });
  if (!candidate_ || !candidate_->first_tick || candidate_->first_tick > report.tick) return false;
  if (starts(report, candidate_->frame())) {
    // A plan of the task before a chained one may still drive, but is not this task's to continue.
    if (InstructionId{candidate_->plan.frame().instruction()} == instruction()) {
      commitment_.on_start(now, candidate_->plan, candidate_->captured);
    }
    if (candidate_->plan.person().empty())
      tally_.versions.on_plan(tally_.ticks, candidate_->plan.model_version().name());
    candidate_.reset();
  } else {
    candidate_->missed(report.refused ? in_detail(*report.refused) : Refusal::kMissedTick);
  }
  return true;
}

// A plan that the log counts as refused never drives. Only the Guard can tell of one that it has.
void Pilot::drop_candidate(Instant now, Refusal why) {
  if (!candidate_) return;
  if (candidate_->syncing) syncing_.clear();
  if (candidate_->first_tick) {
    dropped_.push_back({candidate_->frame(), *candidate_->first_tick, why});
  } else {
    feed_.count(now, why);
  }
  candidate_.reset();
}

// To the Guard, a hold and a halt are local stops.
Refusal Pilot::in_detail(Refusal why) const {
  if (why != Refusal::kLocalStop) return why;
  if (only_held_) return Refusal::kHeld;
  return stop_reason_ == log::Hindrance::LOCAL_STOP ? why : Refusal::kHalted;
}

void Pilot::follow_speed_limit(Instant now, const guard::Report& report) {
  const std::int32_t um_s = report.speed_limit_um_s;
  ceiling_.on_report(settings_.grid.start_of(report.tick + 1), report);
  if (report.cut == guard::Cut::kSpeedLimit) ++changes_;

  if (um_s == logged_speed_limit_um_s_) return;
  // While the disk is out, only those that bear on a moving command must all be kept.
  const bool must_stay = feed_.crowded() && report.schedule != guard::ScheduleId{};
  Record& record = must_stay ? feed_.add(report.tick) : feed_.note(now, Record::kSpeedLimit);
  record.set_tick(report.tick);
  log::SpeedLimit& limit = *record.mutable_speed_limit();
  if (um_s != guard::kNoSpeedLimit) limit.set_um_s(um_s);
  logged_speed_limit_um_s_ = um_s;
}

void Pilot::log_report(Instant now, const guard::Report& report) {
  // Freezes of a robot that stands still are the one thing that can pile up while the disk or this
  // thread is held up. One record then stands for them all, and leaves their ticks unconfirmed.
  const bool thinning = report.more_unlisted || (logged_ != Logged::kMoving && feed_.crowded());
  const auto covered = [&] { return thinning && logged_ == Logged::kAtRestOrSilent; };
  if (report.froze() && !covered()) {
    log::Missed& missed = *feed_.add(report.tick - report.skipped).mutable_missed();
    missed.set_ticks(report.skipped);
    missed.set_sent_late(report.sent_late);
    missed.set_more_unlisted(thinning);
    logged_ = thinning ? Logged::kAtRestOrSilent : Logged::kSilent;
  }
  if (report.started) {
    feed_.confirm(report.tick)
        .mutable_started()
        ->set_schedule(static_cast<std::uint64_t>(report.schedule));
    logged_ = Logged::kMoving;
  }
  const bool brakes = report.command && report.command->source == guard::Source::kBrake;
  const bool resumes = report.froze() || report.shortened;
  if (resumes ? brakes : report.cut != guard::Cut::kNone) {
    fill(*feed_.add(report.tick).mutable_brake(), report);
    logged_ = Logged::kMoving;
  }
  if (report.command && report.command->source == guard::Source::kStop &&
      logged_ != Logged::kAtRest && !covered()) {
    const bool awaits_plan = instruction() != InstructionId{} && !obstacle();
    (awaits_plan ? feed_.confirm(report.tick) : feed_.add(report.tick)).mutable_rest();
    logged_ = Logged::kAtRest;
  }
  if (report.ended) feed_.close(now, report.tick, end_);
}

void Pilot::log_hindrance(Instant now) {
  const log::Hindrance::Reason own = own_hindrance(now);
  log::Hindrance::Reason reason = own;
  if (reason == log::Hindrance::NONE && awaits_model()) reason = relay_cause_.at(now);
  tally_.on_hindrance(own, reason);
  if (reason == log::Hindrance::TOO_LATE || reason == log::Hindrance::NO_PLANS) {
    feed_.sync_by(now + feed_.sync_times().doubt_after());
  }
  const log::Reasons others = stops() & ~log::as_set(reason);
  const std::string_view whose = stops() != 0 ? restraints_ : std::string_view();
  // A restraint ends a little before the tick that shows it, and that needs no record.
  if (!whose.empty()) restrained_until_ = now + 5 * kTickPeriod;
  const bool is_news = whose != logged_restraints_ && (!whose.empty() || now > restrained_until_);
  if (std::exchange(logged_hindrance_, reason) == reason && others == logged_others_ && !is_news)
    return;
  logged_others_ = others;
  logged_restraints_ = whose;
  feed_.note_hindrance(now, reason, camera_seen_at_, whose, others, waits_.camera_lag());
}

log::Reasons Pilot::stops() const {
  const log::Reasons limit =
      speed_limit_um_s() == 0 ? log::as_set(log::Hindrance::ZERO_SPEED_LIMIT) : 0;
  if (!local_stop_) return limit;
  if (only_held_) return limit | log::as_set(log::Hindrance::HELD);
  return limit | log::as_set(stop_reason_) | other_stops_;
}

Pilot::Findings Pilot::find_hindrances(Instant now) const {
  using log::Hindrance;
  const auto when = [](bool holds, Hindrance::Reason why) { return holds ? why : Hindrance::NONE; };
  return {when(local_stop_ && !only_held_, stop_reason_),
          when(speed_limit_um_s() == 0, Hindrance::ZERO_SPEED_LIMIT),
          feed_.failing() ? Hindrance::LOG_FAILED
                          : when(feed_.in_flight_for(now) > settings_.limits.accept_within,
                                 Hindrance::LOG_STALLED),
          base_contact_.hindrance(),
          when(now - camera_seen_at_ > kCameraSilence, oversized_at_ >= now - kCameraSilence
                                                           ? Hindrance::FRAMES_TOO_LARGE
                                                           : Hindrance::CAMERA_SILENT),
          // Frames come and ticks do not, as when the base's send() never returns.
          when(now - reported_at_ > kMotorLoopSilence, Hindrance::COMMANDS_LATE),
          when(blocked_, Hindrance::BLOCKED), when(only_held_, Hindrance::HELD)};
}

log::Hindrance::Reason Pilot::own_hindrance(Instant now) const {
  for (const log::Hindrance::Reason reason : find_hindrances(now)) {
    if (reason != log::Hindrance::NONE) return reason;
  }
  return log::Hindrance::NONE;
}

std::string Pilot::describe_own_hindrance(Instant now) const {
  const log::Hindrance::Reason why = own_hindrance(now);
  if (why == log::Hindrance::NONE || why == log::Hindrance::BLOCKED) return "";
  const std::string words(log::describe(why));
  return stops() == 0 || restraints_.empty() ? words : words + ": " + restraints_.substr(0, 400);
}

log::Reasons Pilot::own_hindrances(Instant now) const {
  log::Reasons all = stops();
  for (const log::Hindrance::Reason reason : find_hindrances(now)) all |= log::as_set(reason);
  return all;
}

bool Pilot::send_order(const std::optional<guard::Schedule>& durable,
                       const std::optional<guard::Schedule>& fallback) {
  order_owed_ =
      !ports_.order({epoch(), instruction(), chained(), shutting_down(), durable, fallback});
  return !order_owed_;
}

std::optional<Refusal> Pilot::obstacle() const {
  if (shutting_down()) return Refusal::kShuttingDown;
  if (local_stop_) return in_detail(Refusal::kLocalStop);
  if (speed_limit_um_s() == 0) return Refusal::kSpeedLimit;
  if (feed_.failing()) return Refusal::kLogFailed;
  if (blocked_) return Refusal::kHalted;
  return std::nullopt;
}

}  // namespace leash::robot
