#include "log/inspect/words.h"

#include <fmt/ranges.h>

#include <map>

#include "base/quotes.h"
#include "base/unnamed.h"
#include "orders/sources.h"

namespace leash::log {
namespace {

std::string describe_boot(const Boot& boot) {
  if (!boot.has_linear()) return fmt::format("boot {:016x}, whose first record is lost", boot.id());
  std::string text = fmt::format(
      "boot {:016x} of {}: plans start within {} ms and expire after {} ms", boot.id(),
      printable(boot.robot()), boot.accept_within_us() / 1000, boot.expire_after_us() / 1000);
  if (boot.stop_within_um() > 0) {
    text += fmt::format("; stops are eased within {:g} m", boot.stop_within_um() / 1e6);
  }
  if (boot.min_radius_um() > 0) {
    text += fmt::format("; turns are widened to a radius of {:g} m", boot.min_radius_um() / 1e6);
  }
  if (boot.pretend_hardware()) text += "; its hardware is pretend";
  for (const std::string& camera : boot.rendered_cameras()) {
    text += fmt::format("; its {} camera is rendered", camera.empty() ? "main" : printable(camera));
  }
  return text;
}

std::string describe_schedule(const Schedule& schedule, const Boot& boot) {
  return fmt::format(
      "plan {} is ready for {} ticks from {}: frame {} ({} ms old), {} {}, relay {}, "
      "epoch {}{}{}",
      schedule.id(), schedule.leased_ticks(), schedule.first_tick(), schedule.frame(),
      frame_age(schedule, schedule.first_tick(), boot) / 1ms, kind_of_driver(schedule),
      describe_driver(schedule), printable(schedule.relay()), schedule.epoch(),
      describe(schedule.named()),
      schedule.renews() ? "; the base may be told to keep its speed until it starts" : "");
}

std::string describe_orders(const Orders& orders) {
  std::string text;
  for (const Orders::Order& order : orders.orders()) {
    text += (text.empty() ? "under order " : "; and ") + describe(order);
  }
  return text.empty() ? "no operator's order binds it any more" : text;
}

std::string describe_pin(const Pin& pin) {
  if (pin.version().empty()) return "takes plans from any model";
  return fmt::format("takes plans from model {}{}{}", printable(pin.version()),
                     pin.fallback().empty() ? " alone" : ", or else from ",
                     printable(pin.fallback()));
}

std::string describe_end(const End& end) {
  if (end.unfinished() == 0) return "exited cleanly";
  std::string text = fmt::format("exited cleanly, leaving {} unfinished:", end.unfinished());
  for (const std::string& task : end.tasks()) text += fmt::format(" {}", in_quotes(task));
  return text;
}

std::string describe_refusals(const Refusals& refusals) {
  std::string text = "refused plans:";
  for (const Refusals::Count& count : refusals.counts()) {
    text += fmt::format(" {} {},", count.plans(), printable(count.reason()));
  }
  text.pop_back();
  return text;
}

std::string describe_stop(const TimedStop& stop) {
  return fmt::format(
      "odometry showed rest {} ms after the lease ended on tick {}, and a fall of {} ms from "
      "{:.2f} "
      "m/s and {:.2f} rad/s{}",
      stop.took_ms(), stop.lease_end_tick(), stop.braking_ms(), stop.from_linear_um_s() / 1e6,
      stop.from_angular_urad_s() / 1e6, stop.too_slow() ? ", which is too slow" : "");
}

std::string describe_camera_lag(std::uint32_t ms) {
  return fmt::format("the camera's frames reach the robot {} ms old", ms);
}

// A plan waits for a sync too, which the relay counts with the model's time.
std::string describe_hindrance(const Hindrance& hindrance) {
  const bool is_ordered =
      hindrance.restraints().find(rules_of(orders::Source::kOperator).words) != std::string::npos;
  const auto words_of = [&](int reason) {
    return is_ordered && reason == Hindrance::HELD
               ? "it is held"
               : describe(static_cast<Hindrance::Reason>(reason));
  };
  std::string words(words_of(hindrance.reason()));
  for (const int other : hindrance.others()) words += fmt::format("; also, {}", words_of(other));
  if (!hindrance.restraints().empty()) {
    return fmt::format("{} ({})", words, printable(hindrance.restraints()));
  }
  if (hindrance.camera_lag_ms() > 0) {
    if (hindrance.reason() == Hindrance::NO_PLANS) words = "no plans come";
    words += ", while " + describe_camera_lag(hindrance.camera_lag_ms());
  }
  if (hindrance.reason() != Hindrance::TOO_LATE || hindrance.sync_ms() == 0) return words;
  return fmt::format("{}, given that its own disk takes {} ms to log each plan", words,
                     hindrance.sync_ms());
}

}  // namespace

std::string printable(std::string_view text) {
  const std::string quoted = in_quotes(text);
  return quoted.substr(1, quoted.size() - 2);
}

std::string plain_name(std::string_view name) {
  std::string plain;
  for (const unsigned char letter : name.substr(0, 80)) {
    if (letter < 0x80 && std::isalnum(letter) != 0) {
      plain += static_cast<char>(letter);
    } else if (!plain.empty() && !plain.ends_with('_')) {
      plain += '_';
    }
  }
  if (plain.ends_with('_')) plain.pop_back();
  return std::isalpha(plain[0]) != 0 ? plain : 'n' + plain;
}

std::string describe(const Record& record, const Boot& boot) {
  switch (record.body_case()) {
    case Record::kBoot:
      return describe_boot(record.boot());
    case Record::kSchedule:
      return describe_schedule(record.schedule(), boot);
    case Record::kStarted:
      return fmt::format("plan {} starts", record.started().schedule());
    case Record::kBrake:
      return fmt::format("brakes early: {}", describe(record.brake().reason()));
    case Record::kRest:
      return "at rest";
    case Record::kMissed:
      return fmt::format(
          "the robot's computer froze: {} ticks were missed{}{}", record.missed().ticks(),
          record.missed().sent_late() ? ", and a command left late" : "",
          record.missed().more_unlisted() ? ". Its log was held up, so more freezes may be unlisted"
                                          : "");
    case Record::kAttached:
      return fmt::format("attached to {} under epoch {}", printable(record.attached().relay()),
                         record.attached().epoch());
    case Record::kInstruction:
      if (record.instruction().id() == 0) return "parked";
      if (!record.instruction().person().empty()) return describe_takeover(record.instruction());
      return fmt::format("instruction {}{}{}: {}{}", record.instruction().id(),
                         record.instruction().chained() > 0 ? ", chained to the last" : "",
                         record.instruction().goal_digest() != 0 ? ", with a goal image" : "",
                         in_quotes(record.instruction().text()),
                         describe_task(record.instruction()));
    case Record::kRefusals:
      return describe_refusals(record.refusals());
    case Record::kAnchor:
      return "read the wall clock";
    case Record::kEnd:
      return describe_end(record.end());
    case Record::kHindrance:
      return describe_hindrance(record.hindrance());
    case Record::kSpeedLimit:
      if (!record.speed_limit().has_um_s()) return "the speed limit is lifted";
      return fmt::format("the speed is limited to {:g} m/s", record.speed_limit().um_s() / 1e6);
    case Record::kDone:
      return fmt::format("instruction {} is done, says model {} on {} of frame {}{}",
                         record.done().instruction(), printable(record.done().model_version()),
                         printable(record.done().server()), record.done().frame(),
                         describe(record.done().named()));
    case Record::kPriority:
      if (record.priority().weight() == 0) return "asks for the weight of its key";
      return fmt::format("asks for a weight of {:g}", record.priority().weight());
    case Record::kStop:
      return describe_stop(record.stop());
    case Record::kPin:
      return describe_pin(record.pin());
    case Record::kOrders:
      return describe_orders(record.orders());
    case Record::kTrack:
      return "noted its pose and odometry";
    case Record::kMarked:
      return "marked: " + in_quotes(record.marked().note());
    case Record::kLooked:
      return printable(record.looked().by()) + " looked through its camera";
    case Record::kLapse:
      return "the lease ran out: " + describe(record.lapse());
    case Record::BODY_NOT_SET:
      break;
  }
  return "a record that only a later release can read";
}

std::string describe_task(const Instruction& instruction) {
  return instruction.task().empty() ? ""
                                    : fmt::format(", for task {}", in_quotes(instruction.task()));
}

std::string describe_takeover(const Instruction& instruction) {
  return fmt::format("taken over by {}, {}{}", printable(instruction.person()),
                     instruction.text().empty()
                         ? "with no task"
                         : "in the midst of " + in_quotes(instruction.text()),
                     describe_task(instruction));
}

std::string describe(const Orders::Order& order) {
  return fmt::format("{}: {}, by {}: {}", printable(order.id()), printable(order.what()),
                     printable(order.by()), in_quotes(order.why()));
}

std::string describe(const NamedValues& values) {
  std::string text;
  for (const NamedValue& named : values) {
    text += fmt::format(", {} = {:g}", printable(named.name()), named.value());
  }
  return text;
}

std::vector<std::string> causes_in(const Lapse& lapse) {
  std::vector<std::string> causes;
  if (lapse.camera_gap_ms() > 0)
    causes.push_back(
        fmt::format("the camera gave no fresh frame for {} ms", lapse.camera_gap_ms()));
  if (lapse.oversized_ms() > 0) {
    causes.push_back(fmt::format("its frames were too large for {} ms", lapse.oversized_ms()));
  }
  if (lapse.camera_lag_ms() > 0) causes.push_back(describe_camera_lag(lapse.camera_lag_ms()));
  if (lapse.sync_ms() > 0) {
    causes.push_back(fmt::format("the next plan waited {} ms for the log's disk", lapse.sync_ms()));
  } else if (lapse.awaited() == Lapse::START) {
    causes.emplace_back("the next answer had only just come");
  }
  if (lapse.awaited() == Lapse::ANSWER) {
    causes.push_back(
        fmt::format("a frame that was sent {} ms before had no answer yet", lapse.answer_ms()));
  }
  return causes;
}

std::string describe(const Lapse& lapse) {
  const std::vector<std::string> causes = causes_in(lapse);
  if (!causes.empty()) return fmt::to_string(fmt::join(causes, "; "));
  return lapse.awaited() == Lapse::FRAME ? "no newer frame had been sent"
                                         : "the robot had refused the newer frames' plans";
}

std::string describe(const Damage& damage) {
  return printable(fmt::format("damage in {}: {}", damage.segment, damage.what));
}

std::string describe_torn_tail(const std::string& segment, std::uint64_t bytes) {
  return fmt::format("{} ends in {} unreadable bytes, as after a power cut or a failed write",
                     printable(segment), bytes);
}

std::string describe_deletion(const std::string& segment) {
  return fmt::format("{} was deleted, as the oldest, before it could be read", printable(segment));
}

std::string_view describe(Brake::Reason reason) {
  static const std::map<Brake::Reason, std::string_view> kWords{
      {Brake::LOCAL_STOP, "a local stop"},
      {Brake::HOLD, "a hold"},
      {Brake::NEW_INSTRUCTION, "the instruction changed"},
      {Brake::NEW_EPOCH, "the relay changed"},
      {Brake::SPEED_LIMIT, "the speed limit was lowered"},
      {Brake::LATE_TICK, "a tick ran too late to go on"},
      {Brake::SHUTDOWN, "the robot was shut down"},
  };
  return kWords.contains(reason) ? kWords.at(reason) : "a reason that this release does not know";
}

std::string_view kind_of_driver(const Schedule& schedule) {
  return schedule.person().empty() ? "model" : "person";
}

std::string describe_driver(const Schedule& schedule) {
  if (!schedule.person().empty()) return printable(schedule.person());
  std::string how = schedule.model_version_reported() ? "reported" : "configured";
  if (schedule.model_excused() != 0) {
    how += fmt::format("; on the operator's word, with no {} named",
                       fmt::join(Unnamed{schedule.model_excused()}.words(), " or "));
  } else if (schedule.has_model_excused()) {
    how += "; its reply named its request and version";
  }
  const std::string slowed =
      schedule.slowed() > 0
          ? fmt::format(", slowed {} to {:.5g}% of its pace",
                        schedule.slowed_for_edge() > 0 ? "for an edge's maxSpeed" : "by the relay",
                        100 / schedule.slowed())
          : "";
  return fmt::format("{} ({}) on {}{}", printable(schedule.model_version()), how,
                     printable(schedule.server()), slowed);
}

Duration frame_age(const Schedule& schedule, Tick tick, const Boot& boot) {
  return Duration(boot.tick_origin_us() - schedule.captured_us()) + tick * kTickPeriod;
}

}  // namespace leash::log
