#include "relay/scheduler/media/airtime.h"

#include <algorithm>
#include <unordered_map>
#include <utility>

#include "base/random.h"
#include "base/time.h"
#include "relay/scheduler/frames.h"
#include "relay/scheduler/media/ration.h"
#include "wire/spare_radio.h"
#include "wire/transport/parity.h"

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
// Likewise of a customer's line, which has only headers to add.
constexpr double kUsualLineCapacity = 0.8;
constexpr double kLineOverhead = 1.08;
constexpr double kLeastStride = 2;  // Times a frame's crossing. A robot sends no more often.
constexpr double kHeartbeatBits = 2400;
constexpr double kHeartbeatsAir = 0.2;      // Of a cell, at most.
constexpr std::size_t kTellingPackets = 3;  // Of a frame that shows a line's rate.
// A frame may queue for this share of its stride, within these bounds. With no rate known, its own
// time in the air counts as queueing.
constexpr double kBearableShare = 0.045;
constexpr double kLeastBearableS = 0.012;
constexpr double kMostBearableS = 0.02;
constexpr double kBearableFrames = 0.7;  // Of its own time in the air, if that is more.
constexpr double kUnnamedBearableS = 0.045;
// A router's queue is short, and drops what does not fit.
constexpr double kLineBearableS = 0.009;
constexpr double kMostLineBearableS = 0.016;  // On one so thin that each frame takes that long.
constexpr double kAmpleLine = 2;
constexpr double kLossOfAFullLine = 0.005;
constexpr double kDetourS = 0.06;
constexpr double kLongestBurstS = 0.015;
// A faster line's queue holds many frames, and a slow server could pass for such a line.
constexpr double kFastestTimedLine = 100;  // Mbit/s.
constexpr Duration kTellingSpread = 2ms;  // A busy server may read even two packets that far apart.
constexpr double kBookedOfTimedLine = 0.75;
constexpr std::size_t kFewestLineRates = 3;
constexpr Duration kLineRateLasts = 10s;  // Requests that go in parts show none.
constexpr double kLineRateMoved = 1.25;
constexpr int kCallsInFarShare = 100;
constexpr double kTellingCallsEachS = 10;
constexpr double kClocksDrift = 5e-4;
// A frame takes so many times its forecast, since other devices have their part of the air.
constexpr double kRealAir = 1.3;
constexpr double kFramesInAJam = 3;  // That one waits for, at least.
// With equal air, a robot at a cell's edge would wait longest to drive away from there. So its part
// grows by this power of how much slower than usual it sends.
constexpr double kSlowerEarns = 0.3;
constexpr double kMostSlower = 8;
// That costs metres, so it comes in only as the cell lacks this much of the air that is wanted.
constexpr double kStarvedFrom = 0.5;
constexpr double kStarvedAt = 0.6;
// Frames that meet collide and hold each other up, so a later frame is mostly the lesser harm. It
// is less so for a robot that takes much of its cell, and calls too often to regain its speed.
constexpr double kLaterCostsS = 3;
constexpr double kLeastLaterCosts = 0.1;
constexpr double kMostLaterCosts = 0.6;
// On a smooth ride a later frame is a jolt, and on a pod a sooner one only a part of a row more. So
// that is chosen first, unless robots want more than the third share of their cell.
constexpr double kJoltCosts = 0.6;
constexpr double kSoonerCosts = 0.2;
constexpr double kRoomForSooner = 0.8;
// Of a full cell, for robots that have no turn.
constexpr double kTrialAir = 0.06;
// A relay takes no greeting of over 2,048 bytes, so each names only the next few cells.
constexpr std::size_t kCensusBytes = 900;
constexpr std::size_t kBytesForACell = 14;
constexpr std::size_t kBytesForASite = 9;
constexpr Duration kNextCellsAfter = 400ms;
constexpr Duration kWantLasts = 5s;
// Denser strides gain little, and make every frame queue longer. They leave this share alone,
// or less by so many times their worth.
constexpr double kKeptFromDenserStrides = 0.55;
constexpr double kWorthOpens = 1;
constexpr double kLeastKept = 0.1;
constexpr double kMostKeptOfKnownRate = 0.15;  // There the calendar keeps frames apart.
// With less of a cell left, a frame that is overdue is more likely queued than lost.
constexpr double kLeftForRetries = 0.3;
// Of what a link of unknown rate can carry, about this share is booked.
constexpr double kBookedOfUnnamed = 0.85;
constexpr double kLeastShare = 0.02;
constexpr double kPicturesFadeS = 1;
// A picture takes six times its size of the line. Frames are paced until a short queue drops
// some, and a picture that meets them is lost with them (journal/takeover.md).
constexpr double kPictureTakes = 6;
constexpr double kPictureTakesOfTimedLine = 1.5;  // There frames keep under the line's true rate.
constexpr int kSweepsInLacking = 30;

double with_parity(double bytes, double loss) {
  const auto pieces = static_cast<std::size_t>(bytes) / wire::kMaxDatagramBytes;
  return bytes + static_cast<double>(wire::parity_needed(pieces, loss) * wire::kMaxDatagramBytes);
}

// Of a request. The goal image crosses the radio once, and the line each time.
double mbit_of(const RobotLink& robot, double loss = 0) {
  const std::size_t goal_bytes = robot.held.has_goal ? robot.goal().size() : 0;
  return 8e-6 * with_parity(robot.frame_bytes() + static_cast<double>(goal_bytes), loss);
}

double picture_mbit(const Resource& line, double bytes) {
  return 8e-6 * bytes * (line.has_forecast() ? kPictureTakesOfTimedLine : kPictureTakes);
}

double radio_bit_s(const RobotLink& robot) {
  const std::uint32_t kbit_s = robot.profile().radio().kbit_s();
  return kbit_s > 0 ? 1e3 * kbit_s : kUsualBitsEachS;
}

void forecast_frame(RobotLink& robot) {
  OnAir& air = robot.air;
  const double bits = 8 * with_parity(robot.frame_bytes(), robot.channel.inbound_loss());
  if (const double bit_s = air.on_line ? air.site->line.bit_s() : 0; bit_s > 0) {
    air.frame_s = kLineOverhead * bits / bit_s;
    air.heartbeat_s = kHeartbeatBits / bit_s;
  } else {
    const double small_s = air.cell->name.empty() ? 0 : kSmallPacketS;
    air.frame_s = kAirOverhead * bits / radio_bit_s(robot) + kPacketsWithAFrame * small_s;
    air.heartbeat_s = small_s > 0 ? 2 * small_s + kHeartbeatBits / radio_bit_s(robot) : 0;
  }
}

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

// A full cell has no air for each robot to show that it is no longer late.
void excuse_jam(RobotLink& robot) {
  const RadioCell& cell = *robot.air.cell;
  if (!cell.air.has_forecast() || cell.air.jammed() || robot.held.arrived > cell.jammed) return;
  if (!robot.timing.seems_held_up(kFramesInAJam * robot.air.frame_s + kMostBearableS)) return;
  robot.timing.forget_lag();
  robot.prospect.generation = 0;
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

double weight_on_air(const RobotLink& robot) {
  if (robot.air.on_line) return robot.weight();
  const double slower = std::clamp(kUsualBitsEachS / radio_bit_s(robot), 1.0, kMostSlower);
  const double starved =
      (robot.air.cell->lack.share.get() - kStarvedFrom) / (kStarvedAt - kStarvedFrom);
  return robot.weight() * std::pow(slower, kSlowerEarns * std::clamp(starved, 0.0, 1.0));
}

double later_costs(const RobotLink& robot) {
  const double calls = robot.servable() ? sparest_calls(robot) : 0;
  return std::clamp(kLaterCostsS * robot.air.frame_s * calls * calls, kLeastLaterCosts,
                    kMostLaterCosts);
}

void book_calls(const RobotLink& robot, double calls_each_s) {
  for (const auto& [resource, cost] : crossings_of(robot)) resource->book(cost * calls_each_s);
}

}  // namespace

void Lack::update(double wanted, double room) {
  share.add(wanted > room ? 1 - room / wanted : 0, kSweepsInLacking);
  full.update(share.get());
}

Crossings crossings_of(const RobotLink& robot) {
  const OnAir& air = robot.air;
  Crossings all{{&air.cell->air, air.frame_s}, {air.line, air.line_mbit}};
  if (air.over_plan) all.push_back({&air.site->slots, robot.prospect.need / sparest_calls(robot)});
  return all;
}

void Airtime::on_heartbeat(Instant now, RobotLink& robot) {
  OnAir& air = robot.air;
  delay_of(now, air, robot.timing.time_of(robot.last().sent_us()));
  if (air.site == nullptr && !robot.site.empty()) {
    std::shared_ptr<CustomerSite>& site = sites_[robot.site];
    if (site == nullptr) site = std::make_shared<CustomerSite>();
    air.site = site;
  }
  const wire::Radio& radio = robot.profile().radio();
  const bool on_line = air.site != nullptr && air.site->line.bit_s() > 0;
  const bool moved = std::exchange(air.on_line, on_line) != on_line;
  const std::string& name = on_line ? robot.site : radio.cell();
  if (air.cell != nullptr && (!robot.attached() || air.cell->name != name || moved)) {
    forget_asked(now, robot);
    air.cell.reset();
  }
  if (!robot.attached()) return;
  air.line = &line_;
  if (air.cell == nullptr) {
    std::shared_ptr<RadioCell>& cell = cells_[{robot.site, on_line, name}];
    if (cell == nullptr) {
      const double of_radio = !name.empty() && radio.kbit_s() > 0 ? kUsualCapacity : INFINITY;
      cell =
          std::make_shared<RadioCell>(RadioCell{name,
                                                {robot.site.empty() ? 0 : stable_hash(robot.site),
                                                 static_cast<std::uint32_t>(stable_hash(name))},
                                                Resource(on_line ? kUsualLineCapacity : of_radio)});
    }
    air.cell = cell;
    air.rationed = cell->air.full();
  }
  forecast_frame(robot);
}

void Airtime::on_frame(Instant now, RobotLink& robot, bool in_a_rush) {
  OnAir& air = robot.air;
  // Its air has been spent.
  if (air.asked && robot.turn) {
    const double sooner_s = air.asked->wanted_s - air.asked->from_s;
    const double half_s = robot.timing.frame_period_s() / 2;
    if (std::abs(sooner_s) > half_s || air.rationed)
      take_as_ripe(robot, sooner_s > half_s ? sooner_s : 0);
  }
  forget_asked(now, robot);
  const double delay_s = delay_of(now, air, robot.held.sent_s);
  const double took_s = to_seconds(robot.channel.last_took());
  const std::size_t bytes = robot.held.observation.size();
  if (air.site != nullptr && !in_a_rush && bytes >= kTellingPackets * wire::kMaxDatagramBytes) {
    air.site->line.add({seconds_at(now) - took_s, seconds_at(now),
                        kLineOverhead * 8 * static_cast<double>(bytes - wire::kMaxDatagramBytes),
                        radio_bit_s(robot)});
    if (air.on_line) forecast_frame(robot);
  }
  Resource& cell = air.cell->air;
  cell.on_carried(air.frame_s);
  // A rush shows no lasting queue. But a frame that is quick even then shows that a cut is
  // outdated.
  if (in_a_rush && (!air.rationed || delay_s > air.frame_s + kLeastBearableS)) return;
  cell.on_timed(air.frame_s, delay_s);
  if (!air.on_line && robot.profile().radio().kbit_s() == 0)
    return cell.on_delay(delay_s, kUnnamedBearableS);
  const double stride_s = robot.servable() ? 1 / sparest_calls(robot) : INFINITY;
  cell.on_delay(delay_s - (air.on_line ? 1 : kRealAir) * air.frame_s,
                std::max(kBearableFrames * air.frame_s,
                         std::clamp(kBearableShare * stride_s, kLeastBearableS, kMostBearableS)));
}

void Airtime::on_picture(Instant now, RobotLink& robot, std::size_t bytes, bool is_shown) {
  robot.air.pictures_bytes_s += static_cast<double>(bytes) / kPicturesFadeS;
  if (is_shown)
    robot.air.line->on_sent(now, picture_mbit(*robot.air.line, static_cast<double>(bytes)));
}

void Airtime::on_offer(const ServerLink& server) {
  if (!server.beyond_line()) return;
  // On a line that is far faster than its load, and loses nothing, a delay is more likely a detour.
  const bool is_ample = timed_mbit_s_ > kAmpleLine * std::max(line_.load(), line_.booked()) &&
                        timed_mbit_s_ < INFINITY &&
                        server.channel.outbound_loss() < kLossOfAFullLine;
  const double bearable_s = is_ample
                                ? kDetourS
                                : std::clamp(kBearableFrames * far_frame_mbit_ / line_.capacity(),
                                             kLineBearableS, kMostLineBearableS);
  line_.set_telling_load(kTellingCallsEachS * far_frame_mbit_);
  line_.on_delay(to_seconds(server.round_trip() - server.least_round_trip()), bearable_s);
}

bool Airtime::must_wait(Instant now, const RobotLink& robot, const ServerLink& server) {
  return server.beyond_line() && robot.air.line != nullptr && robot.air.line->backed_up(now);
}

void Airtime::on_request(Instant now, const RobotLink& robot, const ServerLink& server) {
  if (server.beyond_line() && robot.attached() && robot.air.line_is_paced)
    robot.air.line->on_sent(now, mbit_of(robot, server.channel.outbound_loss()));
}

void Airtime::on_answer(const RobotLink& robot, const Job& job) {
  far_share_.add(job.beyond_line ? 1 : 0, kCallsInFarShare);
  if (!job.beyond_line) return;
  line_.on_carried(far_frame_mbit_ = mbit_of(robot));
  const double packets = std::ceil(far_frame_mbit_ / (8e-6 * wire::kMaxDatagramBytes));
  if (!job.spread || packets < kTellingPackets) return;
  const double mbit_s =
      far_frame_mbit_ * (1 - 1 / packets) / to_seconds(std::max(*job.spread, 1us));
  line_rates_.push_back(*job.spread < kTellingSpread ? std::max(mbit_s, 2 * kFastestTimedLine)
                                                     : mbit_s);
  line_.on_timed(far_frame_mbit_, far_frame_mbit_ / line_rates_.back());
  line_timed_ = job.sent;
}

// A thin line's queue may hold only a frame or two, and then overflows before any delay shows.
void Airtime::forecast_line(Instant now) {
  // Jitter bunches some requests' packets up, and a stall draws some out.
  std::vector<double> rates(line_rates_.begin(), line_rates_.end());
  std::ranges::sort(rates);
  const bool is_timed = rates.size() >= kFewestLineRates && line_timed_ > now - kLineRateLasts;
  timed_mbit_s_ = is_timed ? rates[rates.size() / 2] : INFINITY;
  const double fastest = kFastestTimedLine * (line_.has_forecast() ? kLineRateMoved : 1);
  const double forecast = timed_mbit_s_ < fastest && timed_mbit_s_ > line_.load()
                              ? kBookedOfTimedLine * timed_mbit_s_
                              : INFINITY;
  if (std::max(forecast, line_.forecast()) > kLineRateMoved * std::min(forecast, line_.forecast()))
    line_ = Resource(forecast);
}

void Airtime::sweep(Instant now, Fleet& fleet, const Shares& shares) {
  std::erase_if(cells_, [](const auto& cell) { return cell.second.use_count() == 1; });
  std::erase_if(sites_, [](const auto& site) { return site.second.use_count() == 1; });
  forecast_line(now);
  line_.correct(now);
  for (const auto& [name, cell] : cells_) {
    cell->air.set_alone(std::exchange(cell->robots_wanting, 0) == 1 &&
                        cell->wanted_elsewhere.empty());
    cell->air.correct(now);
    if (cell->air.jammed()) cell->jammed = now;
    cell->least_beat =
        from_seconds(std::exchange(cell->beat_s, 0) / (kHeartbeatsAir * cell->air.share()));
    cell->every_frame = cell->standing = cell->robots = 0;
  }
  const double kept =
      std::exp(-to_seconds(now - std::min(now, std::exchange(swept_, now))) / kPicturesFadeS);
  pictures_mbit_s_ = 0;
  std::unordered_map<const RadioCell*, std::vector<Want>> wants;
  for (RobotLink& robot : fleet.robots()) {
    if (!robot.attached()) continue;
    OnAir& air = robot.air;
    RadioCell& cell = *air.cell;
    air.pictures_bytes_s = air.pictures_bytes_s < 1 ? 0 : kept * air.pictures_bytes_s;
    cell.standing += air.frame_s * air.pictures_bytes_s / robot.frame_bytes();
    pictures_mbit_s_ += picture_mbit(line_, air.pictures_bytes_s);
    cell.standing += air.heartbeat_s * robot.heartbeats_each_s();
    cell.every_frame += air.frame_s / robot.timing.frame_period_s();
    cell.beat_s += air.heartbeat_s;
    air.least_beat = cell.least_beat;
    ++cell.robots;
    if (robot.wanting(now)) ++cell.robots_wanting;
    if (robot.servable()) call_s_ = robot.prospect.call_s;
    excuse_jam(robot);
    air.lift_ration();
    air.rationed = false;
    air.line_is_full = line_lack_.full.on();
    // A fast line's limit is more likely that of a bad spell, and pacing would draw that out.
    air.line_is_paced =
        air.line_is_full || line_.has_forecast() || (line_.limits() && timed_mbit_s_ == INFINITY);
    air.line_rows =
        static_cast<int>(std::clamp(kLongestBurstS * line_.capacity() / mbit_of(robot), 1.0, 1e3));
    air.line_mbit = far_share_.get() * mbit_of(robot);
    if ((cell.air.limits() || line_.limits()) && robot.wanting(now) && robot.servable()) {
      wants[&cell].push_back({&robot, air.frame_s,
                              sparest_calls(robot) * shares.duty_by_slots(robot),
                              weight_on_air(robot)});
    }
  }
  std::vector<Want> of_line;
  has_room_for_every_frame_ = true;
  for (const auto& [name, cell] : cells_) {
    has_room_for_every_frame_ &= cell->every_frame <= cell->air.room();
    cell->wanted = ration(wants[cell.get()], cell->air.room());
    cell->lack.update(cell->wanted, cell->air.room());
    for (const auto& [robot, cost, calls_each_s, weight] : wants[cell.get()]) {
      robot->air.rationed = cell->wanted > cell->air.room();
      of_line.push_back(
          {robot, robot->air.line_mbit, std::min(calls_each_s, robot->air.calls_each_s)});
    }
  }
  line_lack_.update(ration(of_line, line_.room()), line_.room());
}

void Airtime::describe(Instant now, wire::Census& census) const {
  std::vector<const RadioCell*> wanted;
  std::size_t bytes = kBytesForACell;
  for (const auto& [name, cell] : cells_) {
    if (!cell->name.empty() && cell->wanted > 0) wanted.push_back(cell.get());
    if (cell->hash.first != 0) bytes = kBytesForACell + kBytesForASite;
  }
  const std::size_t most = std::min(
      wanted.size(), (kCensusBytes - std::min(kCensusBytes, census.ByteSizeLong())) / bytes);
  const auto round = static_cast<std::size_t>(now.time_since_epoch() / kNextCellsAfter);
  for (std::size_t i = 0; i < most; ++i) {
    const RadioCell& cell = *wanted[(round * most + i) % wanted.size()];
    wire::Census::Air& air = *census.add_air();
    air.set_site(cell.hash.first);
    air.set_cell(cell.hash.second);
    air.set_wanted(static_cast<float>(cell.wanted + cell.standing));
  }
}

void Airtime::share_with(Instant now,
                         const std::map<std::string_view, const wire::Census*>& others) {
  std::map<decltype(RadioCell::hash), RadioCell*> by_hash;
  for (const auto& [name, cell] : cells_) by_hash[cell->hash] = cell.get();
  for (const auto& [relay, census] : others) {
    for (const wire::Census::Air& air : census->air()) {
      const auto cell = by_hash.find({air.site(), air.cell()});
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
    const double own = cell->wanted + cell->standing;
    double all = own;
    for (const auto& [relay, want] : cell->wanted_elsewhere) all += want.second;
    cell->air.set_share(all > own ? std::max(kLeastShare, own / all) : 1);
  }
}

void Airtime::describe(const RobotLink& robot, RobotView& view) const {
  const OnAir& air = robot.air;
  const RadioCell& cell = *air.cell;
  if (cell.lack.full.on()) {
    view.full_cell = cell.name;
    view.air_lacking = cell.lack.share.get();
  }
  if (!air.on_line || air.site->line.bit_s() == 0 || cell.robots_wanting == 0) return;
  // A frame's time on the line and its robot's stride must both come out of this.
  const RobotTiming& timing = robot.timing;
  const double left_s = timing.expiry_s() - robot.profile().camera_us() / 1e6 - call_s_ -
                        (robot.profile().sync_us() + robot.profile().round_trip_us()) / 1e6 -
                        timing.frame_period_s() / 2;
  const auto fitting_s = [&](int robots) {
    return left_s / (1 + std::max(kLeastStride, robots / kUsualLineCapacity));
  };
  if (left_s <= 0 || (air.frame_s < fitting_s(cell.robots_wanting) && !view.full_cell)) return;
  const double fits = std::min(fitting_s(cell.robots) / air.frame_s, 1 - view.air_lacking);
  view.thin_line = {.mbit_s = air.site->line.bit_s() / 1e6,
                    .frame_bytes = robot.frame_bytes(),
                    .fitting_bytes = fits * robot.frame_bytes(),
                    .carries_none = 2 * air.frame_s > left_s};
}

std::optional<double> Airtime::line_mbit_s() const {
  return line_lack_.full.on() && line_.limits() ? std::optional(line_.capacity()) : std::nullopt;
}

void Airtime::reset() {
  line_.reset(pictures_mbit_s_);
  for (const auto& [name, site] : sites_) site->slots.reset(0);
  for (const auto& [name, cell] : cells_) cell->air.reset(cell->standing);
}

bool Airtime::has_room_for_retries(const RobotLink& robot) {
  if (robot.air.cell == nullptr) return true;
  const Resource& air = robot.air.cell->air;
  return !air.jammed() && air.left() >= kLeftForRetries * air.room();
}

bool Airtime::admits(const RobotLink& robot) {
  return std::ranges::all_of(crossings_of(robot), [&](const Crossing& crossing) {
    return crossing.resource->admits(crossing.cost * sparest_calls(robot));
  });
}

bool Airtime::keeps(const RobotLink& robot) {
  return std::ranges::all_of(crossings_of(robot), [&](const Crossing& crossing) {
    return crossing.resource->keeps(crossing.cost * sparest_calls(robot));
  });
}

void Airtime::book(const RobotLink& robot) { book_calls(robot, sparest_calls(robot)); }

// All robots of a cell take one step before any takes two.
void Airtime::allow_strides(std::span<RobotLink* const> robots) {
  std::vector<RobotLink*> rising;
  for (RobotLink* robot : robots) {
    const bool limited =
        robot->air.cell->air.limits() || robot->air.line->limits() || robot->air.over_plan;
    // A second radio is often metered or narrow, and its late frames go again by the first.
    const bool is_spare = robot->air.cell->name.starts_with(wire::kSpareRadio);
    robot->turn->air_yield = limited || is_spare ? INFINITY : 0;
    if (limited && !is_spare) rising.push_back(robot);
  }
  std::vector<std::pair<const RobotLink*, double>> held;
  for (std::size_t step = 1; !rising.empty(); ++step) {
    std::erase_if(rising, [&](RobotLink* robot) {
      const auto& strides = robot->prospect.options.front().strides;
      if (step >= strides.size()) return true;
      const Stride& last = strides[step - 1];
      const double more = 1 / strides[step].period_s - 1 / last.period_s;
      // What its further calls add, as a share of what each of the others does.
      const double worth = (strides[step].speed - last.speed) / (more * last.speed * last.period_s);
      const double kept = std::clamp(kKeptFromDenserStrides - kWorthOpens * worth, kLeastKept, 1.0);
      const auto lacks = [&](const Crossing& crossing) {
        const Resource& resource = *crossing.resource;
        const double share = resource.has_forecast() ? std::min(kept, kMostKeptOfKnownRate) : kept;
        return resource.full() || resource.left() < more * crossing.cost + share * resource.room();
      };
      if (std::ranges::any_of(crossings_of(*robot), lacks)) return true;
      book_calls(*robot, more);
      held.emplace_back(robot, more);
      robot->turn->air_yield = strides[step].yield;
      return false;
    });
  }
  for (const auto& [robot, more] : held) book_calls(*robot, -more);
}

void Airtime::book_strides(std::span<RobotLink* const> robots) {
  for (RobotLink* robot : robots) book_calls(*robot, 1 / stride_s(*robot) - sparest_calls(*robot));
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
    if (from_s > asked->wanted_s - period_s / 2 &&
        from_s < std::max(asked->wanted_s, asked->from_s) + period_s / 2 &&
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
  // A cell that has proved to carry more than was forecast takes less for each frame.
  const double stretch = std::min(kBookedOfUnnamed / cell.air.capacity(),
                                  robot.profile().radio().kbit_s() > 0 ? kRealAir : HUGE_VAL);
  const Calendar::Entry first{robot.channel.link(),
                              *from_s + std::max(0.0, missed) * period_s + to_queue_s,
                              stretch * air.frame_s};
  const bool spares_jolts = robot.turn && robot.turn->home != LinkId{} && robot.prospect.smooth &&
                            cell.wanted < kRoomForSooner * cell.air.room();
  const bool may_be_sooner =
      spares_jolts && missed < 0 && *from_s - period_s > robot.next_frame_s();
  const double at_s = cell.calendar.place(now_s, first, period_s,
                                          later_costs(robot) + (spares_jolts ? kJoltCosts : 0),
                                          may_be_sooner ? kSoonerCosts : INFINITY);
  air.asked = {*std::exchange(from_s, at_s - to_queue_s), at_s - to_queue_s};
}

}  // namespace leash::relay
