// A peer's robot is Leash's own. It makes an HTTP request of each frame that the timetable picks.
#include "asked_turns.h"
#include "http_client.h"
#include "ideal_tcp.h"
#include "inner_relay.h"
#include "peer.h"
#include "timetable.h"
#include "wire/stamp.h"

namespace leash::peers {
namespace {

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

  InnerRelay& relay() { return relay_; }

 private:
  [[nodiscard]] Instant now() const { return station_.clock.now(); }
  [[nodiscard]] lab::NodeIndex proxy() const { return scenario_.relays.nodes.first; }
  [[nodiscard]] const std::string& proxy_name() const { return scenario_.nodes[proxy()].name; }

  void on_frame(wire::Frame& frame) {
    const Instant captured = wire::to_instant(frame.captured_us());
    if (peer_.turn_s > 0) {
      if (const auto send = turns_.sends(captured)) ask(frame, *send == AskedTurns::Send::kFirst);
    } else if (timetable_.sends(captured, frame.id().instruction())) {
      ask(frame, false);
    }
  }

  std::uint16_t choose_port() {
    if (peer_.route == "haproxy") return peer_.ports.at(proxy());
    if (peer_.route == "rotate") ++next_server_;
    const lab::NodeIndex first = scenario_.relays.nodes.end;
    return peer_.ports.at(first + next_server_ % (scenario_.nodes.size() - first));
  }

  void ask(wire::Frame& frame, bool begins_turn) {
    const wire::Request request = relay_.request_of(frame);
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
    const auto plan = reply ? relay_.steer(*reply, station_.site.clock.now()) : std::nullopt;
    if (!plan) return timetable_.on_error();
    records_.write(station_.name(), *plan);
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
  InnerRelay relay_{station_.name(), proxy_name(),
                    [this] { station_.loop.post([this] { relay_.exchange(now()); }); },
                    [this](wire::Frame& frame) { on_frame(frame); }};
};

}  // namespace

Result<> run_robot(const Peer& peer, lab::Station& station) {
  return lab::open_records(station).and_then([&](records::Writer records) {
    Client client(peer, station, records);
    return lab::run_robot_over(station, client.relay(),
                               [&](wire::Node& robot) { client.relay().drive(robot); });
  });
}

}  // namespace leash::peers
