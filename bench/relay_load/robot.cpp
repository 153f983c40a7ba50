#include "robot/robot.h"

#include "base/random.h"
#include "guard/guard.h"
#include "io/net/secure_network.h"
#include "nodes.h"
#include "wire/stamp.h"
#include "wire/transport/datagram.h"

namespace leash::bench {
namespace {

constexpr Duration kFramePeriod = 66'667us;
constexpr Duration kTripTime = 30s;

// Each customer has an address of its own.
std::string address_of(const io::NodeKey& key, std::size_t index) {
  const std::size_t site = key.claim.identity.site.empty() ? 0 : index / kRobotsOfACustomer;
  return fmt::format("127.0.{}.{}:0", site / 250, 1 + site % 250);
}

class LoadRobot final : public wire::Node, private robot::PilotPorts {
 public:
  LoadRobot(Stage& stage, const io::NodeKey& key, std::size_t index)
      : stage_(stage),
        random_(index),
        now_(stage.loop.clock().now()),
        next_frame_(now_ - now_.time_since_epoch() % kFramePeriod + kFramePeriod +
                    (stage.in_step ? 0us : Duration(random_() % kFramePeriod.count()))),
        next_trip_(now_),
        settings_{key.claim.identity.name,
                  BootId{index + 1},
                  {.expire_after = stage.expire_after},
                  {now_}},
        socket_(stage.loop, stage.joins_bursts, address_of(key, index)),
        network_(stage.loop, socket_, key, {}),
        guard_(settings_.limits, settings_.grid),
        robot_(now_, settings_, stage.relays, *this, network_, index) {
    if (stage.lines.limit()) socket_.lines = &stage.lines;
    network_.drive(*this);
  }

  void on_link_up(Instant now, LinkId link, const wire::Identity& peer) override {
    at(now, [&] { robot_.on_link_up(now, link, peer); });
  }
  void on_link_down(Instant now, LinkId link) override {
    at(now, [&] { robot_.on_link_down(now, link); });
  }
  void on_datagram(Instant now, LinkId link, std::string_view datagram) override {
    measure(datagram);
    at(now, [&] { robot_.on_datagram(now, link, datagram); });
  }
  void on_timer(Instant now) override {
    at(now, [&] {
      if (now >= next_trip_) {
        next_trip_ = now + from_seconds(to_seconds(kTripTime) * random_.uniform(0.5, 1.5));
        robot_.pilot().set_instruction(now, "go to 12.5 -7.25");
      }
      if (now >= next_frame_) take_frame(now);
      if (now >= robot_.next_timer()) robot_.on_timer(now);
    });
  }
  [[nodiscard]] Instant next_timer() const override {
    return std::min(next_frame_, robot_.next_timer());
  }

 private:
  // Ticks are caught up on when something else happens, so that one thread holds many robots.
  void at(Instant now, const auto& event) {
    while (guard_.next_tick_at() <= now) tick(std::max(now_, guard_.next_tick_at()));
    now_ = now;
    event();
    sync(now);
    const std::uint64_t bytes = network_.stats().bytes_in + network_.stats().bytes_out;
    stage_.tally.radio_bytes += bytes - std::exchange(bytes_, bytes);
  }

  void tick(Instant now) {
    const guard::Report report = guard_.tick(now, {speed_ == Velocity{}, false});
    ++stage_.tally.ticks;
    if (report.command) {
      speed_ = report.command->velocity;
      stage_.tally.fresh_ticks += report.command->source == guard::Source::kPlan ? 1 : 0;
      guard_.sent(now);
    }
    robot_.pilot().on_report(now, report);
    sync(now);
  }

  void sync(Instant now) {
    while (std::exchange(syncing_, false)) robot_.pilot().on_log_done(now, true);
  }

  void take_frame(Instant now) {
    const Instant captured = now - (now - next_frame_) % kFramePeriod;
    next_frame_ = captured + kFramePeriod;
    const FrameNumber number{++frames_};
    const std::array<float, 5> state{
        static_cast<float>(static_cast<std::uint64_t>(settings_.boot))};
    socket_.leaving = &stage_.trips.of(settings_.boot, number);
    if (robot_.on_frame(now, {number, captured, stage_.image, state}).value()) {
      ++stage_.tally.frames_sent;
    }
    socket_.leaving = nullptr;
  }

  void measure(std::string_view datagram) {
    wire::Envelope message;
    datagram.remove_prefix(wire::kWholeHeaderBytes);
    if (!message.ParseFromArray(datagram.data(), static_cast<int>(datagram.size()))) return;
    if (message.has_plan()) {
      const Trip& trip =
          stage_.trips.of(settings_.boot, FrameNumber{message.plan().frame().number()});
      const Duration back = socket_.last_arrival() - trip.left.load();
      stage_.tally.answer_times.push_back(back);
      stage_.tally.plan_times.push_back(trip.outbound.load() + back);
    } else if (message.has_echo() && message.echo().heartbeat_sent_us() > echoed_us_) {
      if (echoed_us_ == 0) stage_.tally.link_times.push_back(stage_.loop.clock().now() - started_);
      echoed_us_ = message.echo().heartbeat_sent_us();
      const io::Clock& clock = stage_.loop.clock();
      const WallTime sent = clock.wall() - (clock.now() - wire::to_instant(echoed_us_));
      stage_.tally.echo_times.push_back(socket_.last_arrival() - sent);
    }
  }

  bool order(const guard::Order& order) override {
    guard_.take(order);
    return true;
  }
  void append(log::Batch /*batch*/) override { syncing_ = true; }
  WallTime wall_clock() override { return stage_.loop.clock().wall(); }

  Stage& stage_;
  Random random_;
  Instant now_;
  Instant started_ = now_;
  Instant next_frame_;
  Instant next_trip_;
  robot::PilotSettings settings_;
  MeteredSocket socket_;
  io::SecureNetwork network_;
  guard::Guard guard_;
  robot::Robot robot_;
  Velocity speed_;
  bool syncing_ = false;
  std::uint64_t frames_ = 0;
  std::uint64_t bytes_ = 0;
  std::int64_t echoed_us_ = 0;
};

}  // namespace

std::unique_ptr<wire::Node> make_robot(Stage& stage, const io::NodeKey& key, std::size_t index) {
  return std::make_unique<LoadRobot>(stage, key, index);
}

}  // namespace leash::bench
