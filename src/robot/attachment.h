// Which relay the robot is attached to, which it keeps warm, and when it moves.
//
// Silence alone moves nobody: it may be the robot's own radio. The robot moves once the standby has
// echoed three heartbeats in a stretch of time in which the primary echoed none.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/random.h"
#include "robot/echoes.h"
#include "wire/channel.h"
#include "wire/roster.h"

namespace leash::robot {

struct RelayLink {
  wire::Channel channel;
  std::string name;
  std::uint64_t rank = 0;
  Echoes echoes;
  std::uint64_t echo_sequence = 0;
  std::uint64_t directory_digest = 0;
  wire::Welcome welcome = wire::CLOSED;
  Instant welcome_since;  // Or since the robot attached to it or left it, if that is later.
  Duration respite{};

  [[nodiscard]] LinkId link() const { return channel.link(); }
};

// Pointers to links hold until the next on_link_up, on_link_down or maintain.
class Attachment {
 public:
  Attachment(Instant now, const std::string& robot, const std::vector<std::string>& relays,
             wire::Network& network, std::uint64_t seed);

  RelayLink* on_link_up(Instant now, LinkId link, const wire::Identity& peer);
  void on_link_down(LinkId link);
  // False if a newer echo has overtaken this one.
  bool on_echo(Instant now, RelayLink& from, const wire::Echo& echo);
  void on_directory(RelayLink& from, const wire::Directory& directory);
  // Dials and closes links, when that is due.
  void maintain(Instant now);

  // The relay to move to now, if any.
  RelayLink* choose(Instant now, bool wants_plans);
  void attach(Instant now, RelayLink& relay);

  // A robot in its turn has a lease to lose, so it watches its relay more closely.
  void set_in_turn(bool in_turn) { in_turn_ = in_turn; }
  [[nodiscard]] bool in_turn() const { return in_turn_; }

  [[nodiscard]] Instant next_heartbeat(const RelayLink& relay) const;
  [[nodiscard]] Instant next_timer() const;

  [[nodiscard]] std::span<RelayLink> links() { return links_; }
  [[nodiscard]] RelayLink* find(LinkId link);
  [[nodiscard]] RelayLink* primary() { return find(primary_); }
  [[nodiscard]] const RelayLink* primary() const;
  [[nodiscard]] RelayLink* standby(Instant now);

 private:
  [[nodiscard]] bool primary_has_failed(Instant now, const RelayLink& witness) const;
  void forget(LinkId link);

  wire::Network& network_;
  wire::Roster roster_;
  std::vector<RelayLink> links_;
  LinkId primary_{};
  Duration settle_;
  Instant next_maintenance_;
  Instant found_one_ = Instant::min();  // When it last attached after having no relay.
  bool in_turn_ = false;
};

}  // namespace leash::robot
