// Which relay the robot is attached to, which it keeps warm, and when it moves.
//
// A fault that all relays share moves nobody: it may be the robot's own. So the robot only compares
// its primary with another relay, and moves for one of three reasons: the primary is dead, the
// other has been clearly better, or the other is its home by rank and has been as good.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/random.h"
#include "robot/relays/heartbeats.h"
#include "robot/relays/relay_link.h"
#include "robot/relays/stand_ins.h"
#include "wire/roster.h"

namespace leash::robot {

// Pointers to links hold until the next on_link_up, on_link_down or maintain.
class Attachment {
 public:
  Attachment(Instant now, const std::string& robot, const std::vector<std::string>& relays,
             wire::Network& network, std::uint64_t seed);

  RelayLink* on_link_up(Instant now, LinkId link, const wire::Identity& peer);
  void on_link_down(LinkId link);
  // False if a newer echo has overtaken this one.
  bool on_echo(Instant now, RelayLink& from, const wire::Echo& echo);
  void on_sign_of_life(Instant now) {
    roster_.on_sign_of_life(now, primary_);
    heartbeats_.on_sign_of_life(now);
  }
  // Some of a frame has reached it, so its heartbeats may only be waiting behind the rest.
  void on_receipt(Instant now, RelayLink& from);
  void on_directory(const wire::Directory& directory);
  [[nodiscard]] std::uint64_t directory_digest(const RelayLink& relay) const;
  [[nodiscard]] wire::Heartbeat::Placing placing(Instant now) const;
  // Dials and closes links, when that is due.
  void maintain(Instant now, const std::string& version);

  // The relay to move to now, if any.
  RelayLink* choose(Instant now, bool wants_plans);
  void attach(Instant now, RelayLink& relay);

  void review_frames(Instant now, const FrameNews& news);
  [[nodiscard]] bool holds_frames(Instant now) const;
  void race_frames(Instant now);
  void on_stand_in(Instant now, RelayLink& from, const wire::StandIn& answer);

  [[nodiscard]] Heartbeats& heartbeats() { return heartbeats_; }
  [[nodiscard]] bool in_turn() const { return heartbeats_.in_turn(); }
  void send_heartbeats(Instant now, const std::function<void(RelayLink&)>& send) {
    heartbeats_.send(now, links_, primary(), send);
  }
  [[nodiscard]] Instant next_timer() const;

  [[nodiscard]] RelayLink* find(LinkId link);
  [[nodiscard]] RelayLink* primary() { return find(primary_); }
  [[nodiscard]] const RelayLink* primary() const;
  [[nodiscard]] RelayLink* standby(Instant now);

 private:
  void compare(Instant now, RelayLink& other);
  [[nodiscard]] float offer_ratio(Instant now, const RelayLink& other) const;
  [[nodiscard]] bool is_preferred(Instant now, const RelayLink& other, bool wants_plans) const;
  [[nodiscard]] bool awaits_sites_turn(Instant now, const RelayLink& other) const;
  [[nodiscard]] RelayLink* refuge(Instant now);
  [[nodiscard]] bool is_home(Instant now, const RelayLink& other) const;
  [[nodiscard]] bool is_astray(const RelayLink& from, const RelayLink& other) const;
  [[nodiscard]] bool is_abroad(const RelayLink& other) const;
  void rank_links();
  void forget(LinkId link);

  wire::Network& network_;
  wire::Roster roster_;
  std::vector<RelayLink> links_;
  std::map<std::string, Avoidance> avoidances_;  // Of relays whose links have ended.
  LinkId primary_{};
  Duration settle_;
  Duration sites_turn_;
  Instant next_maintenance_;
  Instant found_one_ = Instant::min();  // When it last attached after having no relay.
  Instant first_attached_ = kNever;
  Instant attached_;
  Heartbeats heartbeats_;
  StandIns stand_ins_;
};

}  // namespace leash::robot
