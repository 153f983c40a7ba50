// A server, as a relay sees it: the slots that it lends, and the requests that it has been given.
#pragma once

#include <algorithm>
#include <boost/intrusive/list_hook.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "relay/mesh.h"
#include "relay/reputation.h"
#include "relay/view.h"
#include "wire/channel.h"

namespace leash::relay {

class Pool;
using IdleHook =
    boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

struct Job {
  std::uint64_t request = 0;
  LinkId robot{};
  Instant sent;
  Instant useless;        // The end of its budget.
  bool recalled = false;  // The relay cancelled it, so it says nothing of the server.
};

class ServerLink {
 public:
  ServerLink(Instant now, wire::Channel link, std::string server_name);

  // How many of its idle slots other relays have used since the last call.
  int take_borrowed() { return std::exchange(borrowed_, 0); }
  // False if a newer offer has overtaken this one.
  bool on_offer(Instant now, const wire::Offer& offer);
  // Gives the request in `message` its id, and sends it.
  std::uint64_t start(Instant now, LinkId robot, wire::Envelope& message);
  void recall(std::uint64_t request);
  // Forgets the job that an answer names, if it is known.
  std::optional<Job> finish(std::uint64_t request);

  // It is warm and well, and has been heard from as recently as it should have been.
  [[nodiscard]] bool serving(Instant now) const;
  [[nodiscard]] int lent(Instant now) const { return serving(now) ? lent_ : 0; }
  [[nodiscard]] int free(Instant now) const { return serving(now) ? free_ : 0; }
  // Idle slots that are lent to another relay, but go to whoever asks first.
  [[nodiscard]] int spare(Instant now) const { return serving(now) ? spare_ : 0; }
  [[nodiscard]] int idle(Instant now) const { return free(now) + spare(now); }
  // The lent slots that can be counted on: none if it is benched, and not those that hang.
  [[nodiscard]] int working(Instant now) const {
    return benched ? 0 : std::max(0, lent(now) - hung_);
  }
  [[nodiscard]] Instant heard() const { return heard_; }
  [[nodiscard]] const std::string& model_version() const { return model_version_; }
  [[nodiscard]] ServerView view(Instant now) const;

  wire::Channel channel;
  const std::string name;
  DirectoryFeed directory_feed;
  Reputation reputation;
  Pool* pool = nullptr;
  bool benched = false;  // It gets only probes.
  Duration respite{};    // That it was last asked for.
  Instant probed = Instant::min();
  IdleHook idle_hook;
  Instant idle_since = Instant::min();  // When the hook was last put in a list.
  const void* idle_list = nullptr;      // The one that the hook was last put in.

 private:
  std::vector<Job> jobs_;
  std::string model_version_;
  std::uint64_t requests_ = 0;
  std::uint64_t offer_sequence_ = 0;
  Instant heard_;
  int lent_ = 0;
  int free_ = 0;
  int spare_ = 0;
  int hung_ = 0;
  int borrowed_ = 0;
  bool serving_ = false;
};

}  // namespace leash::relay
