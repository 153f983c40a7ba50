#include <CLI/CLI.hpp>

#include "base/try.h"
#include "host/huge_pages.h"
#include "lab/report/conclude.h"
#include "lab/sim/simulate.h"
#include "machines.h"

namespace leash::peers {
namespace {

Result<int> run(const std::string& file, const std::string& out, const Settings& settings) {
  host::prefer_huge_pages();
  const lab::Scenario scenario = TRY(lab::load_scenario(file));
  if (!scenario.orders.empty() || !scenario.persons.empty()) {
    return fail("{}: the peer takes no orders, and has no desks", file);
  }
  TRY(sim::simulate(scenario, out, 1, std::bind_front(make_machine, std::cref(settings))));
  const audit::Report report = TRY(report::conclude({out}));
  fmt::print("{}", report::to_text({report}));
  return report.broken_promises > 0 ? 1 : 0;
}

void add_settings(CLI::App& app, Settings& to) {
  const auto add = [&](const char* flag, auto& value, double least, double most, const char* help) {
    app.add_option(flag, value, help)->check(CLI::Range(least, most));
  };
  add("--stride", to.stride, 1, 100, "A robot sends one frame in so many");
  add("--margin-ms", to.margin_ms, 0, 500,
      "Above 0: it sends fewer, while its plans should still join with this to spare");
  add("--in-flight", to.in_flight, 1, 100, "The most requests that it has unanswered");
  add("--uploads", to.uploads, 1, 100, "The most that it has on their way");
  add("--window-kb", to.window_kb, 1, 1e6, "The most bytes that it has unacknowledged");
  app.add_option("--resend", to.resend, "1: after a refusal, a moving robot sends its next frame");
  add("--stale-ms", to.stale_ms, 1, 1e4, "Every node drops a request whose frame is this old");
  add("--backoff-s", to.backoff_s, 0, 1e4, "A robot whose requests fail rests for about so long");
  add("--patience", to.patience, 1, 100, "Once so many have failed in a row");
  add("--cycle-s", to.cycle_s, 1, 1e4, "Robots take turns in a cycle of this length");
  add("--turn-share", to.turn_share, 0.01, 1, "The share of a cycle that a turn lasts");
  app.add_option("--spread", to.spread,
                 "1: robots use all balancers of a place, and not the first");
  add("--failover-ms", to.failover_ms, 1, 1e4, "A robot leaves a balancer that is silent so long");
  add("--shun-s", to.shun_s, 0, 1e4, "For so long, it prefers others to one that lacks a batcher");

  app.add_option("--balance", to.balance, "How a balancer picks a batcher")
      ->check(CLI::IsMember({"leastconn", "roundrobin"}));
  add("--far-weight", to.far_weight, 0.001, 1, "The weight of a GPU that is not of the nearest");
  add("--retries", to.retries, 0, 10, "How often it tries another batcher");
  add("--down-ms", to.down_ms, 1, 1e4, "It rests a batcher that is silent so long");

  add("--batch", to.batch, 1, lab::kMaxBatch, "The largest batch, within the scenario's");
  add("--preferred", to.preferred, 0, lab::kMaxBatch, "So many start at once. 0: the largest");
  add("--delay-ms", to.delay_ms, 0, 1e4, "The longest that a request waits for so many");
  add("--timeout-ms", to.timeout_ms, 1, 1e4, "A request is refused once it has queued so long");
  app.add_option("--priority", to.priority, "1: moving robots' requests go before the others");
}

}  // namespace
}  // namespace leash::peers

int main(int argc, char** argv) try {
  CLI::App app(
      "Simulate a scenario with load balancers in place of its relays, and dynamic batchers in "
      "place of its servers, then audit it");
  app.footer("Example:\n  batcher-peer scenarios/batching.toml --out out/peer --stride 4");
  app.option_defaults()->always_capture_default();
  std::string file;
  std::string out;
  leash::peers::Settings settings;
  app.add_option("SCENARIO", file, "The scenario file")->required();
  app.add_option("--out", out, "The folder for the records and the report")->required();
  leash::peers::add_settings(app, settings);
  CLI11_PARSE(app, argc, argv);
  const leash::Result<int> status = leash::peers::run(file, out, settings);
  if (!status) fmt::print(stderr, "batcher-peer: {}\n", status.error().message);
  return status.value_or(2);
} catch (const std::exception& error) {
  std::fprintf(stderr, "batcher-peer: %s\n", error.what());
  return 2;
}
