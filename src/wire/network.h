// What a node's logic sees of the network. Real sockets and the simulator both stand behind it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "units/units.h"

namespace leash::wire {

// What fits in a 1,232-byte UDP payload after DTLS has added its header, nonce and tag. That makes
// a packet of 1,280 bytes, which every IPv6 path must carry, and so every common tunnel does.
inline constexpr std::size_t kMaxDatagramBytes = 1195;
// The images of one observation, together.
inline constexpr std::size_t kMaxImageBytes = 512 * 1024;
inline constexpr std::size_t kMaxInstructionBytes = 4096;
inline constexpr std::size_t kMaxStateValues = 256;
inline constexpr std::size_t kMaxMessageBytes = kMaxImageBytes + 8 * 1024;
inline constexpr int kMaxNamedValues = 16;
// The share by which a model's plan may be over a robot's limits, and be slowed to fit them.
inline constexpr float kUsualTolerance = 0.25;
inline constexpr float kMaxTolerance = 10;
// A step that no lease reaches may be so many times as fast as the tolerance allows.
inline constexpr double kNonsenseTimes = 2;
// Names of nodes, addresses and model versions.
inline constexpr std::size_t kMaxNameBytes = 128;

// A pool is the role of a key alone. Each node that holds one is a server.
enum class Role : std::uint8_t { kRobot, kRelay, kServer, kOperator, kPool };

// In place of a site: the whole estate, whose hubs serve customers' sites. See keys/estate.h.
inline const std::string kEstate = "*";

// What a link's handshake proved about its far end.
struct Identity {
  std::string name;
  Role role = Role::kRobot;
  double weight = 1;
  std::uint32_t generation = 1;
  std::string pool;  // Of a server that is one of a pool's replicas.
  // Empty unless its key is an estate's. Then it is a customer's site, and `name` is SITE/NAME; or
  // it is kEstate, for a hub and for the vendor's own operators.
  std::string site;
};

// How a link uses the node's interfaces. They are numbered from 0, the preferred first.
struct InterfaceUse {
  std::size_t frames = 0;    // The one that carries its frames now.
  std::uint32_t silent = 0;  // A bit for each that has not reached the far end for seconds.
};

// No call here calls back into the Node before it returns. Unknown links are ignored.
class Network {
 public:
  virtual ~Network() = default;

  // Whether "host:port" has a name for its host.
  [[nodiscard]] virtual bool is_name(const std::string& /*host*/) const { return false; }
  // The addresses that it was last found to have: none at first. Never waits, but looks again if
  // that answer is older than `max_age`.
  virtual std::vector<std::string> look_up(const std::string& host, Duration /*max_age*/) {
    return {host};
  }
  // Shakes hands with the relay at "host:port", again and again until it succeeds or is closed.
  virtual LinkId dial(const std::string& address) = 0;
  // For a node whose key names sites. Only a relay of that site can finish the handshake. A hub
  // reaches the hubs of every zone at kEstate, and both ends then see that as the peer's site.
  virtual LinkId dial_at(const std::string& /*site*/, const std::string& address) {
    return dial(address);
  }
  // Its handshake is getting replies, however slowly.
  [[nodiscard]] virtual bool is_answering(LinkId /*link*/) const { return false; }
  // For its statistics: a message that had partly come was given up.
  virtual void count_incomplete() {}
  // Forgets a link, with no word to the far end and no on_link_down.
  virtual void close(LinkId link) = 0;
  // Sends `bytes` as one burst of datagrams, cut every kMaxDatagramBytes. Each may be lost,
  // doubled or overtaken. Dropped if the link is not up.
  virtual void send(LinkId link, std::string_view bytes) = 0;
  [[nodiscard]] virtual InterfaceUse interface_use(LinkId /*link*/) const { return {}; }
  // The link runs under a key that has been replaced, and its relay has not taken the new one. That
  // relay may be a stolen one, which only a link to another can show.
  [[nodiscard]] virtual bool is_doubted(LinkId /*link*/) const { return false; }
  // The server or relay at its far end has said which keys it knows to be withdrawn, and this relay
  // now refuses them all. Until then this relay may be a restored one, with a revoked robot.
  [[nodiscard]] virtual bool is_cleared(LinkId /*link*/) const { return true; }
  // Some server has done so, since this relay started.
  [[nodiscard]] virtual bool has_servers_list() const { return true; }
  // Names the key that the far end dialled with, and holds no secret.
  [[nodiscard]] virtual std::string key_at(LinkId /*link*/) const { return {}; }
  // Whether this relay would take that key now.
  [[nodiscard]] virtual bool admits(const std::string& /*key*/) const { return true; }
  // Only a server's list withdraws that key. No keyring here, at a relay or at an archive does.
  [[nodiscard]] virtual bool has_forgotten_withdrawal(const std::string& /*key*/) const {
    return false;
  }
};

// A node's logic: a state machine that reads no clock and does no I/O. One thread calls it, with
// a `now` that never falls, and reads next_timer() again after every call of any kind.
class Node {
 public:
  virtual ~Node() = default;

  virtual void on_link_up(Instant now, LinkId link, const Identity& peer) = 0;
  // The network ended the link: the peer shook hands anew, or a key was revoked or replaced. A peer
  // that dies causes no call, only silence.
  virtual void on_link_down(Instant now, LinkId link) = 0;
  virtual void on_datagram(Instant now, LinkId link, std::string_view datagram) = 0;
  virtual void on_timer(Instant now) = 0;
  [[nodiscard]] virtual Instant next_timer() const = 0;
  // False for a relay that waits for the others, which may know of more withdrawn keys.
  [[nodiscard]] virtual bool vouches_for_keys() const { return true; }
};

}  // namespace leash::wire
