// What a relay knows of a robot by its name.
#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <map>
#include <string>
#include <utility>

#include "relay/doubling.h"
#include "relay/robots/account.h"
#include "relay/robots/strikes.h"
#include "relay/robots/versions.h"
#include "wire/transport/channel.h"

namespace leash::relay {

// A wrong answer, of which it is not yet known whether the server or the robot was at fault.
struct Charge {
  LinkId server{};
  Instant at;
};

// What outlasts a link, so that a new handshake gains a robot nothing.
struct Standing {
  // Its order or its pin has changed.
  void forgive() {
    versions.forgive();
    strikes.on_new_task();
    charges.clear();
    late_calls = 0;
    lost = hung = answered = false;
  }
  // Each boot numbers its tasks from 1, so only the words tell a new task from the one whose path
  // was lost. Once the boot has driven, the count is of its own paths.
  void on_telemetry(std::uint64_t boot, const wire::Telemetry& telemetry) {
    if (telemetry.instruction().empty()) return;
    const bool is_new_boot = std::exchange(task_boot, boot) != boot;
    if (task == telemetry.instruction()) return;
    task = telemetry.instruction();
    if (is_new_boot && telemetry.driven_mm() == 0) versions.forget_paths();
  }
  // Its heartbeat has shown whether its last plan drove.
  void on_plan_drove(Instant now) {
    versions[version].breaker.add_success(now);
    proven = true;
    lost = false;
  }
  void on_plan_lost(Instant now) {
    versions[version].breaker.add_failure(now, wire::TOO_LATE, kLateWeight);
  }
  [[nodiscard]] const Breaker& breaker() const { return versions.of(version).breaker; }

  // Lateness is often chance.
  static constexpr double kLateWeight = 1.0 / 8;
  static constexpr double kWrongWeight = 1.0 / 4;

  Versions versions;
  std::string version;                                 // Of the last call that it depended on.
  boost::container::static_vector<Charge, 4> charges;  // The latest, since its last good answer.
  Account account;
  Strikes strikes;
  bool lost = false;    // Each version that it could use is out, so it gets only trials.
  bool proven = false;  // Some plan has suited it, so one that does not may be the server's fault.
  bool hung = false;    // Its last call kept a slot long past its budget.
  bool rejected = false;  // The model rejected its last frame.
  int late_calls = 0;     // In a row.
  Instant late_since;     // When the first of those was sent.
  int undelivered = 0;    // Frames in a row that were late on their way to a server.
  std::uint32_t instruction = 0;
  bool answered = false;                    // The model has answered that instruction.
  std::map<std::uint32_t, Instant> lacked;  // When a frame last lacked those Inputs::sensors.
  Doubling boots;
  std::string task;             // As its telemetry last gave it,
  std::uint64_t task_boot = 0;  // in this boot.
};

}  // namespace leash::relay
