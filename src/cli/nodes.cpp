// The nodes that stay in one place: a relay, a server and an archive.
#include <fmt/format.h>

#include "archive/service.h"
#include "archive/voucher.h"
#include "cli/node_command.h"
#include "cli/replay.h"
#include "host/huge_pages.h"
#include "host/relay/relay_config.h"
#include "host/server/server_config.h"
#include "host/signals.h"
#include "io/disk/descriptor.h"
#include "io/net/outlets.h"
#include "keys/key_files.h"
#include "keys/key_note.h"
#include "keys/keyring_notes.h"
#include "models/models.h"
#include "ops/node/endpoints.h"
#include "server/lag_watch.h"

namespace leash::cli {
namespace {

void warn_of_cut_buffer(const io::Socket& socket) {
  if (const Result<> buffer = socket.check_buffer(); !buffer) host::warn(buffer.error().message);
}

}  // namespace
namespace {

Result<ops::Port> open_http(const std::string& address) {
  const Result<ops::Port> port = ops::Port::open(address);
  return port ? port : fail("{}; set `http` to another address", port.error().message);
}

Result<Exit> run_relay(const host::RelayConfig& config) {
  host::prefer_huge_pages();
  io::Loop loop;
  // From a new port it could reach its peers and seem well, while no robot can reach it.
  const std::unique_ptr<io::Socket> socket = TRY(io::open_udp(loop, config.listen));
  warn_of_cut_buffer(*socket);
  ops::Accounts accounts;
  relay::Options options = config.options;
  options.account_of = std::bind_front(&ops::Accounts::of, &accounts);
  host::RelayHost relay(loop, *socket, config.keyring, options, host::warn, config.orders_file,
                        config.estate);
  const auto reload_keyring =
      host::keyring_reloader(loop, config.keyring_file, config.keyring,
                             [&](io::Keyring keyring) { relay.set_keyring(std::move(keyring)); });
  const auto reload_estate =
      host::keyring_reloader(loop, config.estate_file, config.estate,
                             [&](io::Keyring estate) { relay.set_estate(std::move(estate)); });
  if (config.estate.is_estate()) relay.keep_withdrawals_beside(config.estate_file, host::warn);
  const ops::Port http = TRY(open_http(config.options.http));
  const std::jthread endpoints = ops::serve_http(http, ops::endpoints_of(relay, &accounts));
  host::Signals signals(
      loop, [&] { relay.drain(); },
      [&] {
        // A bad file must not stand in the way of the other's revocations.
        const Result<> estate = config.estate.is_estate() ? reload_estate() : Result<>();
        const Result<> own = reload_keyring();
        return own ? estate : own;
      });
  // What counts is the file, since the next start reads that.
  signals.watch(config.keyring_file, [&] {
    const auto keyring = config::Document::load(config.keyring_file).and_then(io::parse_keyring);
    if (!keyring) return;
    loop.post([&relay, lists = io::lists_operator(*keyring)] { relay.set_lists_operator(lists); });
  });
  host::inform(fmt::format("relay {} listens on {}, and serves HTTP on {}", config.options.name,
                           config.listen, http.address()));
  loop.run();
  return Exit::kWell;
}

Result<> check_keyring_against_service(const char* folder, const std::filesystem::path& file,
                                       const io::Keyring& keyring) {
  return check_against_service(folder, file, [&]() -> Result<> {
    return TRY(io::KeyringNotes::read(file, folder)).check(keyring, {});
  });
}

Result<Exit> show_relay(const host::RelayConfig& config) {
  TRY(check_keyring_against_service("/var/lib/leash-relay", config.keyring_file, config.keyring));
  const relay::Options& options = config.options;
  fmt::print(
      "relay {}, reached at {}, listening on {}, serving HTTP on {}\n  joins [{}]\n"
      "  aims at waits of at most {} s, and asks for {} frames\n  its keyring names {} nodes, and "
      "has the digest {}\n",
      options.name, options.address, config.listen, options.http, fmt::join(options.relays, ", "),
      to_seconds(options.max_wait), options.uplink == relay::Uplink::kAll ? "all" : "paced",
      io::count_nodes(config.keyring), io::digest(config.keyring));
  if (!config.keyring.site.name.empty()) fmt::print("  its site is {}\n", config.keyring.site.name);
  if (config.estate.is_estate()) {
    TRY(check_keyring_against_service("/var/lib/leash-relay", config.estate_file, config.estate));
    fmt::print("  it is a hub, and joins [{}] under the estate's secret {:08x}\n",
               fmt::join(options.hubs, ", "), io::secret_id(config.estate.secrets.back()));
  }
  fmt::print("  keeps operators' orders in {}\n", config.orders_file.string());
  return Exit::kWell;
}

Result<Exit> run_server(const host::ServerConfig& config) {
  io::Loop loop;
  const std::unique_ptr<io::Socket> socket = TRY(io::open_outlets(loop, host::kAnyPort));
  warn_of_cut_buffer(*socket);
  auto models = models::connect_each(config.model, config.options.slots, loop);
  std::vector<server::Model*> gpus;
  for (auto& model : models) {
    const std::vector<std::string>& names = config.options.gpu_names;
    const std::string which = names.empty() ? "" : names[gpus.size()] + ": ";
    model = std::make_unique<server::LagWatch>(
        std::move(model), [which](const std::string& warning) { host::warn(which + warning); });
    gpus.push_back(model.get());
  }
  host::OrderFile orders(io::notes_on(config.membership.key_file, ".orders"));
  server::Options options = config.options;
  options.orders = orders.open_copy(host::warn);
  options.asks_verdict = !config.http.empty();
  host::ServerHost server(loop, *socket, config.membership.key, options, gpus);
  server.on_proven(io::KeyNoter(config.membership.key_file, host::warn));
  server.keep_withdrawals_beside(config.membership.key_file, host::warn);
  std::jthread endpoints;
  if (!config.http.empty())
    endpoints = ops::serve_http(TRY(open_http(config.http)), ops::endpoints_of(server));
  const auto set_key = [&](const io::NodeKey& key) {
    loop.post([&server, key] { server.set_key(key); });
  };
  host::Signals signals(
      loop, [&] { server.drain(); },
      [&] { return host::reread_key(config.membership, server.proven_generation()).map(set_key); });
  if (!config.membership.key.claim.replica.empty()) signals.watch(config.membership.key_file);
  host::inform(fmt::format("server {} started", config.options.name));
  loop.run();
  return Exit::kWell;
}

Result<> check_gpu(const models::Config& model, const models::Preview& preview) {
  fmt::print("{}", TRY(models::check(model, preview)));
  if (model.max_batch > 1) {
    fmt::print("curve    {} for `leash capacity --curve`\n", TRY(models::time_batches(model)));
  }
  return {};
}

// One GPU's fault does not hide another's.
Result<> check_gpus(const models::Config& model, const models::Preview& preview) {
  if (model.pod.empty()) return check_gpu(model, preview);
  std::vector<std::string> failed;
  for (const models::Config& gpu : model.each_gpu()) {
    fmt::print("gpu      {}\n", gpu.url.text());
    if (const Result<> checked = check_gpu(gpu, preview); !checked) {
      fmt::print("failed   {}\n", checked.error().message);
      failed.push_back(gpu.url.text());
    }
    fmt::print("\n");
  }
  if (failed.empty()) return {};
  return fail("{} of {} GPUs failed, as is told above: {}", failed.size(), model.pod.size(),
              fmt::join(failed, ", "));
}

void add_server_command(CLI::App& app) {
  const auto replay = std::make_shared<ReplayFlags>();
  const auto serve = [replay](const host::ServerConfig& config) {
    return replay->folders.empty() ? run_server(config) : run_replay(config.model, *replay);
  };
  const auto preview = std::make_shared<models::Preview>();
  const auto check = [=](const host::ServerConfig& config) -> Result<Exit> {
    TRY(check_key_against_service("/var/lib/leash-server", config.membership));
    TRY(check_gpus(config.model, *preview));
    return Exit::kWell;
  };
  CLI::App& server = add_node_command(
      app, "server", "Run a server beside a model. SIGTERM drains it, and SIGHUP reloads its key.",
      host::read_server_config, serve, showing(host::read_server_config, check),
      "Test and time the model, explain any mismatch, and exit");
  server.add_option("--image", preview->image, "Show the model's inputs and plan for this JPEG")
      ->needs("--check");
  server.add_option("--prompt", preview->prompt, "The instruction for that")->needs("--image");
  server.add_option("--state", preview->state, "The robot's state, as in 0,0,1.57")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->needs("--image");
  server.add_option("--save", preview->save, "Write those inputs into this folder")
      ->needs("--image");
  replay->add_to(server);
}

Result<Exit> serve_archive(io::Loop& loop, archive::Service& service,
                           const archive::ServiceConfig& config) {
  const std::uint16_t port = TRY(service.start());
  host::inform(
      fmt::format("the archive in {} listens on TCP port {}", config.folder.string(), port));
  loop.run();
  return Exit::kWell;
}

Result<Exit> run_archive_of_region(const archive::ServiceConfig& config) {
  io::Loop loop;
  io::allow_most_descriptors();
  archive::SiteVouchers vouchers(loop, host::warn);
  TRY(vouchers.set_region(config.region));
  archive::Service service(
      loop, config, [&](const io::Claim& claim) { return vouchers.vouch_for(claim); }, host::warn);
  std::map<std::filesystem::path, io::KeyringRereader> readers;
  for (const auto& [file, keyring] : config.region) readers.try_emplace(file, file, keyring);
  const auto reread = [&](const std::filesystem::path& file) {
    return readers.try_emplace(file, file, io::Keyring{}).first->second.read(host::warn);
  };
  const auto reload = [&]() -> Result<> {
    const auto region =
        std::make_shared<io::Region>(TRY(io::read_keyrings(config.keyring_file, reread)));
    std::erase_if(readers, [&](const auto& reader) {
      return std::ranges::count(*region, reader.first, &io::KeyringFile::file) == 0;
    });
    loop.post([&, region] {
      if (const Result<> set = vouchers.set_region(*region); !set) host::warn(set.error().message);
      service.set_region(std::move(*region));
    });
    return {};
  };
  const host::Signals signals(
      loop, [&] { loop.stop(); }, reload);
  return serve_archive(loop, service, config);
}

Result<Exit> run_archive(const archive::ServiceConfig& config) {
  TRY(host::check_folder(config.folder, config.is_pretend));
  if (!config.region.empty()) return run_archive_of_region(config);
  io::Loop loop;
  const std::unique_ptr<io::Socket> socket = TRY(io::open_outlets(loop, host::kAnyPort));
  archive::Voucher voucher(loop, *socket, config.relays, config.keyring, host::warn);
  archive::Service service(
      loop, config, [&](const io::Claim& claim) { return voucher.vouch_for(claim); }, host::warn);
  const host::Signals signals(
      loop, [&] { loop.stop(); },
      host::keyring_reloader(loop, config.keyring_file, config.keyring, [&](io::Keyring keyring) {
        voucher.set_keyring(keyring);
        service.set_keyring(std::move(keyring));
      }));
  return serve_archive(loop, service, config);
}

Result<Exit> show_archive(const archive::ServiceConfig& config) {
  TRY(check_may_be_folder(config.folder));
  const io::Region alone{{config.keyring_file, config.keyring}};
  for (const auto& [file, keyring] : config.region.empty() ? alone : config.region) {
    TRY(check_keyring_against_service("/var/lib/leash-archive", file, keyring));
  }
  TRY(host::check_folder(config.folder, config.is_pretend));
  fmt::print("archive in {}, listening on {}\n  takes at most {} GB a day from each robot\n",
             config.folder.string(), config.listen,
             static_cast<double>(config.bytes_per_robot_day) / 1e9);
  const auto show = [](const io::Keyring& keyring, const std::vector<std::string>& relays) {
    fmt::print(
        "  asks [{}] which keys are withdrawn\n"
        "  its keyring{}{} names {} nodes, and has the digest {}\n",
        fmt::join(relays, ", "), keyring.site.name.empty() ? "" : " for ", keyring.site.name,
        io::count_nodes(keyring), io::digest(keyring));
  };
  if (config.region.empty()) show(config.keyring, config.relays);
  for (const auto& [file, keyring] : config.region) show(keyring, keyring.site.relays);
  if (!config.bucket) return Exit::kWell;
  if (const auto listed = config.bucket->list(""); !listed)
    return fail("the bucket at {}: {}", config.bucket->url(), listed.error().message);
  fmt::print("  keeps everything in the bucket at {} too, which it can list\n",
             config.bucket->url());
  return Exit::kWell;
}

}  // namespace

void add_nodes(CLI::App& app) {
  add_node_command(app, "relay", "Run a relay. SIGTERM drains it, and SIGHUP reloads its keyring.",
                   host::read_relay_config, run_relay,
                   showing(host::read_relay_config, show_relay));
  add_server_command(app);
  add_node_command(app, "archive", "Run an archive for robots' logs. SIGHUP reloads its keyring.",
                   archive::read_service_config, run_archive,
                   showing(archive::read_service_config, show_archive));
}

}  // namespace leash::cli
