#include "site/site.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>
#include <thread>

#include "host/entropy.h"
#include "host/relay/relay_host.h"
#include "host/server/server_host.h"
#include "io/disk/posix_disk.h"
#include "keys/key_files.h"
#include "log/read/replay.h"
#include "rig/steady_output.h"

namespace leash::test {
namespace {

void ignore(const std::string& /*sentence*/) {}

class InstantModel final : public server::Model {
 public:
  InstantModel(io::Loop& loop, Shared<wire::Observation>& seen) : loop_(loop), seen_(seen) {}

  void open(Instant /*now*/, server::ModelListener& listener) override {
    listener_ = &listener;
    loop_.post([this] { listener_->on_model_ready(loop_.clock().now(), "v1"); });
  }

  void start(Instant /*now*/, const server::ModelCall& call) override {
    if (!call.trial) seen_.add(call.rows.front().observation);
    wire::ModelOutput output =
        rig::steady_output(Site::kPlan.linear_um_s / 1e6F, Site::kPlan.angular_urad_s / 1e6F);
    if (const auto& state = call.rows.front().observation.state(); state.size() > Site::kDoneAt) {
      for (const char* name : {"done", "copy"}) {
        wire::NamedValue& named = *output.add_named();
        named.set_name(name);
        named.set_value(state[Site::kDoneAt]);
      }
    }
    if (call.rows.front().observation.instruction().starts_with("arrive")) {
      wire::NamedValue& done = *output.add_named();
      done.set_name("done");
      done.set_value(1);
    }
    loop_.post([this, id = call.id, output] {
      listener_->on_model_done(loop_.clock().now(), id, {output});
    });
  }

  void cancel(Instant /*now*/, server::CallId /*call*/) override {}

 private:
  io::Loop& loop_;
  Shared<wire::Observation>& seen_;
  server::ModelListener* listener_ = nullptr;
};

struct Node {
  template <typename Host>
  void drain(Host& host) {
    loop.post([&host] { host.drain(); });
    thread.join();
  }

  void stop() {
    loop.stop();
    if (thread.joinable()) thread.join();
  }

  io::Loop loop;
  std::unique_ptr<io::Socket> socket = io::open_udp(loop, "127.0.0.1:0").value();
  std::string address = io::to_string(socket->local_address());
  std::thread thread;
};

}  // namespace

bool eventually(const std::function<bool()>& done) {
  const auto limit = std::chrono::steady_clock::now() + 60s;
  for (; std::chrono::steady_clock::now() < limit; std::this_thread::sleep_for(5ms)) {
    if (done()) return true;
  }
  return false;
}

Folder::Folder() : path_(fmt::format("{}leash-{:x}", testing::TempDir(), host::entropy())) {
  std::filesystem::create_directory(path_);
}

std::filesystem::path Folder::write(const std::string& name, const std::string& text) const {
  std::ofstream(path_ / name, std::ios::binary) << text;
  return path_ / name;
}

int Logged::count(log::Record::BodyCase kind) const {
  return static_cast<int>(std::ranges::count(records, kind, &log::Record::body_case));
}

Logged read_log(const std::filesystem::path& folder) {
  struct Collector final : log::RowVisitor {
    void on_record(const log::Record& record) override { logged.records.push_back(record); }
    void on_row(const log::Row& row) override { logged.rows.emplace_back(row).schedule = nullptr; }
    void on_damage(const log::Damage& damage) override { ADD_FAILURE() << damage.what; }
    Logged logged;
  } collector;
  or_throw(log::replay(*io::open_disk(folder).value(), collector));
  return collector.logged;
}

struct Site::Relay : Node {
  Relay(const std::string& own_name, const io::Keyring& keyring, std::vector<std::string> others)
      : name(own_name),
        host(loop, *socket, keyring,
             {.name = name, .address = address, .relays = std::move(others)}, ignore) {
    thread = std::thread([this] { loop.run(); });
  }
  ~Relay() { stop(); }

  std::string name;
  host::RelayHost host;
};

struct Site::Server : Node {
  Server(const io::NodeKey& key, std::vector<std::string> relays, Shared<wire::Observation>& seen)
      : model(loop, seen),
        host(loop, *socket, key, {.name = "server", .relays = std::move(relays), .slots = 4},
             {&model}) {
    thread = std::thread([this] { loop.run(); });
  }
  ~Server() { stop(); }

  InstantModel model;
  host::ServerHost host;
};

Site::Site(int relays) : robot_key_(io::issue_key(keyring_, "picker", wire::Role::kRobot).value()) {
  const io::NodeKey server_key = io::issue_key(keyring_, "server", wire::Role::kServer).value();
  or_throw(io::write_key(folder_ / "robot.key", robot_key_));
  for (int i = 0; i < relays; ++i) {
    relays_.push_back(std::make_unique<Relay>(fmt::format("relay-{}", i), keyring_, addresses()));
  }
  server_ = std::make_unique<Server>(server_key, addresses(), seen_);
}

Site::~Site() = default;

std::vector<std::string> Site::addresses() const {
  std::vector<std::string> addresses;
  addresses.reserve(relays_.size());
  for (const auto& relay : relays_) addresses.push_back(relay->address);
  return addresses;
}

std::filesystem::path Site::write_robot_config(int base_timeout_ms, const std::string& more) const {
  return folder_.write("robot.toml",
                       fmt::format(R"(
hardware = "pretend"
key = "robot.key"
relays = ["{}"]
[limits]
expire_after_ms = 1500
max_speed = 0.5
max_turn_rate = 0.75
base_timeout_ms = {}
[log]
folder = "log"
keep_days = 7
{})",
                                   fmt::join(addresses(), R"(", ")"), base_timeout_ms, more));
}

void Site::drain_relay(const std::string& name) {
  for (const auto& relay : relays_) {
    if (relay->name == name) relay->drain(relay->host);
  }
}

void Site::drain_server() { server_->drain(server_->host); }

}  // namespace leash::test
