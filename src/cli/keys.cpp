#include <fmt/format.h>

#include "cli/command.h"
#include "cli/keys/commands.h"

namespace leash::cli {

void add_keys(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("keys", "Make, revoke and rotate the keys of a cluster");
  group.require_subcommand(1);
  group.footer(
      "Example:\n  leash keys init keyring.toml\n"
      "  leash keys issue keyring.toml picker-7 --role robot");
  const auto arguments = std::make_shared<keys::Arguments>();
  const auto add = [&](const std::string& name, const std::string& summary,
                       const std::string& example, const std::function<Result<>()>& action) {
    CLI::App& command = add_command(group, name, summary,
                                    fmt::format("leash keys {} keyring.toml{}", name, example),
                                    [action] { return action().map([] { return Exit::kWell; }); });
    command
        .add_option(
            "KEYRING", arguments->keyring,
            "The keyring's file. For issue, revoke and list, also a folder of sites' keyrings")
        ->required();
    return &command;
  };
  const auto on_keyrings = [&](auto action) {
    return [arguments, action]() -> Result<> {
      TRY(keys::lock(arguments->keyring));
      return action(
          *arguments,
          keys::with_newest_keys(TRY(io::read_keyrings(arguments->keyring, keys::read_and_note))));
    };
  };
  const auto on_keyring = [&](auto action) {
    return on_keyrings(
        [action](const keys::Arguments& given, const keys::Keyrings& read) -> Result<> {
          if (!std::filesystem::is_directory(given.keyring))
            return action(given, read.front().keyring);
          return fail("this is done for one site at a time; name its keyring, such as {}",
                      read.front().file.string());
        });
  };

  add("init", "Make the keyring that relays and the archive hold", "", [arguments] {
    return keys::lock(arguments->keyring).and_then([&] { return keys::init(*arguments); });
  });

  CLI::App* command = add("issue", "Make a key for each of these robots or servers",
                          " picker-7 --role robot --out picker-7.key", on_keyrings(keys::issue));
  command->add_option("NAME", arguments->names, "The nodes' names")->required();
  command->add_option("--role", arguments->role, "Default: that of the node's last key")
      ->check(CLI::IsMember({"robot", "server", "pool", "operator"}));
  command->add_option("--weight", arguments->weight,
                      "A robot's share of a short pool. Default: that of its last key, or 1, or "
                      "what keeps a customer's plan");
  command->add_option("--out", arguments->out, "The key's file, or a folder for NAME.key");
  CLI::Option* some =
      command->add_option("--site", arguments->sites,
                          "From a folder: only for these sites. Default: as before, or all");
  some->allow_extra_args(false);
  command->add_flag("--all-sites", arguments->all_sites, "From a folder: for every site")
      ->excludes(some);

  command =
      add("site", "Make this cluster a site of a region, or change what it may borrow",
          " --name leeds --relay 10.0.0.7:7300 --planned-slots 12", on_keyring(keys::set_site));
  command->add_option("--name", arguments->site_name, "Default: the file's, without .toml");
  command->add_option("--relay", arguments->relays,
                      "HOST:PORT where shared servers reach a relay; give two or three");
  command->add_option("--planned-slots", arguments->planned_slots,
                      "Of shared servers, at its peak. Sites divide a short pool by these");
  // The parser would take 010 for octal.
  const auto unpad = [](std::string& number) {
    while (number.size() > 1 && number.starts_with('0')) number.erase(0, 1);
    return std::string();
  };
  const CLI::Validator slots = CLI::Validator(unpad, "") & CLI::Range(0, wire::kMostSiteSlots);
  command
      ->add_option("--reserved-slots", arguments->reserved_slots,
                   "It gets these whenever it wants them")
      ->transform(slots);
  command->add_option("--max-slots", arguments->max_slots, "It borrows no more than these")
      ->transform(slots);

  command =
      add("estate",
          "Make the keyring of an estate, or change its hubs. With no --hub, tell the hubs what it "
          "revokes",
          " --hub hub-a.example:7300 --hub hub-b.example:7300", [arguments] {
            return keys::lock(arguments->keyring).and_then([&] {
              return keys::set_estate(*arguments);
            });
          });
  command
      ->add_option("--hub", arguments->relays,
                   "HOST:PORT where robots reach a hub; give two of each zone")
      ->allow_extra_args(false);
  command->add_flag("--force", arguments->force, "Even if under half of the old hubs are kept");
  command =
      add("customer", "Add a site to an estate, with keys and configs for its robots and operator",
          " c1042 tray-1 tray-2 --out customers", on_keyring(keys::add_customer));
  command->add_option("SITE", arguments->customer, "It travels in the clear, so choose a number")
      ->required();
  command->add_option("ROBOT", arguments->names, "The robots' names")->required();
  command->add_option("--out", arguments->out, "Where to make the folder SITE");
  command->add_option("--config", arguments->config,
                      "A robot's config with no `key` or `relays`, to copy");
  command->add_option("--weight", arguments->weight,
                      "The share of its robots that may drive at once in a full pool. Default: 1");

  command = add("revoke", "Refuse the keys issued so far to these nodes, or to a customer's SITE/",
                " picker-7", on_keyrings(keys::revoke));
  command->add_option("NAME", arguments->names, "The nodes' names")->required();
  command->add_flag("--keep-newest", arguments->keep_newest, "Refuse only their older keys");

  add("rotate", "Add a new secret, from which keys are issued from now on", "",
      on_keyring(keys::rotate));
  command = add("retire", "Remove the old secrets, and so refuse the keys made from them",
                " --relay 10.0.0.7:7300", on_keyring(keys::retire));
  command->add_option("--relay", arguments->relays,
                      "HOST:PORT where a relay serves HTTP; one is enough to find the others");
  command->add_flag("--force", arguments->force,
                    "Ask no relay, and retire even if that locks nodes out");
  add("list", "Show the nodes and the state of their keys", "", on_keyrings(keys::list));
}

}  // namespace leash::cli
