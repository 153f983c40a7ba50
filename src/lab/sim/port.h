// One node's socket: what UDP and DTLS do to datagrams, without the cryptography. A node's address
// is its name.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "base/random.h"
#include "io/net/queued_packets.h"
#include "lab/scenario/scenario.h"
#include "lab/sim/agenda.h"
#include "lab/sim/fabric.h"
#include "lab/sim/processor.h"
#include "wire/network.h"

namespace leash::sim {

// The process behind a Port.
class PortOwner {
 public:
  virtual ~PortOwner() = default;

  // The two bracket each visit to the process's logic.
  virtual wire::Node& enter() = 0;
  virtual void leave() = 0;
};

class Port final : public wire::Network {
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

  LinkId dial(const std::string& address) override;
  void close(LinkId link) override;
  void send(LinkId link, std::string_view bytes) override;

  [[nodiscard]] Processor& processor() { return processor_; }
  // The link on which the newest datagram came.
  [[nodiscard]] LinkId last_heard() const { return last_heard_; }
  // With the headers of DTLS, UDP and IP.
  [[nodiscard]] std::int64_t sent_bytes() const { return sent_bytes_; }
  [[nodiscard]] std::int64_t received_bytes() const { return received_bytes_; }
  [[nodiscard]] std::int64_t frame_bytes() const { return frame_bytes_; }

 private:
  struct Link {
    enum class State : std::uint8_t { kClosed, kDialling, kAccepted, kUp };

    State state = State::kClosed;
    NodeIndex peer = 0;
    LinkId far{};  // The peer's id for it.
    std::uint64_t sent = 0;
    std::uint64_t newest = 0;    // The highest sequence number received.
    std::uint32_t attempts = 0;  // At a handshake.
    std::uint32_t backlog = 0;   // Its datagrams in `backlog_`.
    Duration redial_at{};
    Duration crossed_at{};     // When its last message leaves the wires.
    io::QueuedPackets queued;  // A relay's. Other nodes have one for all of their links.
  };

  struct Waiting {
    Duration since;
    Packet packet;
  };

  LinkId add(const Link& link);
  // Null unless it is open. Valid until the next add().
  Link* find(LinkId link);
  void queue(Packet packet);
  void serve_queues();
  Packet pop_backlog();
  void handle(const Packet& packet);
  void receive(const Packet& packet);
  void answer_dialler(const Packet& packet);
  void continue_dialling(const Packet& packet);
  void send_and_await(LinkId id, int flight);
  void send_flight(Packet packet);
  void bring_up(wire::Node& logic, LinkId id);
  Duration cross_wires(Link& link, Duration leaves_in, std::size_t bytes);
  [[nodiscard]] Instant now() const { return clock_.read(agenda_.now()); }

  const lab::Scenario& scenario_;
  NodeIndex node_;
  const Agenda& agenda_;
  Fabric& fabric_;
  lab::SkewedClock clock_;
  PortOwner* owner_ = nullptr;
  std::vector<Link> links_{1};  // Indexed by LinkId.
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
  std::deque<Waiting> backlog_;
  Alarm processor_free_;
  std::unordered_map<NodeIndex, LinkId> accepted_;  // The link that each dialler has up.
};

}  // namespace leash::sim
