// A peer's robot is Leash's own. What it takes for a relay lives in its process, and makes an HTTP
// request of each frame that the timetable picks.
#include "asked_turns.h"
#include "http_client.h"
#include "ideal_tcp.h"
#include "peer.h"
#include "relay/plans/translate.h"
#include "timetable.h"
#include "wire/stamp.h"
#include "wire/transport/channel.h"

namespace leash::peers {
namespace {

// One direction of the link inside the process. Of the links that are dialled, one is up at a time.
class Pipe : public wire::Network {
 public:
  explicit Pipe(std::function<void(std::string_view)> take, std::function<void()> on_up = {})
      : take_(std::move(take)), on_up_(std::move(on_up)) {}

  [[nodiscard]] LinkId link() const { return link_; }

  LinkId dial(const std::string& /*address*/) override {
    const LinkId dialled{++dials_};
    if (link_ == LinkId{}) {
      link_ = dialled;
      on_up_();
    }
    return dialled;
  }
  void close(LinkId link) override {
    if (link == link_) link_ = {};
  }
  void send(LinkId /*link*/, std::string_view bytes) override {
    for (std::size_t start = 0; start < bytes.size(); start += wire::kMaxDatagramBytes) {
      take_(bytes.substr(start, wire::kMaxDatagramBytes));
    }
  }

 private:
  std::function<void(std::string_view)> take_;
  std::function<void()> on_up_;
  std::underlying_type_t<LinkId> dials_ = 0;
  LinkId link_{};
};

class Client {
 public:
  Client(const Peer& peer, lab::Station& station, records::Writer& records)
      : peer_(peer),
        station_(station),
        scenario_(station.scenario),
        records_(records),
        timetable_(peer, scenario_, station.node),
        turns_(peer, station.seed),
        http_(station.loop, peer.host, !peer.pem.empty()),
        radio_(station),
        next_server_(peer.route == "rotate" ? stable_hash("server", station.seed) : station.node) {}

  wire::Network& network() { return from_robot_; }

  void drive(wire::Node& robot) { robot_ = &robot; }

 private:
  [[nodiscard]] Instant now() const { return station_.clock.now(); }
  [[nodiscard]] lab::NodeIndex proxy() const { return scenario_.relays.nodes.first; }
  [[nodiscard]] const std::string& relay() const { return scenario_.nodes[proxy()].name; }

  void bring_link_up() {
    channel_ = wire::Channel(to_robot_, from_robot_.link());
    station_.loop.post([this] {
      robot_->on_link_up(now(), from_robot_.link(), {relay(), wire::Role::kRelay});
    });
  }

  void on_datagram(std::string_view datagram) {
    wire::Envelope message;
    if (channel_.receive(now(), datagram, message) != wire::Channel::Received::kMessage) return;
    if (message.has_heartbeat()) echo(message.heartbeat());
    if (message.has_frame()) newest_frame_ = message.frame().id().number();
    if (!message.has_frame() || message.frame().id().instruction() == 0) return;
    wire::Frame& frame = *message.mutable_frame();
    const Instant captured = wire::to_instant(frame.captured_us());
    if (peer_.turn_s > 0) {
      if (const auto send = turns_.sends(captured)) ask(frame, *send == AskedTurns::Send::kFirst);
    } else if (timetable_.sends(captured, frame.id().instruction())) {
      ask(frame, false);
    }
  }

  void echo(const wire::Heartbeat& heartbeat) {
    if (heartbeat.has_profile()) profile_ = heartbeat.profile();
    epoch_ = heartbeat.epoch();
    wire::Envelope message;
    wire::Echo& echo = *message.mutable_echo();
    echo.set_heartbeat_sent_us(heartbeat.sent_us());
    echo.set_sequence(++echoes_);
    echo.set_welcome(wire::OPEN);
    echo.set_epoch(epoch_);
    echo.set_frame(newest_frame_);
    echo.set_send_from_us(wire::to_wire(Instant::min()));
    channel_.send(message);
  }

  std::uint16_t choose_port() {
    if (peer_.route == "haproxy") return peer_.ports.at(proxy());
    if (peer_.route == "rotate") ++next_server_;
    const lab::NodeIndex first = scenario_.relays.nodes.end;
    return peer_.ports.at(first + next_server_ % (scenario_.nodes.size() - first));
  }

  void ask(wire::Frame& frame, bool begins_turn) {
    wire::Request request;
    request.set_robot(station_.name());
    *request.mutable_frame() = frame.id();
    request.mutable_observation()->swap(*frame.mutable_observation());
    radio_.carry(request.observation().size(), [=, this, body = request.SerializeAsString()] {
      http_.post(choose_port(), begins_turn ? "/begin" : "/infer", body,
                 [=, this](const std::optional<std::string>& reply) {
                   radio_.carry(0, [=, this] {
                     begins_turn && !reply ? turns_.on_refused(now()) : on_reply(reply);
                   });
                 });
    });
  }

  void on_reply(const std::optional<std::string>& reply) {
    wire::Answer answer;
    wire::Envelope message;
    wire::Plan& plan = *message.mutable_plan();
    if (!reply || !answer.ParseFromString(*reply) || !answer.has_output() ||
        !relay::translate(answer.output(), profile_, plan)) {
      return timetable_.on_error();
    }
    plan.set_robot(station_.name());
    *plan.mutable_frame() = answer.frame();
    plan.set_epoch(epoch_);
    plan.set_checksum(answer.checksum());
    plan.set_server(answer.server());
    *plan.mutable_model_version() = answer.output().version();
    records_.write(station_.name(),
                   records::Plan{station_.site.clock.now(), relay(), BootId{plan.frame().boot()},
                                 Epoch{epoch_}, FrameNumber{plan.frame().number()}});
    channel_.send(message);
  }

  const Peer& peer_;
  lab::Station& station_;
  const lab::Scenario& scenario_;
  records::Writer& records_;
  Timetable timetable_;
  AskedTurns turns_;
  HttpClient http_;
  IdealTcp radio_;
  std::uint64_t next_server_;
  wire::Node* robot_ = nullptr;
  Pipe from_robot_{[this](std::string_view datagram) { on_datagram(datagram); },
                   [this] { bring_link_up(); }};
  Pipe to_robot_{[this](std::string_view datagram) {
    station_.loop.post([this, bytes = std::string(datagram)] {
      robot_->on_datagram(now(), from_robot_.link(), bytes);
    });
  }};
  wire::Channel channel_{to_robot_, LinkId{}};
  wire::Profile profile_;
  std::uint32_t epoch_ = 0;
  std::uint64_t echoes_ = 0;
  std::uint64_t newest_frame_ = 0;
};

}  // namespace

Result<> run_robot(const Peer& peer, lab::Station& station) {
  return lab::open_records(station).and_then([&](records::Writer records) {
    Client client(peer, station, records);
    return lab::run_robot_over(station, client.network(),
                               [&](wire::Node& robot) { client.drive(robot); });
  });
}

}  // namespace leash::peers
