// Runs a node's logic on a socket: its links, which are made of DTLS sessions, and its timer.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <variant>
#include <vector>

#include "io/loop.h"
#include "io/net/socket.h"
#include "io/warnings.h"
#include "keys/keys.h"
#include "wire/network.h"

namespace leash::io {

class KeysReport;

struct RelayKeys {
  std::string name;
  Keyring keyring;
  Keyring estate;            // It has no secrets, unless the relay is a hub.
  bool is_only_hub = false;  // Any other may have been restored, and so waits for another's list.
};

// An archive holds the keyring, so it dials as a relay does, under a name that begins so.
inline constexpr std::string_view kArchivePrefix = "leash-archive:";
inline bool is_archive(const wire::Identity& node) {
  return node.role == wire::Role::kRelay && node.name.starts_with(kArchivePrefix);
}

// A robot, a server or an archive only dials. A relay also accepts.
using Credentials = std::variant<NodeKey, RelayKeys>;

// Counts run from the start.
struct NetworkStats {
  std::uint64_t packets_in = 0;
  std::uint64_t packets_out = 0;
  std::uint64_t bytes_in = 0;
  std::uint64_t bytes_out = 0;
  std::uint64_t handshakes = 0;          // Those that became links.
  std::uint64_t refused_handshakes = 0;  // A wrong, retired or revoked key.
  std::uint64_t unwelcome = 0;           // Times that a relay has kept refusing this node's key.
  std::uint64_t refused_packets = 0;     // From strangers, damaged, replayed or oversized.
  std::uint64_t over_rate_packets = 0;   // Beyond what one link may send.
  std::uint64_t shed_packets = 0;        // That found no time: mostly hellos and pieces of frames.
  std::uint64_t unsent_packets = 0;      // They found no room or route.
  std::uint64_t incomplete_messages = 0;
  std::uint64_t unfinished_handshakes = 0;
};

// Used on its loop's thread only. An accepted link comes up with its dialler's first datagram, and
// then replaces any earlier one from the same node. It follows its dialler to a new address.
class SecureNetwork final : public wire::Network {
 public:
  // A session that has carried no datagram by then is forgotten: its dialler has given it up.
  static constexpr Duration kUnusedSessionLife = 5s;

  static constexpr Duration kRenewalTakes = 30s;

  // `loop` and `socket` must outlive it. `warn` is told of such things as a wrong key.
  SecureNetwork(Loop& loop, Socket& socket, Credentials credentials, Warn warn);
  ~SecureNetwork() override;

  // From now on `node` gets the links' events and its timer. Call this before the loop runs; the
  // node may already have dialled. Once the node is destroyed, the loop must not run again.
  void drive(wire::Node& node);
  // Call this after calling the node yourself: its next_timer() is read again.
  void reschedule();

  // Links that a new keyring refuses end at once. Links under a node's old key end one by one, each
  // when its relay has shown that it takes the new key. If any relay takes it, all have ended
  // `within` that time. Both come as on_link_down.
  void set_credentials(Credentials credentials, Duration within = kRenewalTakes);

  // Of the newest key of this node that a relay has taken. Any thread may ask.
  [[nodiscard]] std::uint32_t proven_generation() const;
  // It is told whenever that rises.
  using OnProven = std::function<void(const wire::Identity&)>;
  void on_proven(OnProven listener);
  // It is told whenever a hub has proved to have a later secret, and the key has gone on to that.
  void on_spare_taken(std::function<void(const NodeKey&)> listener);
  // A server goes on from the list that is noted there, and notes each later one. So does a hub,
  // with its estate's. Call this before the loop runs. `warn` is called on other threads too.
  void keep_withdrawals_beside(std::filesystem::path key_file, Warn warn);

  // For a holder of the keyring. Refuses a key that another's keyring has withdrawn.
  [[nodiscard]] Result<> check_not_withdrawn(const Claim& claim) const;
  // For a holder of an estate's keyring. The hub at that link has said that it has this one's list.
  [[nodiscard]] bool has_told(LinkId link) const;
  // With which robots and servers have come to this relay.
  [[nodiscard]] KeysReport heard_keys() const;

  [[nodiscard]] NetworkStats stats() const;

  [[nodiscard]] bool is_name(const std::string& host) const override;
  std::vector<std::string> look_up(const std::string& host, Duration max_age) override;
  LinkId dial(const std::string& address) override;
  LinkId dial_at(const std::string& site, const std::string& address) override;
  [[nodiscard]] bool is_answering(LinkId link) const override;
  void count_incomplete() override;
  void close(LinkId link) override;
  void send(LinkId link, std::string_view bytes) override;
  [[nodiscard]] wire::InterfaceUse interface_use(LinkId link) const override;
  [[nodiscard]] bool is_doubted(LinkId link) const override;
  [[nodiscard]] bool is_cleared(LinkId link) const override;
  [[nodiscard]] bool has_servers_list() const override;
  [[nodiscard]] std::string key_at(LinkId link) const override;
  [[nodiscard]] bool admits(const std::string& key) const override;
  [[nodiscard]] bool has_forgotten_withdrawal(const std::string& key) const override;

 private:
  class Links;
  std::unique_ptr<Links> links_;
};

}  // namespace leash::io
