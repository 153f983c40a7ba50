#include "log/inspect/moment.h"

#include <algorithm>
#include <utility>

#include "base/try.h"

namespace leash::log {
namespace {

constexpr Duration kLookAhead = 60s;
// Anchors disagree by up to 50 ms without any step, which must not make a time vanish or double.
constexpr Tick kAnchorSlack = 3;
constexpr std::size_t kMaxEvents = 12;

// Finds the ticks of one boot during which the wall clock showed `time`.
class TickFinder final : public Visitor {
 public:
  explicit TickFinder(WallTime time) : time_(time) {}

  void on_record(const Record& record) override {
    if (!record.has_anchor()) return;
    if (tick_zero_) look_until(record.tick() + kAnchorSlack);
    anchored_at_ = tick_zero_ ? record.tick() : 0;
    tick_zero_ = tick_zero_of(record);
  }

  void on_ticks_run(Tick ticks_run) override {
    if (!first_tick_) first_tick_ = ticks_run;
    ticks_run_ = ticks_run;
  }

  std::vector<Tick> finish(Tick horizon) {
    look_until(std::max(ticks_run_, horizon));
    return found_;
  }

 private:
  void look_until(Tick end) {
    if (!tick_zero_ || time_ < *tick_zero_) return;
    const Tick tick = (time_ - *tick_zero_) / kTickPeriod;
    if (tick < std::max(anchored_at_, first_tick_.value_or(0)) || tick >= end) return;
    if (found_.empty() || tick > found_.back() + 2 * kAnchorSlack) found_.push_back(tick);
  }

  WallTime time_;
  When tick_zero_;
  Tick anchored_at_ = 0;
  std::optional<Tick> first_tick_;
  Tick ticks_run_ = 0;
  std::vector<Tick> found_;
};

// Watches one boot go by, and keeps what bears on one tick of it.
class MomentFinder final : public DatedVisitor {
 public:
  MomentFinder(io::Disk& disk, const BootIndex& boot, Tick tick, WallTime time)
      : DatedVisitor(disk) {
    note_restarts({&boot, 1});
    moment_.tick = tick;
    moment_.time = time;
    moment_.why_none = "it had just started, and was waiting for its base to be at rest";
    moment_.stop = Stop{.why = "it had not driven since it started"};
  }

  Moment finish(const BootIndex& whole, bool to_the_end) {
    moment_.boot = boot();
    moment_.running = whole.running;
    if (moment_.tick >= ticks_run_) moment_.last_record = time_of(ticks_run_);
    if (to_the_end && !settled_ && !whole.ending.clean && whole.missing_after) {
      on_damage({whole.missing_after->segment, whole.missing_after->what});
    }
    if (!moment_.stop && to_the_end) {
      moment_.stop = Stop{.why = whole.running ? "it is still running, and has logged no stop yet"
                                 : whole.missing_after
                                     ? "the log ends in mid-plan, and what came next is missing"
                                     : "the log ends in mid-plan: the robot was killed or lost "
                                       "power, unless this is a copy"};
    }
    moment_.flaws = std::move(flaws_);
    if (moment_.stop && !settled_) hand_over_events();
    return std::move(moment_);
  }

 private:
  void on_dated_record(When time, const Record& record) override {
    if (record.tick() <= moment_.tick) {
      if (record.has_instruction()) moment_.instruction = record;
      if (record.has_priority()) moment_.priority = record;
      if (record.has_pin()) moment_.pin = record;
      if (record.has_attached()) moment_.attached = record;
      if (record.has_hindrance()) moment_.hindrance = record;
      if (record.has_speed_limit()) moment_.speed_limit = record;
      if (record.has_missed())
        moment_.why_none = "its computer froze, and the base braked by itself";
    }
    if (settled_) return;
    if (record.has_started()) return on_started(time, record.tick());
    if (record.has_done()) done_ = true;
    if (record.has_instruction() && record.instruction().id() != 0) done_ = false;
    if (record.has_brake()) {
      const bool by_done = done_ && record.brake().reason() == Brake::NEW_INSTRUCTION;
      cut_by_ = by_done ? "its last task was done" : describe(record.brake().reason());
    }
    if (record.has_missed() && !moment_.stop) {
      moment_.stop =
          Stop{.began = time, .why = "its computer froze, so the base's watchdog braked"};
    }
    if (record.has_rest()) on_rest(time);
    if (record.has_hindrance()) {
      hindered_.reset();
      if (record.hindrance().reason() != Hindrance::NONE)
        hindered_ = {time, describe(record, boot())};
      if (hindered_) blame(hindered_->what);
    }
    if (record.has_refusals()) refused_ = describe(record, boot());
    if (record.has_hindrance() || record.has_attached() || record.has_instruction() ||
        record.has_refusals() || record.has_missed() || record.has_end() || record.has_done() ||
        record.has_pin() || record.has_speed_limit()) {
      add_event({time, describe(record, boot())});
    }
  }

  void on_started(When time, Tick tick) {
    if (moment_.stop && tick > moment_.tick) {
      moment_.stop->drove_on = time;
      return hand_over_events();
    }
    moment_.stop.reset();
    cut_by_ = {};
    unexplained_ = false;
    refused_.clear();
    events_.clear();
    more_events_ = 0;
    // A turn ends while its last plans are still on their way.
    if (hindered_) add_event(*hindered_);
  }

  void on_rest(When time) {
    if (!moment_.stop) {
      moment_.stop = Stop{.began = time_of(last_leased_tick_ + 1), .why = std::string(cut_by_)};
      if (cut_by_.empty()) {
        moment_.stop->why =
            fmt::format("the lease of frame {} ran out before another plan came", last_frame_);
        unexplained_ = true;
        if (hindered_) blame(hindered_->what);
      }
    }
    if (moment_.stop->began && !moment_.stop->at_rest) moment_.stop->at_rest = time;
  }

  // A relay may need some failures to know the cause, so it can come after the stop.
  void blame(const std::string& cause) {
    if (std::exchange(unexplained_, false) && moment_.stop) moment_.stop->why += ": " + cause;
  }

  void on_dated_row(When /*time*/, const Row& row) override {
    if (row.confirmed && row.source == Source::kPlan) {
      last_leased_tick_ = row.tick;
      last_frame_ = row.schedule->frame();
      const bool is_new = !moment_.plan || moment_.plan->id() != row.schedule->id();
      if (row.tick <= moment_.tick && is_new) moment_.plan = *row.schedule;
    }
    if (row.tick != moment_.tick) return;
    moment_.confirmed = row.confirmed;
    Candidate& candidate = moment_.candidates.emplace_back(Candidate{row.command, row.source});
    if (row.schedule != nullptr) candidate.plan = *row.schedule;
  }

  void on_ticks_run(Tick ticks_run) override {
    const bool begins_late = !std::exchange(saw_batch_, true) && ticks_run > 0;
    if (begins_late && moment_.stop && !moment_.stop->began) {
      moment_.stop->why = "the records of that have been deleted from this log";
    }
    ticks_run_ = ticks_run;
  }

  // Nothing that was known before a loss can be said to hold after it.
  void on_damage(const Damage& damage) override {
    flaws_.on_damage(damage);
    if (!damage.records_lost || settled_) return;
    unexplained_ = false;
    if (ticks_run_ <= moment_.tick) {
      moment_ = {.tick = moment_.tick, .time = moment_.time, .why_none = "its records are lost"};
    }
    if (!moment_.stop) moment_.stop = Stop{.why = "the records of that are lost"};
    add_event({time_of(ticks_run_), describe(damage)});
  }

  void on_torn_tail(const std::string& segment, std::uint64_t bytes) override {
    if (!settled_) flaws_.on_torn_tail(segment, bytes);
  }

  void add_event(DatedText event) {
    if (events_.size() < kMaxEvents) {
      events_.push_back(std::move(event));
    } else {
      ++more_events_;
    }
  }

  void hand_over_events() {
    settled_ = true;
    if (!moment_.stop) return;
    if (!refused_.empty()) blame("the robot " + refused_);
    if (moment_.stop->drove_on) blame("the next answer was late or lost");
    moment_.stop->events = std::move(events_);
    moment_.stop->more_events = more_events_;
  }

  Moment moment_;  // Until settled, its stop is the latest one, and absent while the robot drives.
  Flaws flaws_;
  bool settled_ = false;
  bool saw_batch_ = false;
  bool done_ = false;  // By the model's word, with no instruction since.
  Tick ticks_run_ = 0;
  Tick last_leased_tick_ = 0;
  std::uint64_t last_frame_ = 0;
  std::string_view cut_by_;
  std::optional<DatedText> hindered_;
  std::string refused_;       // The last such record since a plan started.
  bool unexplained_ = false;  // A lease ran out, and no cause is known yet.
  std::vector<DatedText> events_;
  std::size_t more_events_ = 0;
};

}  // namespace

Result<std::vector<Moment>> find_moments(io::Disk& disk, std::span<const BootIndex> boots,
                                         WallTime time, WallTime now) {
  std::vector<Moment> moments;
  for (const BootIndex& boot : boots) {
    const std::span<const Segment> segments = boot.covering({time, time + kLookAhead});
    if (segments.empty() || (boot.running && time > std::max(now, boot.ends().value_or(now))))
      continue;
    const bool to_the_end = &segments.back() == &boot.segments.back();
    TickFinder finder(time);
    TRY(Reader(disk, finder).read(segments));
    for (const Tick tick : finder.finish(to_the_end ? boot.horizon : 0)) {
      MomentFinder watcher(disk, boot, tick, time);
      TRY(watcher.replay_all_of(segments));
      moments.push_back(watcher.finish(boot, to_the_end));
    }
  }
  return moments;
}

Flaws find_flaws(io::Disk& disk, std::span<const BootIndex> boots, WallTime time) {
  Flaws found;
  const auto ended = [&](const BootIndex& boot) { return boot.ends() && boot.ends() <= time; };
  const auto before = std::find_if(boots.rbegin(), boots.rend(), ended);
  for (auto boot = before == boots.rend() ? boots.begin() : std::prev(before.base());
       boot != boots.end(); ++boot) {
    const std::span<const Segment> all = boot->segments;
    const bool is_later = boot->ends() > time;
    if (!Reader(disk, found).read(is_later ? all.first(1) : all.last(1)) || is_later) break;
    if (boot->missing_after) found.on_damage(*boot->missing_after);
  }
  return found;
}

}  // namespace leash::log
