#include "ops/watch.h"

#include <memory>
#include <thread>
#include <utility>

#include "cli/command.h"
#include "control_room/operator.h"
#include "ops/fleet/region.h"
#include "ops/status.h"

namespace leash::cli {
namespace {

struct Flags {
  ops::Relays relays{{"127.0.0.1:7300"}};
  std::string listen = "127.0.0.1:7380";
  ops::StatusForm form;
  control_room::Operator carrier;
  std::filesystem::path customers_key;
};

// Returns what there is to say of it.
Result<std::string> carry_orders(const control_room::Operator& carrier) {
  const std::vector<control_room::Reply> replies = TRY(carrier.repeat_restraints({.timeout_s = 3}));
  std::string news;
  for (const control_room::Reply& reply : replies) {
    news += reply.text;
    for (const std::string& problem : reply.problems) news += fmt::format("leash: {}\n", problem);
  }
  return news;
}

[[noreturn]] void carry_orders_for_ever(const control_room::Operator& carrier, std::string said) {
  while (true) {
    std::this_thread::sleep_for(2s);
    const Result<std::string> carried = carry_orders(carrier);
    const std::string news =
        carried ? *carried : fmt::format("leash: {}\n", carried.error().message);
    if (std::exchange(said, news) != news) fmt::print(stderr, "{}", news);
  }
}

Result<Exit> watch(const Flags& flags) {
  const Result<ops::Port> port = ops::Port::open(flags.listen);
  if (!port) return fail("{}; choose another address with --listen", port.error().message);
  if (!flags.carrier.key_file.empty()) {
    const std::string news = TRY(carry_orders(flags.carrier));
    fmt::print(stderr, "{}", news);
    std::thread(carry_orders_for_ever, flags.carrier, news).detach();
  }
  fmt::print(stderr, "The live page is at http://{}/\n", port->address());
  ops::watch_for_ever(*port, flags.relays);
}

Result<Exit> status(const Flags& flags) {
  const control_room::Operator customer{flags.customers_key, flags.relays.addresses};
  const ops::Status status =
      TRY(flags.customers_key.empty() ? ops::fleet_status(flags.relays, flags.form)
                                      : customer.accounts().and_then([&](const auto& told) {
                                          return ops::customer_status(told, flags.form);
                                        }));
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
  page.add_option("--key", flags->carrier.key_file,
                  "An operator's key for a region. With it, the region's holds and limits are "
                  "taken to each site that lacks them");

  CLI::App& once = add_command(
      app, "status",
      "Say whether a cluster is well; exit with 4 for a warning or if unknown, 5 for a fault",
      "leash status 10.0.0.7:7300", [flags] { return status(*flags); });
  add_relays(once, flags->relays);
  once.add_option("--key", flags->customers_key,
                  "A customer's operator key. It shows that site alone, and RELAY is then a hub's "
                  "public address");
  once.add_flag("--json", flags->form.json, "Print JSON");
  once.add_flag("--all", flags->form.all, "List every robot in trouble; in JSON, every node too");
}

}  // namespace leash::cli
