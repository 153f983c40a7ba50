#include <CLI/CLI.hpp>
#include <cmath>

#include "base/try.h"
#include "http.h"
#include "lab/report/conclude.h"
#include "lab/run/run.h"
#include "peer.h"

namespace leash::peers {
namespace {

// The ports stay taken until the process ends.
void reserve_ports(const lab::Scenario& scenario, Peer& peer) {
  asio::io_context context;
  for (lab::NodeIndex node = scenario.robot_count(); node < scenario.nodes.size(); ++node) {
    // It becomes shared only once bound, or it could be a port that another run shares.
    tcp::socket holder(context, loopback(0));
    holder.set_option(kSharePort);
    peer.ports[node] = holder.local_endpoint().port();
    holder.release();
  }
}

void add_batchers(const Peer& peer, lab::Scenario& scenario) {
  for (lab::ServerGroup& group : scenario.servers) {
    if (std::min(peer.batch, group.batch) == 1) continue;
    group.dynamic_batch = std::min(peer.batch, group.batch);
    group.queue_delay = std::chrono::milliseconds(peer.batch_delay_ms);
    group.runs_at_once = group.real_slots();
    group.slots =
        static_cast<int>(std::ceil(peer.depth * group.dynamic_batch * group.runs_at_once));
  }
}

Result<int> run(const std::string& file, lab::RunOptions options, Peer peer) {
  Result<lab::Scenario> scenario = lab::load_scenario(file, lab::Runner::kProcesses);
  if (!scenario) return tl::unexpected(scenario.error());
  if (scenario->slot_count() == 0) return fail("{} has no server", file);
  if (scenario->has_media()) return fail("{}: a peer's connections cross no radio or line", file);
  for (const lab::Fault& fault : scenario->faults) {
    if (fault.kind == lab::FaultKind::kCut) {
      return fail("{}: a peer's connections cannot be cut", file);
    }
  }
  add_batchers(peer, *scenario);
  reserve_ports(*scenario, peer);
  const auto& machines = options.share.machines;
  if (!machines.empty()) {
    // The run has that address for UDP, and HAProxy takes it for TCP.
    peer.ports[scenario->relays.nodes.first] = TRY(io::parse_address(machines[0])).port;
    peer.host = machines[0].substr(0, machines[0].rfind(':'));
  }
  options.cast = {.robot = std::bind_front(run_robot, peer),
                  .relay = std::bind_front(run_haproxy, peer),
                  .server = std::bind_front(run_server, peer)};
  const lab::RunOutcome outcome = TRY(lab::run_scenario(*scenario, options));
  for (const std::string& crash : outcome.crashes) fmt::print("Crashed: {}\n", crash);
  if (machines.empty()) {
    const audit::Report report = TRY(report::conclude({options.dir}));
    fmt::print("{}", report::to_text({report}));
    if (report.broken_promises > 0) return 1;
  }
  return outcome.crashes.empty() ? 0 : 3;
}

}  // namespace
}  // namespace leash::peers

int main(int argc, char** argv) try {
  CLI::App app("Run a scenario with plain HTTP or HAProxy in place of the relays, then audit it");
  app.footer("Example:\n  peer scenarios/empty.toml --out out/peer --rate-hz 5 --queue-ms 1");
  app.option_defaults()->always_capture_default();
  std::string file;
  leash::lab::RunOptions options;
  leash::peers::Peer peer;
  app.add_option("SCENARIO", file, "The scenario file")->required();
  app.add_option("--out", options.dir, "The folder for the records and the report")->required();
  CLI::Option_group& several = *app.add_option_group(
      "As for `leash run`; HAProxy and the servers must be on the first machine");
  several.add_option("--machines", options.share.machines)->delimiter(',')->allow_extra_args(false);
  several.add_option("--me", options.share.me);
  several.add_option("--keyring", options.share.keyring);
  several.add_option("--place", options.share.rules)->allow_extra_args(false);
  app.add_option("--route", peer.route, "How a robot finds a server")
      ->check(CLI::IsMember({"pinned", "rotate", "haproxy"}));
  app.add_option("--rate-hz", peer.rate_hz, "Requests a second from each robot")
      ->check(CLI::PositiveNumber);
  app.add_option("--cycle-s", peer.cycle_s, "Robots take turns in a cycle of this length");
  app.add_option("--turn-share", peer.turn_share, "The share of a cycle that a turn lasts");
  app.add_option("--resend", peer.resend, "1: after an error, send the next frame too");
  app.add_option("--turn-s", peer.turn_s, "Robots ask HAProxy for turns of this length");
  app.add_option("--backoff-s", peer.backoff_s, "The wait after a first refusal; it then halves");
  app.add_option("--spare", peer.spare, "HAProxy grants no turn with fewer slots free");
  app.add_option("--admit-hz", peer.admit_hz, "Nor while it passes on this many requests a second");
  app.add_option("--balance", peer.balance, "HAProxy's algorithm")
      ->check(CLI::IsMember({"leastconn", "first", "roundrobin"}));
  app.add_option("--queue-ms", peer.queue_ms, "HAProxy's queue timeout; 0 is none");
  app.add_option("--timeout-server-ms", peer.timeout_server_ms, "HAProxy's server timeout");
  app.add_option("--shun-ms", peer.shun_ms, "HAProxy rests a server that is late twice in a row");
  app.add_option("--threads", peer.threads, "HAProxy's threads");
  app.add_option("--batch", peer.batch, "The most requests that a server's batcher merges")
      ->check(CLI::PositiveNumber);
  app.add_option("--batch-delay-ms", peer.batch_delay_ms, "How long it waits for that many");
  app.add_option("--depth", peer.depth, "HAProxy gives a server this many batches at once")
      ->check(CLI::Range(1.0, 100.0));
  app.add_option("--give-up-ms", peer.give_up_ms, "Servers cancel a request of this age");
  app.add_option("--pem", peer.pem, "A key and certificate, for TLS on every connection")
      ->check(CLI::ExistingFile);
  CLI11_PARSE(app, argc, argv);
  const leash::Result<int> status = leash::peers::run(file, options, peer);
  if (!status) fmt::print(stderr, "peer: {}\n", status.error().message);
  return status.value_or(2);
} catch (const std::exception& error) {
  std::fprintf(stderr, "peer: %s\n", error.what());
  return 2;
}
