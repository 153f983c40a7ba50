// proxy WORD PORT RELAY_PORT...: passes on relays' UDP, on loopback.
// Each line of input, "NAME VALUE...", sets what befalls the packets of nodes that have WORD in
// their names:
//   loss, double (shares); delay, jitter (seconds); up, down (Mbit/s of each node's own link, to
//   all relays together); queue (packets that such a link holds); wmm (1: packets marked EF go
//   first); fair (1: the relays' flows take turns, as under fq_codel); only (the port of the one
//   relay whose path is struck).
// "move 1" gives each of them a new source port. Twice a second it prints "SECONDS FULL_UP
// FULL_DOWN DROPPED".
#include <arpa/inet.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <ctime>
#include <deque>
#include <map>
#include <random>
#include <sstream>
#include <string>
#include <utility>
#include <vector>

double now() {
  timespec time;
  clock_gettime(CLOCK_BOOTTIME, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

sockaddr_in local(int port) { return {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {}}; }

int bound(int port) {
  const int fd = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0), room = 8 << 20, on = 1;
  setsockopt(fd, SOL_SOCKET, SO_RCVBUF, &room, sizeof room);
  setsockopt(fd, IPPROTO_IP, IP_RECVTOS, &on, sizeof on);
  const sockaddr_in address = local(port);
  if (bind(fd, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) _exit(2);
  return fd;
}

struct Packet {
  int node;
  int relay;
  bool up;
  std::string bytes;
};
struct Link {
  std::map<int, std::deque<Packet>> queues;  // Those that are not empty. -1 has the marked packets.
  int served = 0;
  double free_at = 0;
};
struct Node {
  int back = -1;
  bool struck = false;
  Link links[2];  // Down, and up.
};

int main(int argc, char** argv) {
  std::map<int, int> front_of;
  for (int i = 2; i < argc; i += 2) front_of[std::stoi(argv[i + 1])] = bound(std::stoi(argv[i]));
  std::map<int, Node> nodes;
  std::map<std::string, double> set{{"queue", 1000}};
  std::multimap<double, Packet> flying;
  std::mt19937 dice(std::stoi(argv[2]));
  const auto draw = [&] { return std::uniform_real_distribution<>()(dice); };
  long full[2] = {}, dropped = 0;
  const auto launch = [&](double at, const Packet& packet) {
    if (draw() < set["loss"]) return void(++dropped);
    for (int copies = draw() < set["double"] ? 2 : 1; copies-- > 0;) {
      flying.insert({at + set["delay"] + draw() * set["jitter"], packet});
    }
  };
  const auto take = [&](const Packet& packet, bool marked) {
    Node& node = nodes[packet.node];
    if (node.back < 0) node.back = bound(0);
    // A handshake names its node.
    node.struck |=
        packet.up && packet.bytes[0] == 22 && packet.bytes.find(argv[1]) != std::string::npos;
    if (!node.struck || (set["only"] != 0 && set["only"] != packet.relay))
      return void(flying.insert({now(), packet}));
    full[packet.up] += packet.bytes.size() == 1232;
    if (set[packet.up ? "up" : "down"] == 0) return launch(now(), packet);
    Link& link = node.links[packet.up];
    if (link.queues.empty()) link.free_at = std::max(link.free_at, now());
    auto& queue = link.queues[marked && set["wmm"] != 0 ? -1 : set["fair"] != 0 ? packet.relay : 0];
    queue.size() < set["queue"] ? queue.push_back(packet) : void(++dropped);
  };
  char buffer[4096];
  for (double report = now(), wake = now();;) {
    std::vector<pollfd> fds{{0, POLLIN, 0}};
    std::vector<int> ports{0};
    for (const auto& [relay, front] : front_of)
      fds.push_back({front, POLLIN, 0}), ports.push_back(relay);
    for (const auto& [port, node] : nodes)
      fds.push_back({node.back, POLLIN, 0}), ports.push_back(port);
    const timespec patience{0, static_cast<long>(std::clamp(wake - now(), 0.0, 0.1) * 1e9)};
    ppoll(fds.data(), fds.size(), &patience, nullptr);
    for (std::size_t i = 1; i < fds.size(); ++i) {
      for (int turn = 0; fds[i].revents != 0 && turn < 16; ++turn) {
        sockaddr_in from;
        iovec bytes{buffer, sizeof buffer};
        alignas(cmsghdr) char note[64] = {};
        msghdr message{&from, sizeof from, &bytes, 1, note, sizeof note, 0};
        const auto got = recvmsg(fds[i].fd, &message, 0);
        if (got <= 0) break;
        const int sender = ntohs(from.sin_port);
        const bool up = i <= front_of.size(),
                   marked = *CMSG_DATA(reinterpret_cast<cmsghdr*>(note)) >> 2 == 46;
        if (!up && front_of.count(sender) == 0) continue;
        take({up ? sender : ports[i], up ? ports[i] : sender, up, std::string(buffer, got)},
             marked);
      }
    }
    if (fds[0].revents != 0) {
      const auto got = read(0, buffer, sizeof buffer);
      if (got <= 0) return 0;
      std::istringstream words(std::string(buffer, got));
      for (std::string name; words >> name;) words >> set[name];
      for (auto& [port, node] : nodes) {
        if (set["move"] != 0 && node.struck) close(std::exchange(node.back, bound(0)));
      }
      set["move"] = 0;
    }
    wake = now() + 0.1;
    for (auto& [port, node] : nodes) {
      for (Link& link : node.links) {
        while (!link.queues.empty()) {
          wake = std::min(wake, link.free_at);
          if (link.free_at > now()) break;
          auto next = link.queues.upper_bound(link.served);
          if (next == link.queues.end() || link.queues.count(-1) > 0) next = link.queues.begin();
          link.served = next->first;
          auto& queue = next->second;
          const double mbit = set[queue.front().up ? "up" : "down"];
          link.free_at += mbit > 0 ? (queue.front().bytes.size() + 28) * 8 / (mbit * 1e6) : 0;
          launch(link.free_at, queue.front());
          queue.pop_front();
          if (queue.empty()) link.queues.erase(next);
        }
      }
    }
    for (; !flying.empty() && flying.begin()->first <= now(); flying.erase(flying.begin())) {
      const auto& [node, relay, up, bytes] = flying.begin()->second;
      const sockaddr_in to = local(up ? relay : node);
      sendto(up ? nodes[node].back : front_of[relay], bytes.data(), bytes.size(), 0,
             reinterpret_cast<const sockaddr*>(&to), sizeof to);
    }
    if (!flying.empty()) wake = std::min(wake, flying.begin()->first);
    if (now() < report + 0.5) continue;
    report = now();
    std::printf("%.3f %ld %ld %ld\n", report, full[1], full[0], dropped);
    std::fflush(stdout);
  }
}
