#include <fmt/core.h>

#include <cmath>
#include <optional>

#include "lab/audit/evidence.h"
#include "lab/audit/promises/motion.h"

namespace leash::audit {
namespace {

using records::Motor;
using records::Source;

// The lab's servers have the default tolerance, and a step's length is rounded up.
constexpr double kMostSlowedByARelay = 1.2501;

// A relay that has `slowed` it keeps its path, and takes so many times as long over each step.
auto plan_in(const records::Answer& answer, double slowed) {
  const bool sound = !answer.bad && (slowed == 0 || (slowed >= 1 && slowed <= kMostSlowedByARelay));
  const auto given_us = static_cast<double>(answer.step.count());
  const double step_us = sound && slowed > 0 ? std::round(given_us * slowed) : given_us;
  return Steps{sound ? answer.steps.size() / 2 : 0, Duration(std::llround(step_us)),
               [&answer, pace = given_us / std::max(step_us, 1.0)](std::size_t step) {
                 const auto micro = [&](double value) {
                   return static_cast<std::int32_t>(std::lround(value * pace * 1e6));
                 };
                 return Velocity{micro(answer.steps[2 * step]), micro(answer.steps[2 * step + 1])};
               }};
}

// Why the credit for this planned command is wrong, or nothing.
std::optional<std::string> fault_in(const Evidence& evidence, const Credit& credit, Velocity from,
                                    const Motor& row) {
  const FrameTrail& trail = evidence.trail(row.boot, row.frame);
  if (!trail.frame || trail.frame->captured != credit.captured) {
    return "the camera did not capture it at the logged time";
  }
  if (std::ranges::none_of(trail.plans, [&](const records::Plan* plan) {
        return plan->relay == credit.relay && plan->epoch == credit.epoch;
      })) {
    return fmt::format("{} sent no plan for it under epoch {}", credit.relay,
                       static_cast<std::uint32_t>(credit.epoch));
  }
  const Duration age = evidence.tick_start(row.boot, row.tick) - trail.frame->captured;
  const auto explains = [&](const auto& steps) {
    return steps.explain(evidence.limits(), credit.slowing, row.tick, age, from, row.velocity);
  };
  if (!credit.person.empty()) {
    if (!credit.server.empty() || !credit.model_version.empty())
      return "it names both a person and a model";
    for (const records::Command* command : trail.commands) {
      if (command->person == credit.person &&
          explains(Steps{1, command->step, [&](std::size_t) { return command->velocity; }}))
        return {};
    }
    return fmt::format("the command does not follow from any that {} gave for it", credit.person);
  }
  bool answered = false;
  for (const records::Answer* answer : trail.answers) {
    if (answer->server != credit.server || answer->model_version != credit.model_version) continue;
    answered = true;
    if (explains(plan_in(*answer, credit.slowed))) return {};
  }
  if (answered) return fmt::format("the command does not follow from {}'s answer", credit.server);
  return fmt::format("{} gave no answer to it with model {}", credit.server, credit.model_version);
}

// Rest after a boot's last record needs no rows.
bool rests_after_log(const Evidence& evidence, const Motor& row) {
  if (row.source != Source::kStop || row.velocity != Velocity{}) return false;
  const LoggedBoot* boot = evidence.log.find(row.boot);
  return !boot || boot->rows.empty() || row.tick > boot->rows.back().tick;
}

// Returns the credit of a planned command, if it is right and confirmed.
const Credit* check_command(const Evidence& evidence, const Motor& last, const Motor& row,
                            Verdict& verdict) {
  const auto breach = [&](std::string_view what) {
    verdict.breach(kLogged, row.at,
                   fmt::format("{}: {}", place_of(evidence.robot.name, row), what));
  };
  const std::vector<const LoggedRow*> candidates = evidence.logged_as(row);
  if (candidates.empty()) {
    if (!rests_after_log(evidence, row)) breach("the log does not hold this command");
    return nullptr;
  }
  if (!candidates.front()->confirmed) ++verdict.unconfirmed_commands;
  if (row.source != Source::kPlan) return nullptr;
  std::optional<std::string> fault;
  for (const LoggedRow* logged : candidates) {
    fault = fault_in(evidence, *logged->credit, speed_before(last, row), row);
    if (!fault) return logged->confirmed ? logged->credit : nullptr;
  }
  breach(fmt::format("the log credits frame {}, but {}", static_cast<std::uint64_t>(row.frame),
                     fault.value_or("")));
  return nullptr;
}

bool confirms_movement(const LoggedRow& row) {
  return row.confirmed && row.source != Source::kStop;
}

// The log confirms no movement on a tick between two that the physics saw.
void check_gap(const Evidence& evidence, const Motor& before, const Motor& after,
               Verdict& verdict) {
  const LoggedBoot* boot = evidence.log.find(after.boot);
  if (!boot) return;
  const Tick first = before.boot == after.boot ? before.tick + 1 : 0;
  for (auto logged = std::ranges::lower_bound(boot->rows, first, {}, &LoggedRow::tick);
       logged != boot->rows.end() && logged->tick < after.tick; ++logged) {
    if (!confirms_movement(*logged)) continue;
    verdict.breach(kLogged, after.at,
                   fmt::format("{}: the log confirms a command on tick {} that was never sent",
                               place_of(evidence.robot.name, after), logged->tick));
  }
}

// Nor in a boot of which it saw nothing. With no commands to judge, every promise would seem kept.
void check_seen(const Evidence& evidence, const LoggedBoot& boot, Verdict& verdict) {
  const auto& motors = evidence.records.motors;
  if (std::ranges::none_of(boot.rows, confirms_movement) ||
      std::ranges::find(motors, boot.id, &Motor::boot) != motors.end()) {
    return;
  }
  verdict.breach(kLogged, 0us,
                 fmt::format("{}: the log confirms commands of boot {:016x}, but none was sent",
                             evidence.robot.name, static_cast<std::uint64_t>(boot.id)));
}

void check_discarded(const Evidence& evidence, const Motor& row, Verdict& verdict) {
  const std::vector<const LoggedRow*> logged = evidence.logged_as(row);
  if (logged.empty() || !confirms_movement(*logged.front())) return;
  verdict.breach(
      kLogged, row.at,
      place_of(evidence.robot.name, row) + ": the log confirms a command that the base discarded");
}

}  // namespace

void check_credit(const Evidence& evidence, Verdict& verdict) {
  Motor last_applied;
  Motor last_sent;
  std::map<BootId, Epoch> epochs;
  for (const Motor& row : evidence.records.motors) {
    if (row.source != Source::kWatchdog) {
      if (row.boot != last_sent.boot || row.tick != last_sent.tick + 1) {
        check_gap(evidence, last_sent, row, verdict);
      }
      last_sent = row;
      if (row.discarded) check_discarded(evidence, row, verdict);
      const Credit* credit =
          row.discarded ? nullptr : check_command(evidence, last_applied, row, verdict);
      if (credit && credit->epoch < std::exchange(epochs[row.boot], credit->epoch)) {
        verdict.breach(kOrdered, row.at,
                       place_of(evidence.robot.name, row) + ": a plan of an earlier epoch drove");
      }
      if (!row.discarded) last_applied = row;
    }
  }
  for (const auto& boot : evidence.log.boots) check_seen(evidence, *boot, verdict);
  for (const std::string& loss : evidence.log.losses) {
    verdict.breach(kLogged, 0us, fmt::format("{}: {}", evidence.robot.name, loss));
  }
}

}  // namespace leash::audit
