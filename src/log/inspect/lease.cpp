#include "log/inspect/lease.h"

#include <fmt/ranges.h>

#include <utility>

#include "base/time.h"
#include "log/hindrance.h"
#include "log/inspect/words.h"
#include "log/velocities.h"

namespace leash::log {
namespace {

// An answer that comes by then was on its way.
constexpr Tick kJustAfter = 500ms / kTickPeriod;

constexpr Tick kFrameGap = kLongestFrameGap / kTickPeriod;

// How long after it began a hindrance can be logged. Some show only after a silence, or after a
// relay has seen some calls fail.
Duration lag_of(Hindrance::Reason reason) {
  switch (reason) {
    case Hindrance::NO_RELAY:
    case Hindrance::LOG_FAILED:
    case Hindrance::LOG_STALLED:
      return 600ms;
    case Hindrance::CAMERA_SILENT:
    case Hindrance::FRAMES_TOO_LARGE:
    case Hindrance::BASE_NOT_AT_REST:
    case Hindrance::COMMANDS_LATE:
    case Hindrance::NO_TURN:
      return 1100ms;
    case Hindrance::NO_SERVERS:
    case Hindrance::TOO_LATE:
    case Hindrance::OVER_LIMITS:
    case Hindrance::MODEL_FAILS:
    case Hindrance::NO_PLANS:
    case Hindrance::FRAMES_LOST:
      return 5s;
    default:
      return 0s;
  }
}

std::string words_for(Brake::Reason reason, bool done) {
  return std::string(done && reason == Brake::NEW_INSTRUCTION ? "its last task was done"
                                                              : describe(reason));
}

}  // namespace

Lease::Lease(const Schedule& schedule, std::string hindrance)
    : first_(schedule.first_tick()),
      end_(first_ + schedule.leased_ticks()),
      frame_(schedule.frame()),
      hindrance_(std::move(hindrance)) {
  if (!schedule.person().empty() && unpack(schedule.steps()) == std::vector{Velocity{}})
    released_by_ = schedule.person();
}

void Lease::add(const Record& record, const Boot& boot, bool done) {
  if (record.has_brake() || record.has_missed()) {
    const Tick struck = record.tick() - (record.missed().sent_late() ? 1 : 0);
    if (std::exchange(left_course_, true) || struck >= end_) return;
    end_ = record.tick();
    cut_by_ = record.has_missed() ? "its computer froze, so the base's watchdog braked"
              : record.brake().reason() == Brake::LOCAL_STOP && !halted_by_.empty()
                  ? halted_by_
                  : words_for(record.brake().reason(), done);
  }
  if (record.has_lapse()) lapse_ = record.lapse();
  if (record.has_hindrance()) add_hindrance(record, describe(record, boot));
  if (record.has_instruction() && record.instruction().chained() == 0)
    add_instruction(record, done);
  // Those that are written with its start were refused before it.
  if (record.has_refusals() && record.tick() > first_ + 1 && !afterwards_) {
    refused_ = "the robot " + describe(record, boot);
  }
}

void Lease::add_hindrance(const Record& record, const std::string& words) {
  const Hindrance::Reason reason = record.hindrance().reason();
  const bool is_fault =
      reason != Hindrance::NONE && reason != Hindrance::LOCAL_STOP && lag_of(reason) == 0s;
  halted_by_ = is_fault ? words : "";
  if (record.tick() <= end_) {
    hindrance_ = reason == Hindrance::NONE ? "" : words;
  } else if (reason != Hindrance::NONE && !afterwards_) {
    const bool dated = record.hindrance().has_awaited_since();
    const Tick since = record.hindrance().awaited_since();
    // A turn is no fault: it ends when the relay asks for no frame to follow the lease.
    const bool began_before =
        reason == Hindrance::NO_TURN ||
        (dated && end_ - since > (reason == Hindrance::CAMERA_SILENT ? kFrameGap : 0));
    if (record.tick() > end_ + lag_of(reason) / kTickPeriod || (dated && since >= end_)) {
      afterwards_.emplace();
    } else if (began_before) {
      if (hindrance_.empty()) hindrance_ = words;
    } else if (found_later_.empty()) {
      found_later_ =
          fmt::format("; the log cannot tell whether this, seen {:.2f} s later, began before: {}",
                      to_seconds((record.tick() - end_) * kTickPeriod), words);
    }
  }
}

void Lease::add_instruction(const Record& record, bool done) {
  const std::string what = words_for(Brake::NEW_INSTRUCTION, done);
  if (record.tick() < end_) {
    if (recalled_by_.empty()) recalled_by_ = what;
  } else if (!afterwards_) {
    afterwards_ = ", and then " + what;
    done_just_after_ = done && record.tick() <= end_ + kJustAfter;
  }
}

std::string Lease::why_it_ended(bool drove_on) const {
  if (was_cut()) return cut_by_;
  if (!recalled_by_.empty()) return recalled_by_;
  if (!released_by_.empty()) return printable(released_by_) + " had let go of the controls";
  if (done_just_after_) {
    return fmt::format("its last task was done, by the answer that followed the lease of frame {}",
                       frame_);
  }
  const std::string ran_out =
      fmt::format("the lease of frame {} ran out before another plan came", frame_);
  if (!hindrance_.empty()) return ran_out + ": " + hindrance_;
  std::vector<std::string> causes = causes_in(lapse_.value_or(Lapse()));
  if (!refused_.empty()) causes.insert(causes.begin(), refused_);
  if (!causes.empty()) {
    return fmt::format("{}: {}{}", ran_out, fmt::join(causes, "; "),
                       found_later_.empty() ? afterwards_.value_or("") : found_later_);
  }
  if (!found_later_.empty()) return ran_out + found_later_;
  if (afterwards_ || !drove_on) return ran_out + afterwards_.value_or("");
  return ran_out + ": " + (lapse_ ? describe(*lapse_) : "the log does not say why");
}

}  // namespace leash::log
