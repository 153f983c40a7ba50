// One HAProxy for the whole fleet, because a single queue is its best case.
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <fstream>

#include "lab/records/folder.h"
#include "peer.h"

namespace leash::peers {
namespace {

constexpr const char* kProgram = "/usr/sbin/haproxy";

// A buffer holds a whole frame, so a slot is not taken while one arrives. A dead server is found
// by the first refused connection, so the health checks can be rare and patient.
constexpr const char* kConfig = R"(global
  nbthread {threads}
  maxconn {connections}
  tune.bufsize {buffer_bytes}
  tune.pool-high-fd-ratio 50
  tune.pool-low-fd-ratio 45

listen pool
  mode http
  bind {host}:{port}{bind_tls}
  balance {balance}
  http-reuse always
  option http-buffer-request
  option redispatch 1
  retries 3
  retry-on conn-failure
  timeout connect 5s
  timeout client 10m
  timeout queue {queue_ms}ms
  timeout server {server_ms}ms
  default-server check inter 10s rise 1 on-error mark-down pool-purge-delay 10m{server_tls}
)";

// Requests are counted over two of a robot's periods, so the count follows the robots in a turn.
std::string admission(const Peer& peer) {
  constexpr const char* kRefuse = "  http-request return status 429 if { path /begin }";
  std::string rules = fmt::format("{} {{ be_conn_free lt {} }}\n", kRefuse, peer.spare);
  if (peer.admit_hz == 0) return rules;
  const double window_s = 2 / peer.rate_hz;
  return rules + fmt::format(
                     "  stick-table type integer size 1 store http_req_rate({:.0f}ms)\n"
                     "{} {{ int(1),table_http_req_rate ge {:.0f} }}\n"
                     "  http-request track-sc0 int(1)\n",
                     1000 * window_s, kRefuse, peer.admit_hz * window_s);
}

std::string config_for(const Peer& peer, const lab::Scenario& scenario) {
  const auto or_never = [](int ms) { return ms > 0 ? ms : 600'000; };
  const bool tls = !peer.pem.empty();
  const std::size_t frame_bytes =
      std::ranges::max(scenario.robots, {}, &lab::RobotGroup::frame_bytes).frame_bytes;
  std::string config =
      fmt::format(fmt::runtime(kConfig), fmt::arg("threads", peer.threads),
                  fmt::arg("connections", 10 * scenario.robot_count() + 1000),
                  fmt::arg("buffer_bytes", frame_bytes + 8192), fmt::arg("host", peer.host),
                  fmt::arg("port", peer.ports.at(scenario.relays.nodes.first)),
                  fmt::arg("bind_tls", tls ? " ssl crt " + peer.pem : ""),
                  fmt::arg("balance", peer.balance), fmt::arg("queue_ms", or_never(peer.queue_ms)),
                  fmt::arg("server_ms", or_never(peer.timeout_server_ms)),
                  fmt::arg("server_tls", tls ? " ssl verify none no-check-ssl" : ""));
  // Without `fastinter`, a server that is marked down waits for its next ordinary check.
  const bool shuns = peer.shun_ms > 0;
  config += fmt::format("  default-server observe {0} downinter {1}ms fastinter {1}ms\n",
                        shuns ? "layer7 error-limit 2" : "layer4 error-limit 1",
                        shuns ? peer.shun_ms : 200);
  if (peer.timeout_server_ms > 0) config += "  option abortonclose\n";
  if (peer.turn_s > 0) config += admission(peer);

  // The fastest come first, which `balance first` makes use of.
  std::vector<lab::ServerGroup> groups = scenario.servers;
  std::ranges::stable_sort(groups, {}, &lab::ServerGroup::median);
  for (const lab::ServerGroup& group : groups) {
    // Round robin is there to show queueing at the servers.
    const int slots = peer.balance == "roundrobin" ? 0 : group.slots;
    for (lab::NodeIndex server = group.nodes.first; server < group.nodes.end; ++server) {
      config += fmt::format("  server {} 127.0.0.1:{} maxconn {}\n", scenario.nodes[server].name,
                            peer.ports.at(server), slots);
    }
  }
  return config;
}

}  // namespace

// HAProxy takes the first relay's place, so the report gives its CPU time as the relays'.
Result<> run_haproxy(const Peer& peer, lab::Station& station) {
  if (peer.route != "haproxy" || station.node != station.scenario.relays.nodes.first) {
    station.run([&] { station.loop.stop(); });
    return {};
  }
  const std::string file = records::records_folder(station.site.dir) / "haproxy.cfg";
  std::ofstream(file) << config_for(peer, station.scenario);
  execl(kProgram, kProgram, "-db", "-f", file.c_str(), nullptr);
  return fail("cannot run {}: {}. Install Debian's haproxy", kProgram, std::strerror(errno));
}

}  // namespace leash::peers
