#include "log/inspect/moment.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/quotes.h"
#include "base/try.h"
#include "log/inspect/lease.h"
#include "log/inspect/wall_time.h"

namespace leash::log {
namespace {

constexpr Duration kLookAhead = 60s;
constexpr std::size_t kMaxEvents = 12;
constexpr Tick kMarksWithin = 5s / kTickPeriod;
constexpr Duration kPointHoldsFor = 6s;  // At rest they are 5 s apart.
constexpr Tick kEndOfTime = Tick{1} << 36;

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

  // `tick_zero` serves if it has met no anchor, as those were lost.
  std::vector<Tick> finish(Tick horizon, When tick_zero) {
    if (!tick_zero_) tick_zero_ = tick_zero;
    look_until(std::max(ticks_run_, horizon));
    return found_;
  }

 private:
  void look_until(Tick end) {
    if (!tick_zero_ || time_ < *tick_zero_) return;
    const Tick tick = (time_ - *tick_zero_) / kTickPeriod;
    if (tick < std::max(anchored_at_, first_tick_.value_or(0)) || tick >= end) return;
    // The later anchor is the one that dates it.
    if (!found_.empty() && tick <= found_.back() + 2 * kAnchorSlack) found_.pop_back();
    found_.push_back(tick);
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
  }

  Moment finish(const BootIndex& whole, bool to_the_end) {
    moment_.boot = boot();
    moment_.running = whole.running;
    if (moment_.plan && instructions_.contains(moment_.plan->instruction()))
      moment_.plans_instruction = instructions_.at(moment_.plan->instruction());
    if (moment_.tick >= ticks_run_) moment_.last_record = time_of(ticks_run_);
    moment_.end_may_be_lost = moment_.last_record && !whole.running && !end_was_noted();
    if (to_the_end && !settled_ && !whole.ending.clean && whole.missing_after) {
      flaws_.on_damage(*whole.missing_after);
    }
    if (!settled_ && (is_the_stop() || (to_the_end && lease_ && lease_->was_cut()))) settle({});
    if (!settled_ && to_the_end) {
      moment_.stop = Stop{.why = whole.running ? "it is still running, and has logged no stop yet"
                                 : whole.ending.cut_short
                                     ? "the log ends in mid-plan, and what came next is not here"
                                     : "the log ends in mid-plan: the robot was killed or lost "
                                       "power, unless this is a copy",
                          .events = std::move(stop_.events),
                          .more_events = stop_.more_events};
    }
    if (moment_.last_record) {
      flaws_.unknown.push_back("this boot's records end at " + local_text(moment_.last_record));
    } else if (!moment_.confirmed && !moment_.candidates.empty()) {
      flaws_.unknown.emplace_back("no record says whether the base got that command");
    }
    moment_.flaws = std::move(flaws_);
    return std::move(moment_);
  }

 private:
  void on_dated_record(When time, const Record& record) override {
    note_state(record);
    if (record.has_marked() && std::abs(record.tick() - moment_.tick) <= kMarksWithin &&
        moment_.marks.size() < kMaxEvents) {
      return moment_.marks.push_back({time, in_quotes(record.marked().note())});
    }
    for (const TrackPoint& point : points_of(time, BootId{boot().id()}, record)) {
      if (point.measured <= moment_.time && point.measured > moment_.time - kPointHoldsFor &&
          std::abs(record.tick() - moment_.tick) <= kPointHoldsFor / kTickPeriod)
        (point.pose ? moment_.pose : moment_.odometry) = point;
    }
    if (settled_) return;
    if (record.has_schedule()) on_schedule(record.schedule());
    if (record.has_started()) return on_started(time, record);
    if (record.has_done()) done_ = true;
    if (record.has_instruction() && record.instruction().id() != 0) done_ = false;
    if (record.has_hindrance()) {
      hindered_.reset();
      if (record.hindrance().reason() != Hindrance::NONE)
        hindered_ = {time, describe(record, boot())};
    }
    if (lease_) {
      lease_->add(record, boot(), done_);
      if (sets_course(record) && !std::exchange(stopped_, true))
        stop_.began = time_of(lease_->end());
      if (record.has_rest() && !stop_.at_rest) stop_.at_rest = time;
    }
    if (record.has_hindrance() || record.has_attached() || record.has_instruction() ||
        record.has_refusals() || record.has_missed() || record.has_end() || record.has_done() ||
        record.has_pin() || record.has_orders() || record.has_speed_limit() ||
        record.has_marked()) {
      add_event({time, describe(record, boot())});
    }
  }

  void note_state(const Record& record) {
    const auto keep = [&](std::optional<Record>& state, std::string_view name) {
      if (record.tick() <= moment_.tick) {
        state = record;
      } else if (record.has_unlisted_since() && record.unlisted_since() <= moment_.tick) {
        state.reset();
        flaws_.unknown.push_back(
            fmt::format("its disk was out, so changes of its {} were left out", name));
      }
    };
    if (record.has_instruction()) keep(moment_.instruction, "instruction");
    if (record.has_instruction() && record.tick() <= moment_.tick)
      instructions_[record.instruction().id()] = record.instruction();
    if (record.has_priority()) keep(moment_.priority, "priority");
    if (record.has_pin()) keep(moment_.pin, "pin");
    if (record.has_orders()) keep(moment_.orders, "orders");
    if (record.has_attached()) keep(moment_.attached, "relay");
    if (record.has_hindrance()) keep(moment_.hindrance, "hindrance");
    if (record.has_speed_limit()) keep(moment_.speed_limit, "speed limit");
    if ((record.has_track() || record.has_marked()) && record.has_unlisted_since() &&
        record.unlisted_since() <= moment_.tick + kMarksWithin && record.tick() > moment_.tick) {
      flaws_.unknown.push_back(fmt::format("its disk was out, so some of its {} left out",
                                           record.has_track() ? "track was" : "marks were"));
    }
    if (record.has_missed() && record.tick() <= moment_.tick) {
      moment_.why_none = "its computer froze, and the base braked by itself";
    }
  }

  void on_schedule(const Schedule& schedule) {
    std::erase_if(schedules_,
                  [&](const auto& old) { return old.second.first_tick() < ticks_run_; });
    schedules_[schedule.id()] = schedule;
  }

  // Whether the last lease's end is the stop to tell of.
  [[nodiscard]] bool is_the_stop() const {
    return !lease_ || stopped_ || (lease_->end() <= moment_.tick && lease_->end() < ticks_run_);
  }

  void on_started(When time, const Record& record) {
    ticks_run_ = std::max(ticks_run_, record.tick());
    if (record.tick() > moment_.tick && is_the_stop()) return settle(lost_ ? When() : time);
    forget_lease();
    const auto schedule = schedules_.find(record.started().schedule());
    lost_ = schedule == schedules_.end();
    if (!lost_) lease_.emplace(schedule->second, hindered_ ? hindered_->what : "");
    // A turn ends while its last plans are still on their way.
    if (hindered_) add_event(*hindered_);
  }

  void forget_lease() {
    lease_.reset();
    stopped_ = false;
    stop_ = {.why = "the records of that are lost"};
  }

  void settle(When drove_on) {
    settled_ = true;
    stop_.drove_on = drove_on;
    if (lease_) {
      stop_.why = lease_->why_it_ended(drove_on.has_value());
      stop_.brief = !stopped_ && drove_on;
      if (!stopped_) stop_.began = time_of(lease_->end());
    }
    moment_.stop = std::move(stop_);
  }

  void on_dated_row(When /*time*/, const Row& row) override {
    if (row.confirmed && row.source == Source::kPlan) {
      const bool is_new = !moment_.plan || moment_.plan->id() != row.schedule->id();
      if (row.tick <= moment_.tick && is_new) moment_.plan = *row.schedule;
    }
    if (row.tick != moment_.tick) return;
    moment_.confirmed = row.confirmed;
    Candidate& candidate = moment_.candidates.emplace_back(Candidate{row.command, row.source});
    if (row.schedule != nullptr) candidate.plan = *row.schedule;
  }

  void on_batch(Tick ticks_run) override {
    // The first recap holds the last plan that started, if any has.
    const auto started = [&](const auto& one) { return one.second.first_tick() < ticks_run; };
    if (!std::exchange(saw_batch_, true) && !lease_ && !lost_ &&
        std::ranges::any_of(schedules_, started)) {
      stop_.why = "the records of that have been deleted from this log";
    }
    ticks_run_ = ticks_run;
  }

  // Nothing that was known before a loss can be said to hold after it.
  void on_damage(const Damage& damage) override {
    flaws_.on_damage(damage);
    if (!damage.records_lost || settled_) return;
    const bool before_the_moment = ticks_run_ <= moment_.tick;
    const bool stop_is_known = !before_the_moment && is_the_stop();
    if (before_the_moment) {
      moment_ = {.tick = moment_.tick, .time = moment_.time, .why_none = "its records are lost"};
      hindered_.reset();
    }
    if (!stop_is_known) forget_lease();
    lost_ = true;
    add_event({time_of(ticks_run_), describe(damage)});
    if (!before_the_moment) settle({});
  }

  void on_torn_tail(const std::string& segment, std::uint64_t bytes) override {
    if (!settled_) flaws_.on_torn_tail(segment, bytes);
  }

  void on_deleted(const std::string& segment) override { flaws_.on_deleted(segment); }

  void add_event(DatedText event) {
    if (stop_.events.size() < kMaxEvents) {
      stop_.events.push_back(std::move(event));
    } else {
      ++stop_.more_events;
    }
  }

  Moment moment_;
  Flaws flaws_;
  bool settled_ = false;  // The moment has its stop.
  bool saw_batch_ = false;
  bool done_ = false;  // By the model's word, with no instruction since.
  Tick ticks_run_ = 0;
  std::optional<DatedText> hindered_;
  std::map<std::uint32_t, Instruction> instructions_;  // Up to the moment, by id.
  std::map<std::uint64_t, Schedule> schedules_;        // That may yet start, by id.

  // These four are about the time since the last plan started.
  std::optional<Lease> lease_;
  Stop stop_{.why = "it had not driven since it started"};
  bool stopped_ = false;  // It has come to rest, or frozen.
  bool lost_ = false;     // Some records are.
};

}  // namespace

void Flaws::add(const Flaws& more) {
  using List = std::vector<std::string> Flaws::*;
  for (const List list :
       std::initializer_list<List>{&Flaws::damage, &Flaws::unknown, &Flaws::torn_tails}) {
    for (const std::string& one : more.*list) {
      if (std::ranges::count(this->*list, one) == 0) (this->*list).push_back(one);
    }
  }
}

Result<std::vector<Moment>> find_moments(io::Disk& disk, std::span<const BootIndex> boots,
                                         WallTime time, WallTime now) {
  std::vector<Moment> moments;
  for (const BootIndex& boot : boots) {
    const WallTime from = boot.running ? std::min(time, boot.ends().value_or(time)) : time;
    const std::span<const Segment> segments = boot.covering(disk, {from, time + kLookAhead});
    if (segments.empty() || (boot.running && time > std::max(now, boot.ends().value_or(now))))
      continue;
    const bool to_the_end = &segments.back() == &boot.segments.back();
    TickFinder finder(time);
    TRY(Reader(disk, finder).read(segments));
    const When tick_zero = boot.first_clock(segments.data() - boot.segments.data());
    const Tick horizon = boot.running && !boot.ending.clean ? kEndOfTime : boot.horizon;
    for (const Tick tick : finder.finish(to_the_end ? horizon : 0, tick_zero)) {
      MomentFinder watcher(disk, boot, tick, time);
      TRY(watcher.replay_all_of(segments));
      moments.push_back(watcher.finish(boot, to_the_end));
    }
  }
  return moments;
}

Flaws find_flaws(io::Disk& disk, std::span<const BootIndex> boots, WallTime time) {
  Flaws found;
  for (const BootIndex& boot : boots) {
    // Between two boots, one may have lost its end and the other its beginning.
    std::span<const Segment> segments = boot.covering(disk, {time, time});
    if (segments.empty() && boot.ends() <= time && time <= boot.between.to) {
      segments = std::span(boot.segments).last(1);
    } else if (segments.empty() && boot.between.from <= time && time <= boot.begins()) {
      segments = std::span(boot.segments).first(1);
    }
    if (const Result<> read = Reader(disk, found).read(segments); !read) {
      found.unknown.push_back(read.error().message);
    }
  }
  for (const Damage& damage : missing_in(boots, {time, time})) found.on_damage(damage);
  return found;
}

}  // namespace leash::log
