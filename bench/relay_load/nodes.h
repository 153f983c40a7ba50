// The shipped robot and server logic on real sockets, with no physics, disk or model behind it.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "keys/keys.h"
#include "meter.h"
#include "wire/network.h"

namespace leash::bench {

inline constexpr std::size_t kRobotsOfACustomer = 4;

struct ModelOptions {
  double median_ms = 350;
  int batch = 1;
  int slots = 1;
  std::size_t pod = 1;
};

struct FloodOptions {
  std::string kind = "none";
  std::size_t hosts = 1;
  std::size_t packets_each_s = 50'000;
};

// What the nodes of one thread share.
struct Stage {
  io::Loop& loop;
  Trips& trips;
  Tally& tally;
  Lines& lines;
  std::vector<std::string> relays;
  std::string image;
  Duration expire_after;
  bool joins_bursts;
  bool in_step;
  ModelOptions model;
};

std::unique_ptr<wire::Node> make_robot(Stage& stage, const io::NodeKey& key, std::size_t index);
std::unique_ptr<wire::Node> make_server(Stage& stage, const io::NodeKey& key);
std::unique_ptr<wire::Node> make_flood(Stage& stage, const FloodOptions& options,
                                       const io::NodeKey& key);

}  // namespace leash::bench
