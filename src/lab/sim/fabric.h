// The simulated network: what real sockets and DTLS do to datagrams, without the cryptography.
// A node's address is its name.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "base/random.h"
#include "lab/scenario/scenario.h"
#include "lab/sim/agenda.h"
#include "wire/network.h"

namespace leash::sim {

using lab::NodeIndex;

// The process behind a Port.
class Tenant {
 public:
  virtual ~Tenant() = default;

  // The two bracket each visit to the process's logic.
  virtual wire::Node& enter() = 0;
  virtual void leave() = 0;
};

class Port;

// What all ports share.
class Fabric {
 public:
  Fabric(const lab::Scenario& scenario, Agenda& agenda);
  ~Fabric();

  Port& port(NodeIndex node) { return *ports_[node]; }

 private:
  friend class Port;

  // One end of a link.
  struct End {
    enum class State : std::uint8_t { kClosed, kDialling, kAccepted, kUp };

    State state = State::kClosed;
    NodeIndex owner = 0;
    std::uint32_t life = 0;  // The owner's. Its links die with it.
    NodeIndex peer = 0;
    LinkId far{};
    std::uint64_t sent = 0;
    std::uint64_t newest = 0;    // The highest sequence number received.
    std::uint32_t attempts = 0;  // At a handshake.
    Duration redial_at{};
  };

  // A run of datagrams from one burst, a flight of a handshake, or a dialler's note to itself.
  struct Packet final : Event {
    enum class Kind : std::uint8_t { kData, kFlight, kRedial };

    void happen() override;

    Port* to = nullptr;
    Kind kind = Kind::kData;
    int flight = 0;
    std::uint32_t attempt = 0;
    LinkId link{};      // The receiving end. In a handshake, always the dialler's.
    LinkId accepted{};  // In the last flight.
    std::uint64_t sequence = 0;
    std::string bytes;
  };

  End& end(LinkId link) { return ends_[static_cast<std::size_t>(link)]; }
  LinkId add_end(const End& end);
  Packet& post(Duration delay, NodeIndex to, Packet::Kind kind, LinkId link);
  void recycle(Packet& packet);

  const lab::Scenario& scenario_;
  Agenda& agenda_;
  std::vector<std::unique_ptr<Port>> ports_;
  std::deque<End> ends_;  // Indexed by LinkId.
  std::deque<Packet> packets_;
  std::vector<Packet*> spare_;
};

// One node's socket.
class Port final : public wire::Network {
 public:
  Port(Fabric& fabric, NodeIndex node);

  void open(Tenant& tenant) { tenant_ = &tenant; }
  // Every link is forgotten, and what arrives is lost.
  void shut();
  // What arrives waits in the socket's buffer, as far as it fits, until release().
  void hold() { holding_ = true; }
  void release();
  // Ends a link as a new handshake by its peer would.
  void sever(wire::Node& logic, LinkId link);

  LinkId dial(const std::string& address) override;
  void close(LinkId link) override;
  void send(LinkId link, std::string_view bytes) override;

  // The link on which the newest datagram came.
  [[nodiscard]] LinkId last_heard() const { return last_heard_; }
  // With the headers of DTLS, UDP and IP.
  [[nodiscard]] std::int64_t sent_bytes() const { return sent_bytes_; }
  [[nodiscard]] std::int64_t received_bytes() const { return received_bytes_; }

 private:
  friend class Fabric;
  using End = Fabric::End;
  using Packet = Fabric::Packet;

  End* find(LinkId link);
  void arrive(Packet& packet);
  void receive(const Packet& packet);
  void continue_handshake(const Packet& packet);
  void start_handshake(LinkId link);
  void await_reply(LinkId link, int flight);
  Packet* send_flight(NodeIndex to, int flight, LinkId dialler, std::uint32_t attempt);
  void bring_up(wire::Node& logic, LinkId link);
  [[nodiscard]] Instant now() const { return clock_.read(fabric_.agenda_.now()); }
  Duration draw_delay(const lab::LinkQuality& quality);

  Fabric& fabric_;
  NodeIndex node_;
  lab::SkewedClock clock_;
  Tenant* tenant_ = nullptr;
  LinkId last_heard_{};
  std::uint32_t life_ = 0;
  bool holding_ = false;
  Random random_;
  std::int64_t sent_bytes_ = 0;
  std::int64_t received_bytes_ = 0;
  std::deque<Packet*> held_;
  std::size_t held_bytes_ = 0;
  std::unordered_map<NodeIndex, LinkId> accepted_;  // The link that each dialler has up.
};

}  // namespace leash::sim
