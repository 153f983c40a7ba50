// A real socket behind its node's own link and the scenario's `cut` and `link` faults.
//
// Every link has a relay at one end. The other end shapes both directions, so a relay needs no
// table of addresses and does the same work as when deployed. Between relays, the sender shapes.
// So it does where a radio or a line comes next, and it then hands the burst to their carrier.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/random.h"
#include "io/net/socket.h"
#include "lab/run/hardware/carriers.h"
#include "lab/scenario/scenario.h"

namespace leash::lab {

// UDP payload, as the node's own code sees it.
struct Traffic {
  std::int64_t sent_bytes = 0;
  std::int64_t received_bytes = 0;
  std::int64_t frame_bytes = 0;  // As in records::Usage.
};

class ShapedSocket final : public io::Socket {
 public:
  // `loop` keeps the node's clock. `relays` are the addresses of all the scenario's relays.
  ShapedSocket(io::Loop& loop, std::unique_ptr<io::Socket> socket, const Scenario& scenario,
               NodeIndex node, std::span<const io::Address> relays, const Carriers& carriers,
               std::uint64_t seed, Traffic& traffic);

  void set_receiver(Receiver receiver) override { receiver_ = std::move(receiver); }
  void send(const io::Address& to, std::string_view burst) override;
  [[nodiscard]] io::Address local_address() const override { return socket_->local_address(); }
  // A robot's radios.
  [[nodiscard]] std::span<const std::string> interfaces() const override { return radios_; }

 private:
  struct Relay {
    NodeIndex node = 0;
    bool in_burst = false;  // Its last packet was full, so the next shares that one's jitter.
    Duration delay{};
  };
  struct InFlight {
    bool outward = false;
    io::Address peer;
    std::string bytes;
  };

  [[nodiscard]] Duration time() const;
  // Nothing if the far end shapes what is sent there.
  [[nodiscard]] std::optional<LinkEnd> shaped_peer(const io::Address& address) const;
  void send_after(Duration delay, const io::Address& to, LinkEnd peer, std::string_view burst);
  void on_packet(const io::Address& from, std::string_view packet);
  [[nodiscard]] std::optional<LinkQuality> quality(NodeIndex sender, NodeIndex receiver) const;
  int draw_copies(const LinkQuality& link);
  void carry(Duration delay, bool outward, const io::Address& peer, std::string_view bytes);
  void deliver(bool outward, const io::Address& peer, std::string_view bytes);
  void on_timer();

  io::Loop& loop_;
  std::unique_ptr<io::Socket> socket_;
  const Scenario& scenario_;
  NodeIndex node_;
  std::span<const io::Address> relay_addresses_;
  const Carriers& carriers_;
  Random random_;
  Traffic& traffic_;
  std::vector<std::string> radios_;
  Receiver receiver_;
  std::unordered_map<io::Address, Relay> relays_;
  std::multimap<Instant, InFlight> in_flight_;
  io::Timer timer_;
};

}  // namespace leash::lab
