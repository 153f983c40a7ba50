#include "log/read/replay.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "base/try.h"
#include "log/read/history.h"

namespace leash::log {
namespace {

// A running robot writes a batch each minute unless its disk is out. These limits are far beyond
// that, and keep a few bytes with a valid checksum from standing for years of rows.
constexpr Tick kTicksPerBatch = 2min / kTickPeriod;
constexpr Tick kLongestSilence = 24h / kTickPeriod;
// Ticks times courses. A robot leaves about 1,000,000 at the most.
constexpr Tick kMostCandidates = 10'000'000;
constexpr Tick kLongestRamp = 14;

class Replay final : public Visitor {
 public:
  explicit Replay(RowVisitor& visitor) : visitor_(visitor) {}

  void on_record(const Record& record) override {
    if (record.has_boot()) {
      end_boot();
      boot_ = record.boot();
      in_first_batch_ = true;
    } else if (record.has_schedule()) {
      waiting_.insert_or_assign(record.schedule().id(), Course(record.schedule()));
    } else if (record.has_started() || record.has_brake() || record.has_rest() ||
               record.has_missed() || record.has_end()) {
      if (record.missed().sent_late()) doubt(record.tick() - 1);
      confirm_until(record.tick());
      std::optional<Course> next = course_after(record);
      interrupted_ = record.has_missed() ? std::move(course_) : std::nullopt;
      course_ = std::move(next);
      in_doubt_ = record.missed().more_unlisted();
      if (record.has_end()) waiting_.clear();
    }
    visitor_.on_record(record);
  }

  void on_ticks_run(Tick ticks_run) override {
    confirm_until(ticks_run);
    in_first_batch_ = false;
    ticks_allowed_ = std::min(ticks_allowed_ + kTicksPerBatch, kLongestSilence);
    std::erase_if(waiting_, [&](auto& entry) { return entry.second.first_tick() < ticks_run; });
    visitor_.on_ticks_run(ticks_run);
  }

  void on_damage(const Damage& damage) override {
    if (damage.records_lost) course_ = interrupted_ = std::nullopt;
    visitor_.on_damage(damage);
  }

  void on_unknown(const std::string& what) override { visitor_.on_unknown(what); }

  void on_torn_tail(const std::string& segment, std::uint64_t bytes) override {
    visitor_.on_torn_tail(segment, bytes);
  }

  // Later schedules may be in what is not here, so no list of candidates would be complete.
  void on_cut_short() override {
    course_ = interrupted_ = std::nullopt;
    waiting_.clear();
    visitor_.on_cut_short();
  }

  void on_deleted(const std::string& segment) override { visitor_.on_deleted(segment); }

  // Lists every command that the robot can have given after its last record.
  void end_boot() {
    const std::vector<Possible> courses = possible_courses();
    Tick end = next_tick_;
    for (const auto& [course, delay] : courses) end = std::max(end, course.at_rest_by() + delay);
    if (end - next_tick_ > kMostCandidates / std::max<Tick>(std::ssize(courses), 1)) {
      refuse(fmt::format("its last schedules reach from tick {} to {}, which no robot's do",
                         next_tick_, end - 1));
      end = next_tick_;
    }
    for (Tick tick = next_tick_; tick < end; ++tick) list_candidates(tick, courses);
    course_ = interrupted_ = std::nullopt;
    waiting_.clear();
    next_tick_ = 0;
  }

 private:
  struct Possible {
    Course course;
    Tick delay = 0;  // It may run up to this many ticks late.
  };

  void list_candidates(Tick tick, const std::vector<Possible>& courses) {
    std::set<std::tuple<std::int32_t, std::int32_t, Source, const Schedule*>> listed;
    const auto list = [&](Row row) {
      row.tick = tick;
      const auto [linear, angular] = row.command;
      if (listed.emplace(linear, angular, row.source, row.schedule).second) visitor_.on_row(row);
    };
    list({});  // After missed ticks the base may be at rest at any time.
    for (const auto& [course, delay] : courses) {
      const Tick first = std::max(tick - delay, course.first_tick());
      for (Tick own = std::min(tick, course.at_rest_by() - 1); own >= first; --own) {
        list(course.at(own));
      }
    }
  }

  std::optional<Course> course_after(const Record& record) {
    if (record.has_rest() || record.missed().more_unlisted()) return Course();
    if (record.brake().has_resumed()) return resumed(record.brake().resumed(), record.tick());
    if (record.has_brake() && course_) return course_->braking_from(record.tick(), boot_);
    if (!record.has_started()) return std::nullopt;
    auto started = waiting_.extract(record.started().schedule());
    return started ? std::optional(std::move(started.mapped())) : std::nullopt;
  }

  // A recap has the schedule, but not the Started that the Missed replaced.
  [[nodiscard]] std::optional<Course> resumed(const Brake::Resumed& ramp, Tick tick) const {
    const auto recapped = waiting_.find(ramp.schedule());
    const std::optional<Course> of = recapped != waiting_.end() ? recapped->second
                                     : course_                  ? course_
                                                                : interrupted_;
    if (!of) return std::nullopt;
    return of->braking_with({ramp.linear_um_s(), ramp.angular_urad_s()}, tick, boot_);
  }

  void confirm_until(Tick end) {
    if (course_ && end - next_tick_ > std::max(ticks_allowed_, Tick{0}))
      return skip_until(*course_, end);
    confirm_rows(end);
  }

  // Gives what is left of the course, and none of the rest that follows it.
  void skip_until(const Course& course, Tick end) {
    if (course.first_tick() <= next_tick_) confirm_rows(std::min(end, course.at_rest_by()));
    // A robot may have stood for months before the oldest segment that is kept.
    if (!in_first_batch_ && next_tick_ < end) {
      refuse(fmt::format("ticks {} to {} are left out, as the log is silent for over a day by then",
                         next_tick_, end - 1));
    }
    next_tick_ = end;
  }

  void confirm_rows(Tick end) {
    for (Tick tick = next_tick_; course_ && tick < end; ++tick, --ticks_allowed_) {
      Row row = course_->at(tick);
      row.confirmed = !in_doubt_;
      visitor_.on_row(row);
    }
    next_tick_ = std::max(next_tick_, end);
  }

  void refuse(std::string what) {
    visitor_.on_damage({fmt::format("boot {:016x}", boot_.id()), std::move(what), true});
  }

  // The tick's command left late, so the base may have discarded it.
  void doubt(Tick tick) {
    confirm_until(tick);
    if (course_ && next_tick_ == tick) visitor_.on_row(course_->at(next_tick_++));
  }

  // The running schedule and each that could still start, and a ramp from any tick of those. A base
  // with a timeout can sit out a freeze before each command of that ramp, and its steps may
  // leave out four quarters in all.
  [[nodiscard]] std::vector<Possible> possible_courses() const {
    const Tick held = std::min<Duration>(Duration(boot_.base_timeout_us()), 300ms) / kTickPeriod;
    const Tick pause = boot_.resumes_brakes() && held > 0 ? held + 1 : 0;
    const int most_quarters = boot_.resumes_brakes() ? 4 : 0;
    std::vector<Possible> courses;
    const auto add = [&](const Course& course) {
      courses.push_back({course});
      const Tick first = std::max(next_tick_, course.first_tick() + 1);
      for (Tick tick = first; tick <= course.at_rest_by(); ++tick) {
        // Only a shortened step can differ from the zero that ends the course.
        for (int quarters = tick < course.at_rest_by() ? 0 : 1; quarters <= most_quarters;
             ++quarters) {
          const std::optional<Course> ramp = course.braking_from(tick, boot_, quarters);
          if (!ramp || (quarters > 0 && ramp->at(ramp->first_tick()).source == Source::kStop))
            continue;
          const Tick moving = std::min(ramp->at_rest_by() - 1 - tick, kLongestRamp);
          courses.push_back({*ramp, pause * moving});
        }
      }
    };
    if (course_) add(*course_);
    for (const auto& [id, course] : waiting_) add(course);
    return courses;
  }

  RowVisitor& visitor_;
  Boot boot_;
  std::optional<Course> course_;  // None: nothing is commanded, or the log no longer says what.
  std::optional<Course> interrupted_;  // What that was, if the last record to set it was a Missed.
  std::map<std::uint64_t, Course> waiting_;  // Schedules that may yet start, by id.
  Tick next_tick_ = 0;
  Tick ticks_allowed_ = kLongestSilence;
  bool in_first_batch_ = false;
  bool in_doubt_ = false;  // Any tick of the course may have commanded nothing.
};

}  // namespace

Result<> replay(io::Disk& disk, RowVisitor& visitor) {
  return replay(disk, TRY(list_history(disk)), visitor);
}

Result<> replay(io::Disk& disk, std::span<const Segment> segments, RowVisitor& visitor) {
  Replay replay(visitor);
  return Reader(disk, replay).read(segments).map([&] { replay.end_boot(); });
}

}  // namespace leash::log
