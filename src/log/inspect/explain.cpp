
#include "base/quotes.h"
#include "log/inspect/moment.h"
#include "log/inspect/wall_time.h"
#include "log/inspect/words.h"

namespace leash::log {
namespace {

std::string line(std::string_view label, std::string_view text) {
  return fmt::format("  {:<12} {}\n", label, text);
}

std::string doing(const Candidate& candidate) {
  if (candidate.source == Source::kStop) return "standing still";
  return fmt::format("{} at {:.3f} m/s and {:.3f} rad/s",
                     candidate.source == Source::kPlan ? "driving" : "braking",
                     candidate.command.linear_um_s / 1e6, candidate.command.angular_urad_s / 1e6);
}

// A robot cannot move without first writing to its log, but any folder may be a copy.
std::string explain_quiet(const Moment& moment) {
  return (moment.running
              ? line("unconfirmed",
                     "standing still. It is still running, and at rest it writes once a minute")
              : line("doing", "not known")) +
         line("last record", local_text(moment.last_record)) +
         line("", "What follows is as of that record");
}

std::string explain_command(const Moment& moment) {
  if (moment.candidates.empty()) {
    return moment.last_record ? explain_quiet(moment) : line("no command", moment.why_none);
  }
  if (moment.confirmed) return line("doing", doing(moment.candidates.front()));
  std::string text = line(
      "unconfirmed", moment.last_record
                         ? "the log ends before this. Unless it wrote more, it was one of:"
                         : "its computer froze, so the base got either no command or this one:");
  for (const Candidate& candidate : moment.candidates) {
    const auto& plan = candidate.plan;
    text += line("", doing(candidate) + (plan ? fmt::format(", on frame {}", plan->frame()) : ""));
  }
  return text;
}

bool is_on_a_plan(const Moment& moment) {
  return moment.confirmed && moment.candidates.front().plan;
}

// A plan drives on, or brakes, after the next instruction has come.
std::string explain_instruction(const Moment& moment) {
  const auto words = [](const Instruction& one) {
    if (!one.person().empty()) return describe_takeover(one);
    return one.id() == 0 ? "none: parked" : in_quotes(one.text()) + describe_task(one);
  };
  if (!moment.instruction) return "";
  const Instruction& latest = moment.instruction->instruction();
  if (!is_on_a_plan(moment) || !moment.plan || moment.plan->instruction() == latest.id())
    return line("instruction", words(latest));
  return line("instruction",
              moment.plans_instruction
                  ? words(*moment.plans_instruction)
                  : fmt::format("number {}; `log show` has its words, if they are left",
                                moment.plan->instruction())) +
         line("by then", describe(*moment.instruction, moment.boot));
}

std::string explain_plan(const Moment& moment, const Schedule& plan) {
  const std::string last = is_on_a_plan(moment) ? "" : "last ";
  const double age_s = to_seconds(frame_age(plan, moment.tick, moment.boot));
  return line(last + "frame", fmt::format("{}{}", plan.frame(),
                                          moment.boot.has_linear()
                                              ? fmt::format(", captured {:.3f} s before", age_s)
                                              : "")) +
         line(last + std::string(kind_of_driver(plan)),
              describe_driver(plan) + describe(plan.named())) +
         line(last + "relay", fmt::format("{}, epoch {}", printable(plan.relay()), plan.epoch()));
}

std::string explain_point(const TrackPoint& point, WallTime asked) {
  const std::string age = fmt::format(", {:.3f} s before", to_seconds(asked - point.measured));
  if (point.pose) {
    const auto [x, y, yaw] = *point.pose;
    return line("pose", fmt::format("x {:.3f}, y {:.3f}, yaw {:.3f}{}", x, y, yaw, age));
  }
  const auto [v, w] = point.speeds.value();
  return line("odometry", fmt::format("{:.3f} m/s and {:.3f} rad/s{}", v, w, age));
}

std::string explain_state(const Moment& moment) {
  std::string text;
  if (moment.odometry) text += explain_point(*moment.odometry, moment.time);
  if (moment.pose) text += explain_point(*moment.pose, moment.time);
  for (const auto& [time, note] : moment.marks)
    text += line("marked", local_text(time) + "  " + note);
  text += explain_instruction(moment);
  if (moment.priority) text += line("priority", describe(*moment.priority, moment.boot));
  if (moment.pin) text += line("pin", describe(*moment.pin, moment.boot));
  if (moment.orders) {
    for (const auto& order : moment.orders->orders().orders())
      text += line("order", describe(order));
  }
  if (moment.speed_limit && moment.speed_limit->speed_limit().has_um_s()) {
    text += line("speed limit",
                 fmt::format("{:g} m/s", moment.speed_limit->speed_limit().um_s() / 1e6));
  }
  if (moment.plan) text += explain_plan(moment, *moment.plan);
  if (moment.attached &&
      (!moment.plan || moment.plan->epoch() != moment.attached->attached().epoch())) {
    text += line("by then", describe(*moment.attached, moment.boot));
  }
  if (moment.hindrance && moment.hindrance->hindrance().reason() != Hindrance::NONE) {
    text += line("hindrance", describe(*moment.hindrance, moment.boot));
  }
  return text;
}

std::string explain_stop(const Stop& stop, WallTime asked) {
  std::string text;
  if (stop.began)
    text += line(stop.began > asked ? "next stop"
                 : stop.brief       ? "braked"
                                    : "stopped",
                 local_text(stop.began));
  text += line(stop.began ? "because" : "its stop", stop.why);
  if (stop.at_rest) text += line("at rest", local_text(stop.at_rest));
  for (const DatedText& event : stop.events) {
    text += line(&event == &stop.events.front() ? "around then" : "",
                 fmt::format("{}  {}", local_text(event.time), event.what));
  }
  if (stop.more_events > 0) text += line("", fmt::format("and {} more events", stop.more_events));
  if (stop.drove_on) text += line("drove on", local_text(stop.drove_on));
  return text;
}

}  // namespace

std::string explain(const Moment& moment) {
  return fmt::format("{} at {} (boot {:016x}, tick {})\n", printable(moment.boot.robot()),
                     local_text(moment.time), moment.boot.id(), moment.tick) +
         explain_command(moment) + (moment.end_may_be_lost ? line("", kUnnotedEnd) : "") +
         explain_state(moment) +
         (moment.stop ? explain_stop(*moment.stop, moment.time)
                      : line("next stop", "none for at least a minute")) +
         explain(moment.flaws);
}

std::string explain(const Flaws& flaws) {
  std::string text;
  for (const std::string& damage : flaws.damage) text += line("DAMAGED", damage);
  for (const std::string& what : flaws.unknown) text += line("NOT KNOWN", what);
  for (const std::string& tail : flaws.torn_tails) text += line("torn", tail);
  return text;
}

std::string explain_absence(std::span<const BootIndex> boots, WallTime time) {
  When before;
  When after;
  const char* how = "";
  for (const BootIndex& boot : boots) {
    if (boot.ends() && boot.ends() <= time && boot.ends() > before) {
      before = boot.ends();
      how = boot.ending.clean ? ", a clean exit"
            : boot.running    ? ". It is still running, and that time has not come yet"
            : boot.ending.cut_short
                ? ", and what came next is not here"
                : ", with no clean exit: it was killed or lost power, unless this is a copy";
    }
    if (boot.begins() > time && (!after || boot.begins() < after)) after = boot.begins();
  }
  std::string text =
      fmt::format("This folder has no record of {}, so what the robot did then is not known.\n",
                  local_text(time));
  if (before) text += line("last before", local_text(before) + how);
  if (after) text += line("first after", local_text(after));
  if (!before) text += "If the robot has an archive, older records are there.\n";
  return text;
}

}  // namespace leash::log
