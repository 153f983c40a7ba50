// Carries packets to the ports of one shard, and from them to any other. It also runs that shard's
// part of the radios and lines.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <string>
#include <variant>
#include <vector>

#include "lab/media/media.h"
#include "lab/scenario/scenario.h"
#include "lab/sim/agenda.h"

namespace leash::sim {

using lab::NodeIndex;

// No packet reaches another node sooner, so for this long each shard can run by itself.
inline constexpr Duration kLeastDelay = 100us;

// Of DTLS, UDP and IP.
inline constexpr std::size_t kHeaderBytes = 37 + 8 + 20;

// A run of datagrams from one burst, a flight of a handshake, or a node's note to itself.
struct Packet {
  enum class Kind : std::uint8_t { kData, kFlight, kRedial, kWake };

  Kind kind = Kind::kData;
  std::uint8_t flight = 0;
  NodeIndex from = 0;
  NodeIndex to = 0;
  std::uint32_t attempt = 0;
  LinkId link{};      // The receiver's. In a handshake, always the dialler's.
  LinkId accepted{};  // The relay's, in the last flight.
  std::uint64_t sequence = 0;
  std::string bytes;
  std::uint8_t interface = 0;  // Of the robot at either end.
  bool between_hubs = false;   // In a handshake under the estate's keyring.
};

class Port;

// What all shards share. Node N belongs to shard N modulo their count.
class Mailboxes {
 public:
  Mailboxes(std::size_t nodes, std::size_t shards)
      : ports_(nodes), joined_(nodes), boxes_(shards * shards), shards_(shards) {}

  // Starts a round, in which shards collect what was posted in the last. None may be running.
  void turn() { round_ ^= 1; }

 private:
  friend class Fabric;

  struct Arrival {
    Duration at;
    Packet packet;
  };
  using Letter = std::variant<Arrival, lab::Burst, lab::Drive, lab::Joined>;
  // From one shard to another. One half is filled while the other is emptied.
  struct Box {
    struct alignas(64) Half : std::vector<Letter> {};
    std::array<Half, 2> halves;
  };

  std::vector<Port*> ports_;
  std::vector<lab::Joined> joined_;
  std::vector<Box> boxes_;
  std::size_t shards_;
  std::size_t round_ = 0;
};

class Fabric {
 public:
  Fabric(const lab::Scenario& scenario, Mailboxes& mailboxes, std::size_t shard, Agenda& agenda);

  void attach(NodeIndex node, Port& port) { mailboxes_.ports_[node] = &port; }
  // Straight to its port.
  void post(Duration delay, Packet packet);
  // After `delay`, it crosses any radio and lines between its two nodes.
  void send(Duration delay, Packet packet, bool marked = false);
  void tell(lab::Drive drive) { mail(drive.radio, drive); }
  // Takes in what other shards posted in the last round, in an order that no thread's timing sways.
  void collect();
  [[nodiscard]] const lab::Joined& joined(NodeIndex robot) const {
    return mailboxes_.joined_[robot];
  }
  [[nodiscard]] const lab::Media& media() const { return media_; }

 private:
  struct Delivery final : Event {
    explicit Delivery(Fabric& owner) : fabric(owner) {}

    void happen() override;
    void foresee() const override;

    Fabric& fabric;
    Port* port = nullptr;
    Packet packet;
  };

  void pass_on(lab::Burst burst);
  // To the shard of that node or medium.
  template <typename Contents>
  void mail(std::size_t addressee, Contents contents) {
    const std::size_t to = addressee % mailboxes_.shards_;
    if (to == shard_) return open(std::move(contents));
    Mailboxes::Box& box = mailboxes_.boxes_[to * mailboxes_.shards_ + shard_];
    box.halves[mailboxes_.round_].emplace_back(std::move(contents));
  }
  void open(Mailboxes::Arrival&& arrival);
  void open(lab::Burst&& burst);
  void open(lab::Drive drive);
  void open(lab::Joined joined) { mailboxes_.joined_[joined.robot] = joined; }

  const lab::Scenario& scenario_;
  Mailboxes& mailboxes_;
  std::size_t shard_;
  Agenda& agenda_;
  std::deque<Delivery> deliveries_;
  std::vector<Delivery*> spare_;
  lab::Media media_;
  Alarm media_due_;
  Alarm drivers_due_;
};

}  // namespace leash::sim
