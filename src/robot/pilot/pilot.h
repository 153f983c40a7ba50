// Takes a plan from the network to the Guard: admits it, schedules it, and has the schedule synced
// to the log before the Guard may see it. It also logs what the Guard then does.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "guard/gate.h"
#include "guard/signals.h"
#include "robot/pilot/base_contact.h"
#include "robot/pilot/commitment.h"
#include "robot/pilot/forecast.h"
#include "robot/pilot/log_feed.h"
#include "robot/pilot/pilot_ports.h"
#include "robot/pilot/relay_cause.h"
#include "robot/pilot/speed_ceiling.h"
#include "robot/pilot/timed_stop.h"
#include "robot/pilot/waits.h"
#include "robot/tally/tally.h"
#include "wire/messages.pb.h"

namespace leash::robot {

// What the operator has said of a robot, so that it starts where a real one would be refused.
struct Declared {
  bool pretend_hardware = false;
  std::vector<std::string> rendered_cameras;  // The main one's name is empty.
};

struct PilotSettings {
  std::string robot;
  BootId boot{};
  guard::Limits limits;  // They have passed find_bad_limit().
  guard::TickGrid grid;  // The same as the Guard's.
  Declared declared;
};

// The model versions that may plan for a robot.
struct Pin {
  std::string version;  // Empty: any.
  // The relay uses it while `version` cannot plan, so the robot drives where it would stand; the
  // metres were not measured. It is off by default because only the operator knows which other
  // version is fit to steer. Name one while trying a new version (journal/blame.md).
  std::string fallback;

  friend bool operator==(const Pin&, const Pin&) = default;
};

// Who may drive a robot: a person, under the order with that id, or else the models.
struct Driver {
  std::string person;
  std::uint64_t takeover = 0;

  [[nodiscard]] bool is_person() const { return !person.empty(); }
  friend bool operator==(const Driver&, const Driver&) = default;
};

// A state machine on the control thread, which reads no clock and does no I/O. `now` never falls.
// The caller hands over waiting reports before anything else, and reads next_timer() again after
// every call. The first batch is due at once.
class Pilot {
 public:
  Pilot(PilotSettings settings, PilotPorts& ports);
  Pilot(const Pilot&) = delete;
  Pilot& operator=(const Pilot&) = delete;

  // False if no plan could ever come of the frame, so do not send it: it is already too old, is
  // from the future, or its number or capture time is not above the last frame's.
  bool note_frame(Instant now, FrameNumber number, Instant captured);
  void note_oversized_frame(Instant now) {
    oversized_at_ = now;
    waits_.on_oversized_frame();
  }
  // The frame left for a relay, with the current instruction, as bytes that have this checksum.
  void note_sent(FrameNumber number, std::uint32_t checksum);

  // Takes plans only over this link from now on. `relay` is the name that the link proved.
  Epoch grant_epoch(Instant now, LinkId link, std::string relay);
  // Ends the lease, even if the text is the same. An empty text parks the robot.
  void set_instruction(Instant now, std::string text, std::string goal_image = {});
  // Lets the lease run on, and goes on taking plans for frames that were sent under the last.
  void chain_instruction(Instant now, std::string text, std::string goal_image = {});
  // Call it before the next instruction is given, with what became of this one's task.
  void note_outcome(log::Instruction::Outcome outcome) {
    outcome_ = outcome;
    if (outcome == log::Instruction::DONE) tally_.versions.finish_task();
  }
  // For the log: the id that its caller gave it.
  void name_next_instruction(std::string name) { task_name_ = std::move(name); }
  // The weight to ask the relay for. 0: that of the robot's key.
  void set_priority(Instant now, float weight);
  // The lease runs on. `pins` is what the Guard has sensed since this one was asked for: it starts
  // no schedule from before then.
  void set_pin(Instant now, Pin pin, std::uint32_t pins = 0);
  // Ends the lease, and begins the same instruction anew. A person has one even with no task.
  void set_driver(Instant now, Driver driver);
  // What a robot that is `stuck` drives is no progress. One that is `blocked` takes no plans.
  void set_plight(bool stuck, bool blocked) {
    tally_.gets_nowhere = stuck;
    if (std::exchange(blocked_, blocked) != blocked) ++changes_;
  }
  // A camera that is not trusted yet has given a new picture, so it is not silent.
  void on_untrusted_frame(Instant now) { camera_seen_at_ = now; }
  void on_plan(Instant now, LinkId link, const wire::Plan& plan);

  // Why the relay sends no plans, if that is known. It only goes into the log.
  void set_relay_hindrance(log::Hindrance::Reason reason) { relay_cause_.set(reason); }
  // Likewise, why the local stop is on in the reports that follow, and what else would keep it on.
  void set_stop_reason(log::Hindrance::Reason reason, log::Reasons others = 0) {
    stop_reason_ = reason;
    other_stops_ = others;
  }
  // In words, for the log: the restraints that keep the robot at rest, and whose they are.
  void set_restraints(std::string words) { restraints_ = std::move(words); }

  void note_orders(Instant now, log::Orders orders) {
    *feed_.note(now, log::Record::kOrders).mutable_orders() = std::move(orders);
  }
  void on_timed_stop(Instant now, const TimedStop& stop);
  void note_mark(Instant now, std::string note) {
    feed_.note(now, log::Record::kMarked).mutable_marked()->set_note(std::move(note));
  }
  void note_look(Instant now, std::string by) {
    feed_.note(now, log::Record::kLooked).mutable_looked()->set_by(std::move(by));
  }
  // It starts a sync only if the robot `moved` and takes no plans, so no plan ever waits for one.
  void note_track(Instant now, log::Track track, bool moved) {
    feed_.note_track(now, std::move(track),
                     moved && (instruction() == InstructionId{} || obstacle()));
  }
  // Every tick's, in order.
  void on_report(Instant now, const guard::Report& report);
  void on_log_done(Instant now, bool ok);
  void on_timer(Instant now);
  [[nodiscard]] Instant next_timer() const;

  // Brakes to rest and logs a clean end.
  void shut_down(Instant now, log::End end = {});
  // The end is durable, or the disk has had two seconds to make it so.
  [[nodiscard]] bool done() const { return done_; }
  // Its last record is on the disk.
  [[nodiscard]] bool has_ended_log() const { return feed_.finished(); }
  // Its last command was zero and left in time, and the end is durable.
  [[nodiscard]] bool ended_at_rest() const {
    return feed_.finished() && logged_ == Logged::kAtRest;
  }

  [[nodiscard]] Commitment& commitment() { return commitment_; }
  [[nodiscard]] const PilotSettings& settings() const { return settings_; }
  // A plan has been admitted, and has yet to start.
  [[nodiscard]] bool has_candidate() const { return candidate_.has_value(); }
  [[nodiscard]] Epoch epoch() const { return gate_.epoch(); }
  [[nodiscard]] const std::string& relay() const { return relay_; }  // The one that holds it.
  [[nodiscard]] InstructionId instruction() const { return gate_.instruction(); }  // None: parked.
  [[nodiscard]] const std::string& instruction_text() const { return instruction_text_; }
  [[nodiscard]] const std::string& goal_image() const { return goal_image_; }
  [[nodiscard]] std::uint64_t goal_digest() const { return goal_digest_; }
  [[nodiscard]] float priority() const { return priority_; }
  [[nodiscard]] const Pin& pin() const { return pin_; }
  [[nodiscard]] const Driver& driver() const { return driver_; }
  // It has a task, and no person has it.
  [[nodiscard]] bool awaits_model() const {
    return instruction() != InstructionId{} && !driver_.is_person();
  }
  // A person is the driver, and a tick has shown that no earlier driver's lease runs on.
  [[nodiscard]] bool person_has_it() const { return driver_.is_person() && ticks_to_take_ == 0; }
  // How many instructions before it still count.
  [[nodiscard]] std::uint32_t chained() const { return gate_.chained(); }
  // Its own, or else the relay's.
  [[nodiscard]] log::Hindrance::Reason logged_hindrance() const { return logged_hindrance_; }
  [[nodiscard]] std::int32_t speed_limit_um_s() const { return ceiling_.limit_um_s(); }
  // Rises whenever the robot's own software gives it cause to want a new plan at once.
  [[nodiscard]] std::uint64_t changes() const { return changes_; }
  // HALTED says that a fault makes plans useless now. A robot that is held or leaving is PARKED.
  [[nodiscard]] wire::Motion motion(Instant now) const;
  // Why they would be, of the causes that lie in the robot itself.
  [[nodiscard]] log::Hindrance::Reason own_hindrance(Instant now) const;
  // Empty if there is none that would keep a person from driving.
  [[nodiscard]] std::string describe_own_hindrance(Instant now) const;
  // That one, and all that stand beside it.
  [[nodiscard]] log::Reasons own_hindrances(Instant now) const;
  // Every stop, halt and hold that stands, whichever hindrance comes first.
  [[nodiscard]] log::Reasons stops() const;
  [[nodiscard]] const Tally& tally() const { return tally_; }
  // A model's `done` has not reached the disk.
  [[nodiscard]] bool is_syncing_done() const { return feed_.has_unsynced(log::Record::kDone); }
  [[nodiscard]] const RefusalCounts& refusals() const { return feed_.refusals(); }
  [[nodiscard]] Duration expected_sync() const { return feed_.sync_times().median(); }
  // The capture time of the newest plan that is about to start or has, unless it was cut short.
  [[nodiscard]] std::optional<Instant> leased_capture() const;
  // The end of the last whole tick that a plan from a frame captured then could drive.
  [[nodiscard]] Instant lease_end(Instant captured) const {
    return guard::lease_end(settings_.limits, settings_.grid, captured);
  }

 private:
  // The newest admitted plan, until it starts or is given up.
  struct Candidate {
    wire::Plan plan;
    Instant captured;
    double slowed_for_rim = 1;
    bool syncing = false;
    std::optional<Tick> first_tick;  // Of the schedule that the Guard was given.
    guard::Refusal if_too_late = guard::Refusal::kTooOld;  // What to blame if no tick is left.

    [[nodiscard]] bool scheduled() const { return syncing || first_tick; }
    [[nodiscard]] FrameNumber frame() const { return FrameNumber{plan.frame().number()}; }
    void missed(guard::Refusal why) {
      syncing = false;
      first_tick.reset();
      if_too_late = why;
    }
  };

  // A candidate that was given up after the Guard got its schedule.
  struct Dropped {
    FrameNumber frame{};
    Tick first_tick = 0;
    guard::Refusal why{};
  };

  // What the records so far say that the motors are being told.
  enum class Logged : std::uint8_t { kSilent, kMoving, kAtRest, kAtRestOrSilent };

  void begin_instruction(Instant now, std::string text, std::string goal_image,
                         std::uint32_t chained);
  void keep_to_rim(const auto& make_schedules);
  void follow_speed_limit(Instant now, const guard::Report& report);
  void advance(Instant now);
  void schedule_candidate(Instant now);
  void add_schedule(Instant now, Tick first);
  void log_schedule(Instant now, guard::Schedule& schedule);
  [[nodiscard]] Tick current_tick(Instant now) const;
  void hand_over(Instant now);
  bool settle_candidate(Instant now, const guard::Report& report);
  void drop_candidate(Instant now, guard::Refusal why);
  [[nodiscard]] guard::Refusal in_detail(guard::Refusal why) const;
  void log_report(Instant now, const guard::Report& report);
  void log_hindrance(Instant now);
  // The best explanation is first. Those that do not hold are NONE.
  using Findings = std::array<log::Hindrance::Reason, 8>;
  [[nodiscard]] Findings find_hindrances(Instant now) const;
  bool send_order(const std::optional<guard::Schedule>& durable,
                  const std::optional<guard::Schedule>& fallback = {});
  [[nodiscard]] std::optional<guard::Refusal> obstacle() const;
  [[nodiscard]] bool shutting_down() const { return wait_ends_ != kNever; }

  PilotSettings settings_;
  PilotPorts& ports_;
  guard::Gate gate_;
  LogFeed feed_;
  CommandForecast forecast_;
  Commitment commitment_;
  BaseContact base_contact_;
  Waits waits_{settings_.limits.accept_within};
  Tally tally_;
  std::string relay_;
  std::string instruction_text_;
  log::Instruction::Outcome outcome_ = log::Instruction::UNSTATED;
  Tick task_began_ = 0;
  std::string task_name_;
  std::string goal_image_;
  std::uint64_t goal_digest_ = 0;
  float priority_ = 0;
  Pin pin_;
  Driver driver_;
  int ticks_to_take_ = 0;
  std::uint32_t pins_ = 0;
  std::uint32_t instructions_ = 0;
  std::uint64_t changes_ = 0;
  SpeedCeiling ceiling_;
  guard::RimLimit rim_;
  Instant oversized_at_ = Instant::min();
  std::int32_t logged_speed_limit_um_s_ = guard::kNoSpeedLimit;
  std::uint64_t schedules_ = 0;
  std::optional<Candidate> candidate_;
  std::vector<Dropped> dropped_;
  std::vector<Start> syncing_;  // One plan's, for different starts. Latest first.
  Tick last_tick_ = -1;         // That was reported.
  Duration slack_{};            // As it was then.
  Duration wheels_behind_{};    // Likewise.
  Instant camera_seen_at_;
  Instant reported_at_ = camera_seen_at_;
  Instant wait_ends_ = kNever;  // Of a shutdown.
  int shutdown_waits_ = 0;
  log::End end_;
  Logged logged_ = Logged::kSilent;
  RelayCause relay_cause_;
  log::Hindrance::Reason stop_reason_ = log::Hindrance::LOCAL_STOP;
  log::Reasons other_stops_ = 0;
  log::Reasons logged_others_ = 0;
  log::Hindrance::Reason logged_hindrance_ = log::Hindrance::NONE;
  std::string restraints_;
  std::string logged_restraints_;
  Instant restrained_until_;
  bool takes_renewals_ = false;
  bool order_owed_ = false;
  bool local_stop_ = false;
  bool only_held_ = false;
  bool blocked_ = false;
  bool done_ = false;
};

}  // namespace leash::robot
