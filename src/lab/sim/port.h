// One node's socket: what UDP and DTLS do to datagrams, without the cryptography. A node's address
// is its name.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/random.h"
#include "io/net/queued_packets.h"
#include "lab/scenario/scenario.h"
#include "lab/sim/agenda.h"
#include "lab/sim/fabric.h"
#include "lab/sim/processor.h"
#include "wire/network.h"
#include "wire/routes/bundles.h"
#include "wire/routes/resequencer.h"

namespace leash::sim {

// The process behind a Port.
class PortOwner {
 public:
  virtual ~PortOwner() = default;

  // The two bracket each visit to the process's logic.
  virtual wire::Node& enter() = 0;
  virtual void leave() = 0;
};

class Port final : public wire::Network, private wire::Sessions {
 public:
  Port(const lab::Scenario& scenario, NodeIndex node, Agenda& agenda, Fabric& fabric);
  Port(const Port&) = delete;
  Port& operator=(const Port&) = delete;

  void open(PortOwner& owner) { owner_ = &owner; }
  // Every link is forgotten, and what arrives is lost.
  void shut();
  // What arrives waits in the socket's buffer, as far as it fits, until release().
  void hold() { holding_ = true; }
  void release();
  // Call it when the processor's pace has changed.
  void serve_when_free();
  // Ends a link as a new handshake by its peer would.
  void sever(wire::Node& logic, LinkId link);
  void arrive(Packet packet);

  LinkId dial(const std::string& address) override { return bundles_->dial({}, address); }
  LinkId dial_at(const std::string& site, const std::string& address) override {
    return bundles_->dial(site, address);
  }
  void close(LinkId link) override { bundles_->close(link); }
  void send(LinkId link, std::string_view bytes) override { bundles_->send(link, bytes); }
  [[nodiscard]] wire::InterfaceUse interface_use(LinkId link) const override {
    return bundles_->interface_use(link);
  }

  [[nodiscard]] Processor& processor() { return processor_; }
  // The link on which the newest datagram came.
  [[nodiscard]] LinkId last_heard() const { return last_heard_; }
  // With the headers of DTLS, UDP and IP.
  [[nodiscard]] std::int64_t sent_bytes() const { return sent_bytes_; }
  [[nodiscard]] std::int64_t received_bytes() const { return received_bytes_; }
  [[nodiscard]] std::int64_t frame_bytes() const { return frame_bytes_; }

 private:
  // One session.
  struct Link {
    enum class State : std::uint8_t { kClosed, kDialling, kAccepted, kUp };

    State state = State::kClosed;
    std::uint8_t interface = 0;
    NodeIndex peer = 0;
    LinkId far{};  // The peer's id for it.
    bool between_hubs = false;
    std::uint64_t sent = 0;
    std::uint32_t attempts = 0;  // At a handshake.
    std::uint32_t backlog = 0;   // Its datagrams in `backlog_`.
    Duration redial_at{};
    Duration crossed_at{};     // When its last message leaves the wires.
    io::QueuedPackets queued;  // A relay's. Other nodes have one for all of their links.
    wire::Resequencer order;
  };

  struct Waiting {
    Duration since;
    Packet packet;
  };

  [[nodiscard]] std::size_t interfaces() const override { return interfaces_; }
  LinkId dial_session(const std::string& site, const std::string& address,
                      std::size_t interface) override;
  void close_session(LinkId session) override;
  void send_in(LinkId session, std::string_view bytes, wire::Mark mark) override;
  [[nodiscard]] Instant now() const override { return clock_.read(agenda_.now()); }
  void wake_by(Instant time) override;

  LinkId add(const Link& link);
  // Null unless it is open. Valid until the next add().
  Link* find(LinkId link);
  [[nodiscard]] wire::Identity peer_of(const Link& link) const;
  void queue(Packet packet);
  void serve_queues();
  Packet pop_backlog();
  void handle(const Packet& packet);
  void receive(const Packet& packet);
  void answer_dialler(const Packet& packet);
  void continue_dialling(const Packet& packet);
  void send_and_await(LinkId id, int flight);
  void send_flight(Packet packet);
  void on_wake();
  void release_held(wire::Node& logic, LinkId session);
  void deliver(wire::Node& logic, LinkId session, std::uint64_t number, std::string_view datagram);
  bool take_into_use(wire::Node& logic, LinkId session, std::string_view datagram);
  Duration cross_wires(Link& link, Duration leaves_in, std::size_t bytes);

  const lab::Scenario& scenario_;
  NodeIndex node_;
  const Agenda& agenda_;
  Fabric& fabric_;
  lab::SkewedClock clock_;
  PortOwner* owner_ = nullptr;
  std::vector<Link> links_{1};  // Indexed by LinkId.
  std::size_t interfaces_ = 1;
  std::optional<wire::Bundles> bundles_;  // Made anew for each process.
  Instant wakes_at_ = kNever;
  std::set<LinkId> reordered_;  // Sessions whose packets may wait for earlier ones.
  LinkId last_heard_{};
  bool holding_ = false;
  Processor processor_;
  std::size_t waiting_ = 0;  // In both queues.
  Random random_;
  std::int64_t sent_bytes_ = 0;
  std::int64_t received_bytes_ = 0;
  std::int64_t frame_bytes_ = 0;
  io::QueuedPackets queued_;
  std::vector<Packet> held_;
  std::size_t held_bytes_ = 0;
  // While the processor is busy. As in io::Backlog, frames and hellos wait for all the rest.
  std::deque<Packet> urgent_;
  std::size_t urgent_bytes_ = 0;
  Duration behind_since_{};  // When that queue was last empty.
  std::deque<Waiting> backlog_;
  Alarm processor_free_;
  // The link that each dialler has up, and each hub a second.
  std::map<std::pair<NodeIndex, bool>, LinkId> accepted_;
};

}  // namespace leash::sim
