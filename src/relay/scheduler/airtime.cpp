#include "relay/scheduler/airtime.h"

#include <algorithm>
#include <unordered_map>
#include <utility>

#include "base/random.h"
#include "base/time.h"
#include "relay/scheduler/frames.h"

namespace leash::relay {
namespace {

// Wi-Fi's usual costs: headers, and the wait and acknowledgement of each transmission.
constexpr double kAirOverhead = 1.17;
constexpr double kSmallPacketS = 0.00016;
constexpr double kPacketsWithAFrame = 4;
// The share of a cell's time that is booked, until frames show better. Other devices, retries and
// frames that get no call take much of the rest.
constexpr double kUsualCapacity = 0.55;
constexpr double kUsualBitsEachS = 100e6;
// A frame may queue for this share of its stride, within these bounds. With no rate known, its own
// time in the air counts as queueing.
constexpr double kBearableShare = 0.08;
constexpr double kLeastBearableS = 0.015;
constexpr double kMostBearableS = 0.03;
constexpr double kUnnamedBearableS = 0.045;
constexpr double kClocksDrift = 5e-4;
// A frame takes so many times its forecast, since other devices have their part of the air.
constexpr double kRealAir = 1.3;
// Of a full cell, for robots that have no turn.
constexpr double kTrialAir = 0.06;
// A relay takes no greeting of over 2,048 bytes, so each names only the next few cells.
constexpr std::size_t kCensusBytes = 900;
constexpr std::size_t kBytesForACell = 14;
constexpr Duration kNextCellsAfter = 400ms;
constexpr Duration kWantLasts = 5s;
// Denser strides gain little, and make every frame queue longer. They leave this share alone.
constexpr double kKeptFromDenserStrides = 0.5;
// With less of a cell left, a frame that is overdue is more likely queued than lost.
constexpr double kLeftForRetries = 0.3;
// Of what a link of unknown rate can carry, about this share is booked.
constexpr double kBookedOfUnnamed = 0.85;
constexpr double kLeastShare = 0.02;
constexpr double kSweepsInLacking = 30;

double seconds_at(Instant now) { return to_seconds(now.time_since_epoch()); }

// How much longer than the quickest a message took that was sent at that time.
double delay_of(Instant now, OnAir& air, double sent_s) {
  const double now_s = seconds_at(now);
  const double drift_s = kClocksDrift * (now_s - std::exchange(air.least_at_s, now_s));
  air.least_trip_s = std::min(air.least_trip_s + drift_s, now_s - sent_s);
  return now_s - sent_s - air.least_trip_s;
}

void forget_asked(Instant now, RobotLink& robot) {
  robot.air.cell->calendar.remove(seconds_at(now), robot.channel.link());
  robot.air.asked.reset();
}

bool take_trial(double now_s, RadioCell& cell, double frame_s) {
  if (now_s < cell.next_trial_s) return false;
  const Resource& air = cell.air;
  const double spare =
      std::max<double>(kTrialAir * air.room(), air.full() || air.jammed() ? 0 : air.left() / 2);
  cell.next_trial_s =
      std::max(cell.next_trial_s, now_s - Calendar::kLostAfterS) + std::min(1.0, frame_s / spare);
  return true;
}

struct Want {
  RobotLink* robot = nullptr;
  double air = 0;
  double weight = 1;
};

// What a robot does not want of its part goes to the others.
void divide_air(std::span<Want> wants, double room) {
  std::ranges::stable_sort(wants, {}, [](const Want& want) { return want.air / want.weight; });
  double weight = 0;
  for (const Want& want : wants) weight += want.weight;
  double level = INFINITY;
  for (const Want& want : wants) {
    if (want.air / want.weight > room / weight) {
      level = room / weight;
      break;
    }
    room -= want.air;
    weight -= want.weight;
  }
  for (const Want& want : wants) {
    want.robot->air.duty = std::min(1.0, level * want.weight / Airtime::need(*want.robot));
    want.robot->air.calls_each_s = level * want.weight / want.robot->air.frame_s;
    want.robot->air.rationed = level < INFINITY;
  }
}

}  // namespace

void Airtime::on_heartbeat(Instant now, RobotLink& robot) {
  OnAir& air = robot.air;
  delay_of(now, air, robot.timing.time_of(robot.last().sent_us()));
  const wire::Radio& radio = robot.profile().radio();
  if (air.cell != nullptr && (!robot.attached() || air.cell->name != radio.cell())) {
    forget_asked(now, robot);
    air.cell.reset();
  }
  if (!robot.attached()) return;
  const bool named = !radio.cell().empty();
  if (air.cell == nullptr) {
    std::shared_ptr<RadioCell>& cell = cells_[radio.cell()];
    if (cell == nullptr) {
      cell = std::make_shared<RadioCell>(
          RadioCell{radio.cell(), static_cast<std::uint32_t>(stable_hash(radio.cell())),
                    named && radio.kbit_s() > 0 ? Resource(kUsualCapacity) : Resource()});
    }
    air.cell = cell;
  }
  const double rate = radio.kbit_s() > 0 ? 1e3 * radio.kbit_s() : kUsualBitsEachS;
  air.frame_s = kAirOverhead * 8 * robot.frame_bytes() / rate +
                (named ? kPacketsWithAFrame * kSmallPacketS : 0);
}

void Airtime::on_frame(Instant now, RobotLink& robot) {
  OnAir& air = robot.air;
  forget_asked(now, robot);
  const double delay_s = delay_of(now, air, robot.held.sent_s);
  if (robot.profile().radio().kbit_s() == 0) {
    return air.cell->air.on_frame(air.frame_s, delay_s, kUnnamedBearableS);
  }
  const double stride_s = robot.servable() ? air.frame_s / need(robot) : INFINITY;
  air.cell->air.on_frame(
      air.frame_s, delay_s - kRealAir * air.frame_s,
      std::clamp<double>(kBearableShare * stride_s, kLeastBearableS, kMostBearableS));
}

void Airtime::sweep(Instant now, Fleet& fleet, const Shares& shares) {
  std::erase_if(cells_, [](const auto& cell) { return cell.second.use_count() == 1; });
  for (const auto& [name, cell] : cells_) {
    cell->air.correct(now);
    cell->robots = 0;
    cell->heartbeats = cell->wanted = 0;
  }
  std::unordered_map<const RadioCell*, std::vector<Want>> wants;
  for (RobotLink& robot : fleet.robots()) {
    if (!robot.attached()) continue;
    RadioCell& cell = *robot.air.cell;
    ++cell.robots;
    if (!cell.name.empty()) cell.heartbeats += 2 * kSmallPacketS * robot.heartbeats_each_s();
    robot.air.duty = 1;
    robot.air.calls_each_s = INFINITY;
    robot.air.rationed = false;
    if (!cell.air.limits() || !robot.wanting(now) || !robot.servable()) continue;
    const double air = need(robot) * shares.duty_by_slots(robot);
    cell.wanted += air;
    wants[&cell].push_back({&robot, air, robot.weight()});
  }
  for (const auto& [name, cell] : cells_) {
    const double lacking =
        cell->wanted > cell->air.room() ? 1 - cell->air.room() / cell->wanted : 0;
    if (lacking > 0) divide_air(wants[cell.get()], cell->air.room());
    cell->lacking += (lacking - cell->lacking) / kSweepsInLacking;
    cell->full.update(cell->lacking);
  }
}

void Airtime::describe(Instant now, wire::Census& census) const {
  std::vector<const RadioCell*> wanted;
  for (const auto& [name, cell] : cells_) {
    if (!name.empty() && cell->wanted > 0) wanted.push_back(cell.get());
  }
  const std::size_t most =
      std::min(wanted.size(),
               (kCensusBytes - std::min(kCensusBytes, census.ByteSizeLong())) / kBytesForACell);
  const auto round = static_cast<std::size_t>(now.time_since_epoch() / kNextCellsAfter);
  for (std::size_t i = 0; i < most; ++i) {
    const RadioCell& cell = *wanted[(round * most + i) % wanted.size()];
    wire::Census::Air& air = *census.add_air();
    air.set_cell(cell.hash);
    air.set_wanted(static_cast<float>(cell.wanted + cell.heartbeats));
  }
}

void Airtime::share_with(Instant now,
                         const std::map<std::string_view, const wire::Census*>& others) {
  std::unordered_map<std::uint32_t, RadioCell*> by_hash;
  for (const auto& [name, cell] : cells_) by_hash[cell->hash] = cell.get();
  for (const auto& [relay, census] : others) {
    for (const wire::Census::Air& air : census->air()) {
      const auto cell = by_hash.find(air.cell());
      if (cell == by_hash.end() || !(air.wanted() > 0)) continue;
      cell->second->wanted_elsewhere[std::string(relay)] = {now, air.wanted()};
    }
  }
  for (const auto& [name, cell] : cells_) {
    std::erase_if(cell->wanted_elsewhere, [&](const auto& want) {
      const auto relay = others.find(want.first);
      return relay == others.end() || relay->second->air().empty() ||
             want.second.first < now - kWantLasts;
    });
    const double own = cell->wanted + cell->heartbeats;
    double all = own;
    for (const auto& [relay, want] : cell->wanted_elsewhere) all += want.second;
    cell->air.set_share(all > own ? std::max(kLeastShare, own / all) : 1);
  }
}

std::vector<RadioCellView> Airtime::view() const {
  std::vector<RadioCellView> views;
  for (const auto& [name, cell] : cells_) {
    if (name.empty() && !cell->air.limits()) continue;
    views.push_back({.name = name,
                     .robots = cell->robots,
                     .full = cell->full.on(),
                     .lacking = cell->lacking,
                     .queued = from_seconds(cell->air.queued_s())});
  }
  return views;
}

void Airtime::reset() {
  for (const auto& [name, cell] : cells_) cell->air.reset(cell->heartbeats);
}

bool Airtime::has_room_for_retries(const RobotLink& robot) {
  if (robot.air.cell == nullptr) return true;
  const Resource& air = robot.air.cell->air;
  return !air.jammed() && air.left() >= kLeftForRetries * air.room();
}

double Airtime::need(const RobotLink& robot) {
  return robot.air.frame_s / robot.prospect.options.front().sparest().period_s;
}

// All robots of a cell take one step before any takes two.
void Airtime::allow_strides(std::span<RobotLink* const> robots) {
  std::vector<RobotLink*> rising;
  for (RobotLink* robot : robots) {
    const bool limited = robot->air.cell->air.limits();
    robot->turn->air_yield = limited ? INFINITY : 0;
    if (limited) rising.push_back(robot);
  }
  std::vector<std::pair<Resource*, double>> held;
  for (std::size_t step = 1; !rising.empty(); ++step) {
    std::erase_if(rising, [&](RobotLink* robot) {
      const auto& strides = robot->prospect.options.front().strides;
      if (step >= strides.size()) return true;
      Resource& air = robot->air.cell->air;
      const double more =
          robot->air.frame_s * (1 / strides[step].period_s - 1 / strides[step - 1].period_s);
      if (air.full() || more > air.left() - kKeptFromDenserStrides * air.room()) return true;
      air.book(more);
      held.emplace_back(&air, more);
      robot->turn->air_yield = strides[step].yield;
      return false;
    });
  }
  for (const auto& [air, more] : held) air->book(-more);
}

void Airtime::book_strides(std::span<RobotLink* const> robots) {
  for (RobotLink* robot : robots) {
    robot->air.cell->air.book(robot->air.frame_s / stride_s(*robot) - need(*robot));
  }
}

void Airtime::stagger(Instant now, RobotLink& robot) {
  OnAir& air = robot.air;
  if (air.cell == nullptr || !air.cell->air.limits()) return;
  RadioCell& cell = *air.cell;
  std::optional<double>& from_s = robot.send_from_s;
  const double now_s = seconds_at(now);
  const double period_s = robot.timing.frame_period_s();
  const double one_way_s = robot.profile().round_trip_us() / 2e6;
  // From a frame's `from_s` on the robot's clock until it joins the queue, on the relay's.
  const double to_queue_s = now_s - robot.timing.time_at(now) + period_s / 2 +
                            robot.profile().camera_us() / 1e6 + one_way_s;
  if (const auto asked = air.asked) {
    if (from_s > asked->wanted_s - period_s / 2 && from_s < asked->from_s + period_s / 2 &&
        asked->from_s + to_queue_s > now_s - Calendar::kLostAfterS) {
      from_s = asked->from_s;
      return;
    }
    forget_asked(now, robot);
  }
  if (!from_s) return;
  if (!robot.turn && !take_trial(now_s, cell, air.frame_s)) return from_s.reset();

  // The first that the robot could still be told to send.
  const double missed = std::ceil((now_s + 2 * one_way_s - to_queue_s - *from_s) / period_s);
  const Calendar::Entry first{robot.channel.link(),
                              *from_s + std::max(0.0, missed) * period_s + to_queue_s,
                              air.frame_s * (robot.profile().radio().kbit_s() > 0
                                                 ? kRealAir
                                                 : kBookedOfUnnamed / cell.air.capacity())};
  const double at_s = cell.calendar.place(now_s, first, period_s);
  air.asked = {*std::exchange(from_s, at_s - to_queue_s), at_s - to_queue_s};
}

}  // namespace leash::relay
