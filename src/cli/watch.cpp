#include "ops/watch.h"

#include <memory>

#include "cli/command.h"
#include "ops/fleet/region.h"
#include "ops/status.h"

namespace leash::cli {
namespace {

struct Flags {
  ops::Relays relays{{"127.0.0.1:7300"}};
  std::string listen = "127.0.0.1:7380";
  ops::StatusForm form;
};

Result<Exit> watch(const Flags& flags) {
  const Result<ops::Port> port = ops::Port::open(flags.listen);
  if (!port) return fail("{}; choose another address with --listen", port.error().message);
  fmt::print(stderr, "The live page is at http://{}/\n", port->address());
  ops::watch_for_ever(*port, flags.relays);
}

Result<Exit> status(const Flags& flags) {
  const ops::Status status = TRY(ops::fleet_status(flags.relays, flags.form));
  fmt::print("{}", status.text);
  if (status.verdict == ops::Level::kFault) return Exit::kFleetFault;
  return status.verdict >= ops::Level::kUnknown ? Exit::kFleetWarning : Exit::kWell;
}

void add_relays(CLI::App& command, ops::Relays& relays) {
  command
      .add_option("RELAY", relays.addresses,
                  "HOST:PORT where a relay serves HTTP; one is enough to find the others of its "
                  "site. In a region, give SITE=HOST:PORT for each site")
      ->check([](const std::string& address) {
        const auto split = ops::check_watched_address(address);
        return split ? "" : split.error().message;
      })
      ->capture_default_str();
}

}  // namespace

void add_watch(CLI::App& app) {
  const auto flags = std::make_shared<Flags>();
  CLI::App& page = add_command(app, "watch", "Serve a live, read-only page of a cluster",
                               "leash watch 10.0.0.7:7300", [flags] { return watch(*flags); });
  add_relays(page, flags->relays);
  page.add_option("--listen", flags->listen, "Where to serve it")->capture_default_str();

  CLI::App& once = add_command(
      app, "status",
      "Say whether a cluster is well; exit with 4 for a warning or if unknown, 5 for a fault",
      "leash status 10.0.0.7:7300", [flags] { return status(*flags); });
  add_relays(once, flags->relays);
  once.add_flag("--json", flags->form.json, "Print JSON");
  once.add_flag("--all", flags->form.all, "List every robot in trouble; in JSON, every node too");
}

}  // namespace leash::cli
