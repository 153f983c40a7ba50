#include <csignal>

#include "base/try.h"
#include "lab/records/folder.h"
#include "lab/run/cast.h"
#include "lab/run/process/processors.h"
#include "lab/run/process/signals.h"

namespace leash::lab {
namespace {

// Well within what a bay remembers.
constexpr Duration kSavePeriod = 4s;

// One robot's body, and the record of it.
class Mover final : private Witness {
 public:
  Mover(const Site& site, NodeIndex robot, records::Writer& records)
      : name_(site.scenario.nodes[robot].name),
        bay_(site.bay(robot)),
        floor_(*site.floor),
        records_(records),
        state_(bay_.saved[site.checkpoint->saved.count() % 2]) {}

  [[nodiscard]] const Body& body() const { return state_.body; }

  void save(std::uint64_t count) { bay_.saved[count % 2] = state_; }

  // `now` was read before this call, so each command sent by then is in the bay.
  Result<> advance(Duration now) {
    for (; state_.commands < bay_.commands.count(); ++state_.commands) {
      const std::optional<SentCommand> sent = bay_.commands.get(state_.commands);
      if (!sent) return fell_behind();
      state_.body.write(sent->at, sent->written, *this);
    }
    for (; state_.frames < bay_.frames.count(); ++state_.frames) {
      const std::optional<records::Frame> frame = bay_.frames.get(state_.frames);
      if (!frame) return fell_behind();
      records_.write(name_, *frame);
    }
    state_.body.advance(now, *this);
    bay_.states.add(state_);
    return {};
  }

 private:
  [[nodiscard]] tl::unexpected<Error> fell_behind() const {
    return fail("it was held up for so long that it lost track of {}", name_);
  }

  void see(const records::Motor& motor) override {
    records_.write(name_, motor);
    if (motor.trip == 0) return;
    if (motor.trip == trip_) floor_.advanced_um += to_goal_um_ - motor.to_goal_um;
    trip_ = motor.trip;
    to_goal_um_ = motor.to_goal_um;
  }

  void see(const records::Trip& trip) override { records_.write(name_, trip); }

  const std::string& name_;
  Bay& bay_;
  Floor& floor_;
  records::Writer& records_;
  BodyState state_;
  std::uint32_t trip_ = 0;
  std::int64_t to_goal_um_ = 0;
};

// Makes the records whole, and notes where they and the bodies stand.
Result<> save(const Site& site, std::vector<Mover>& movers, records::Writer& records) {
  TRY(records.flush());
  for (Mover& mover : movers) mover.save(site.checkpoint->saved.count() + 1);
  Checkpoint::Saved saved{.bytes = std::filesystem::file_size(records.path())};
  records.path().filename().string().copy(saved.file.data(), saved.file.size() - 1);
  site.checkpoint->saved.add(saved);
  return {};
}

// What a killed physics process recorded after it last saved is played again from the bays.
void drop_unsaved(const Site& site) {
  if (const std::optional<Checkpoint::Saved> saved = site.checkpoint->saved.last()) {
    const auto file = records::records_folder(site.dir) / saved->file.data();
    std::filesystem::resize_file(file, saved->bytes);
  }
}

}  // namespace

Result<> run_physics(const Site& site) try {
  const RealTimePriority priority;
  drop_unsaved(site);
  auto records = TRY(records::Writer::open(site.dir, "physics", records::Buffering::kByRobot));
  std::vector<Mover> movers;
  for (const NodeIndex robot : site.robots()) movers.emplace_back(site, robot, records);

  Duration next_save{};
  for (bool last_round = false; !last_round;) {
    if (site.clock.now() >= next_save) {
      TRY(save(site, movers, records));
      next_save = site.clock.now() + kSavePeriod;
    }
    last_round = wait_for_signal({SIGTERM}, kTickPeriod) != 0;
    const Duration now = site.clock.now();
    int wanting = 0;
    int moving = 0;
    for (Mover& mover : movers) {
      TRY(mover.advance(now));
      wanting += mover.body().trip() != 0;
      moving += mover.body().trip() != 0 && !mover.body().at_rest();
    }
    site.floor->wanting = wanting;
    site.floor->moving = moving;
  }
  return records.flush();
} catch (const std::filesystem::filesystem_error& error) {
  return fail("{}", error.what());
}

}  // namespace leash::lab
