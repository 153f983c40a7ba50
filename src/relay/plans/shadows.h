// Gives shadow servers copies of live requests, and compares the two answers. Nothing here can send
// a robot anything.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "relay/robots/fleet.h"
#include "relay/servers/pool.h"

namespace leash::relay {

class Shadows {
 public:
  Shadows(Fleet& fleet, Pool& pool) : fleet_(fleet), pool_(pool) {}

  // `slots` is 0 while it must be given nothing.
  void on_offer(const ServerLink& shadow, std::uint32_t slots);
  // A live request has just left. Gives the shadow that got a copy, if any.
  ServerLink* on_request(const ServerLink& live, const Job& job, const wire::Request& request);
  // From either kind of server.
  void on_answer(Instant now, const ServerLink& from, const wire::Answer& answer);
  void sweep(Instant now);

  void describe(View& view) const;

 private:
  struct Shadow {
    std::uint32_t slots = 0;
    std::uint64_t requests = 0;
    Instant copied = Instant::min();
  };
  struct Side {
    LinkId server{};
    std::uint64_t request = 0;
    std::optional<wire::Answer> answer;
  };
  struct Pair {
    Side live, shadow;
    std::pair<std::string, std::string> versions;  // The shadow's, and the live one.
    wire::Profile robot;
    Job job;          // The live one.
    Duration took{};  // For the shadow's answer.
  };

  void settle(const Pair& pair);

  Fleet& fleet_;
  Pool& pool_;
  std::map<LinkId, Shadow> shadows_;
  std::vector<Pair> pairs_;
  std::map<std::pair<std::string, std::string>, ShadowView> counts_;
};

}  // namespace leash::relay
