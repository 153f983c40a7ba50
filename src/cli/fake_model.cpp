#include <fmt/ranges.h>

#include <csignal>
#include <filesystem>
#include <memory>

#include "cli/command.h"
#include "io/loop.h"
#include "lab/serving/fake_service.h"

namespace leash::cli {
namespace {

struct Arguments {
  std::string protocol;
  std::uint16_t port = 8000;
  std::filesystem::path scenario;
  std::vector<std::string> keys;
};

Result<Exit> serve(const Arguments& arguments) {
  const std::string group = fmt::format("[[servers]]\n{}", fmt::join(arguments.keys, "\n"));
  const lab::Scenario scenario =
      TRY(arguments.scenario.empty() ? lab::parse_scenario(group)
                                     : lab::load_scenario(arguments.scenario));
  const lab::NodeIndex server = scenario.relays.nodes.end;
  if (server == scenario.nodes.size()) return fail("the scenario has no server; add one");

  io::Loop loop;
  for (const int signal : {SIGINT, SIGTERM}) loop.on_signal(signal, [&] { loop.stop(); });
  const auto protocol =
      arguments.protocol == "openpi" ? models::Protocol::kOpenpi : models::Protocol::kKserve;
  const auto run_time = [&clock = loop.clock(), start = loop.clock().now()] {
    return clock.now() - start;
  };
  const lab::Service service = lab::fake_service(scenario, server, scenario.seed, run_time);
  const auto listener =
      TRY(lab::Listener::open(arguments.port, lab::session_for(protocol, service)));
  fmt::print("{}\n", lab::served_url(protocol, listener->port()));
  std::fflush(stdout);
  loop.run();
  return Exit::kWell;
}

}  // namespace

void add_fake_model(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command =
      add_command(app, "fake-model", "Serve the fake model on loopback, and print its URL.",
                  "leash fake-model openpi --port 8000", [arguments] { return serve(*arguments); });
  command.add_option("PROTOCOL", arguments->protocol, "What it speaks")
      ->required()
      ->check(CLI::IsMember({"openpi", "kserve"}));
  command.add_option("--port", arguments->port, "0 picks a free one")->capture_default_str();
  CLI::Option* scenario = command.add_option(
      "--scenario", arguments->scenario,
      "Take the limits, version, latencies, batching and flaws from this scenario's first server");
  command
      .add_option(
          "--set", arguments->keys,
          "A key of a scenario's [[servers]], such as batch=8, runs_at_once=1 or dynamic_batch=8")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false)
      ->excludes(scenario);
}

}  // namespace leash::cli
