#include "cli/keys/estate.h"

#include <fmt/format.h>

#include <cstdio>
#include <map>
#include <ranges>
#include <set>

#include "base/quotes.h"
#include "base/try.h"
#include "cli/keys/commands.h"
#include "host/common_config.h"
#include "host/entropy.h"
#include "io/net/outlets.h"
#include "io/net/secure_network.h"
#include "io/replace_file.h"
#include "keys/estate.h"
#include "keys/key_files.h"

namespace leash::cli::keys {
namespace {

constexpr std::size_t kMostHubsListed = 16;

// It dials as an archive does, and so gets nothing but lists.
class HubTeller final : public wire::Node {
 public:
  HubTeller(io::Loop& loop, io::Socket& socket, const io::Keyring& estate)
      : loop_(loop),
        network_(
            loop, socket,
            io::RelayKeys{fmt::format("{}{:016x}", io::kArchivePrefix, host::entropy()), estate},
            [](const std::string& why) { fmt::print(stderr, "{}\n", why); }) {
    for (const std::string& hub : estate.hubs) untold_[hub] = network_.dial(hub);
    network_.drive(*this);
  }

  [[nodiscard]] std::vector<std::string> untold() const {
    const auto hubs = std::views::keys(untold_);
    return {hubs.begin(), hubs.end()};
  }

 private:
  // A hub forgets the session after that.
  static constexpr Duration kPatience = io::SecureNetwork::kUnusedSessionLife;
  static constexpr Duration kPatienceForTheRest = 1s;

  void on_link_up(Instant /*now*/, LinkId /*link*/, const wire::Identity& /*peer*/) override {}
  void on_link_down(Instant /*now*/, LinkId /*link*/) override {}
  void on_datagram(Instant /*now*/, LinkId /*link*/, std::string_view /*datagram*/) override {}
  void on_timer(Instant now) override {
    if (std::erase_if(untold_, [&](const auto& hub) { return network_.has_told(hub.second); }) > 0)
      ends_ = std::min(ends_, now + kPatienceForTheRest);
    for (const auto& [hub, link] : untold_) network_.send(link, {});  // The list rides on that.
    if (untold_.empty() || now >= ends_) loop_.stop();
    next_timer_ = now + 10ms;
  }
  [[nodiscard]] Instant next_timer() const override { return next_timer_; }

  io::Loop& loop_;
  io::SecureNetwork network_;
  std::map<std::string, LinkId> untold_;
  Instant next_timer_ = loop_.clock().now();
  Instant ends_ = next_timer_ + kPatience;
};

// What follows `key` and `relays` in each robot's config.
Result<std::string> rest_of_config(const fs::path& pattern) {
  if (pattern.empty()) return "\n[log]\nfolder = \"/var/lib/leash-robot\"\nkeep_days = 30\n";
  config::Document document = TRY(config::Document::load(pattern));
  // It may only come first in a file.
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  const std::size_t start = document.text().starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0;
  if (!document.root().has("key") && !document.root().has("relays"))
    return document.text().substr(start);
  return fail("{}: remove `key` and `relays`, since each robot gets its own", pattern.string());
}

// Any half of the old voters has each confirmed order. But voters that are all restored take that
// for a power cut, and steer. So each change retires one for good (spec/voters.pml).
Result<> change_hubs(const Arguments& arguments, io::Keyring estate,
                     const std::set<std::string>& hubs) {
  if (hubs == std::set(estate.hubs.begin(), estate.hubs.end()))
    return save(arguments.keyring, estate, "Those are its hubs already.");
  for (const std::string& hub : estate.retired_hubs) {
    if (hubs.contains(hub)) return fail("{} is retired for good; choose another address", hub);
  }
  std::vector<std::string> dropped = estate.hubs;
  std::erase_if(dropped, [&](const std::string& hub) { return hubs.contains(hub); });
  if (dropped.empty()) {
    return fail(
        "replace one of {} with a new machine at a new address. If all of those were ever restored "
        "from today's backups, they could steer through later holds",
        fmt::join(estate.hubs, ", "));
  }
  if (2 * dropped.size() > estate.hubs.size() && !arguments.force) {
    return fail(
        "keep at least half of {}, or confirmed orders may be lost. If those hubs have only moved, "
        "with their disks, add --force",
        fmt::join(estate.hubs, ", "));
  }
  estate.hubs.assign(hubs.begin(), hubs.end());
  ++estate.hubs_changes;
  estate.retired_hubs.insert(estate.retired_hubs.end(), dropped.begin(), dropped.end());
  return save(arguments.keyring, estate,
              fmt::format("Stop EVERY hub, copy the keyring to each, and only then start them. A "
                          "hub that runs on with the old list can miss a hold. So can all, if "
                          "you change the list again before they have run on this one.\n"
                          "Retired for good: {}. Never start or restore a hub there again.",
                          fmt::join(dropped, ", ")));
}

}  // namespace

Result<std::vector<io::Secret>> secrets_to_come(const fs::path& master, const io::Keyring& estate) {
  return io::read_root(root_of(master))
      .and_then([&](const io::Secret& root) { return io::later_secrets(root, estate); })
      .map_error([&](const Error& why) {
        return Error{fmt::format("{}. This needs the master keyring, with {} beside it",
                                 why.message, root_of(master).string())};
      });
}

std::vector<std::string> nodes_of(const io::Keyring& estate, const std::string& site) {
  std::vector<std::string> names;
  const std::string entry = io::site_entry(site);
  for (auto node = estate.nodes.upper_bound(entry);
       node != estate.nodes.end() && node->first.starts_with(entry); ++node) {
    names.push_back(node->first);
  }
  return names;
}

Result<> tell_hubs(const io::Keyring& estate) {
  std::fflush(stdout);
  io::Loop loop;
  const std::unique_ptr<io::Socket> socket = TRY(io::open_outlets(loop, host::kAnyPort));
  HubTeller teller(loop, *socket, estate);
  loop.run();
  const std::vector<std::string> untold = teller.untold();
  if (untold.size() == estate.hubs.size()) {
    return fail(
        "the keyring is changed, but no hub has saved its list, so the withdrawn keys STILL WORK, "
        "or will after a restart. Check "
        "that UDP reaches {}, and that their disks work, and run `leash keys estate` on this "
        "keyring to tell them",
        fmt::join(untold, " or "));
  }
  fmt::print("{} of {} hubs have saved the list of withdrawn keys, and pass it on.\n",
             estate.hubs.size() - untold.size(), estate.hubs.size());
  if (!untold.empty()) fmt::print("No word of a save from {}.\n", fmt::join(untold, ", "));
  return {};
}

Result<> set_estate(const Arguments& arguments) {
  const fs::path& master = arguments.keyring;
  const std::set<std::string> hubs(arguments.relays.begin(), arguments.relays.end());
  for (const std::string& hub : hubs) TRY(io::split_address(hub));
  if (hubs.size() > kMostHubsListed)
    return fail("list at most {} hubs; nodes learn of the rest from those", kMostHubsListed);
  if (fs::exists(master)) {
    io::Keyring estate = TRY(read_and_note(master));
    if (!estate.is_estate())
      return fail("{} is a cluster's keyring; an estate needs a file of its own", master.string());
    if (hubs.empty()) return tell_hubs(estate);
    return change_hubs(arguments, std::move(estate), hubs);
  }
  if (hubs.empty()) return fail("a new estate needs --hub HOST:PORT, for two hubs of each zone");
  if (fs::exists(root_of(master))) {
    return fail("{} exists; restore its keyring, or move it away to begin another estate",
                root_of(master).string());
  }
  const io::Secret root = io::random_secret();
  TRY(forget_names(master));
  TRY(io::write_root(root_of(master), root));
  return save(master, {.secrets = {io::nth_secret(root, 0)}, .hubs = {hubs.begin(), hubs.end()}},
              fmt::format("Wrote {}, for hubs and the archive only, and {}, for no other machine.",
                          master.string(), root_of(master).string()));
}

Result<> add_customer(const Arguments& arguments, io::Keyring estate) {
  const std::string& site = arguments.customer;
  if (!estate.is_estate())
    return fail("{} is no estate's; make one with `leash keys estate`", arguments.keyring.string());
  TRY(io::check_site_name(site));
  // Whoever got the name would also get that site's orders.
  if (!nodes_of(estate, site).empty()) {
    return fail(
        "{0} is taken, for good. Choose another name, or add a robot to that site with `leash keys "
        "issue {1} {0}/ROBOT --role robot`",
        site, arguments.keyring.string());
  }
  if (std::ranges::count(arguments.names, kCustomersOperator) > 0)
    return fail("no robot may be named {}, as the site's operator is", kCustomersOperator);
  const std::string rest = TRY(rest_of_config(arguments.config));
  Arguments keys = arguments;
  keys.role = "robot";
  keys.names.emplace_back(kCustomersOperator);
  for (std::string& name : keys.names) name.insert(0, io::site_entry(site));
  const std::string hubs = each_in_quotes(estate.hubs);
  std::error_code seen_by_issue;
  if (!arguments.out.empty()) fs::create_directories(arguments.out, seen_by_issue);
  TRY(issue(keys, {{arguments.keyring, std::move(estate)}}));
  for (const std::string& robot : arguments.names) {
    TRY(io::replace_file(
        arguments.out / site / (robot + ".toml"),
        fmt::format("key = {}\nrelays = [{}]\n{}", in_quotes(robot + ".key"), hubs, rest),
        io::Readers::kEveryone));
  }
  fmt::print("Each robot's config is beside its key. No hub needs a change.\n");
  return {};
}

}  // namespace leash::cli::keys
