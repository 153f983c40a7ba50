// Drives `leash relay` processes on loopback, and prints what they cost. See docs/relay-cost.md.
#include <fmt/format.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <future>
#include <thread>

#include "keys/key_files.h"
#include "lab/run/process/child.h"
#include "nodes.h"

namespace leash::bench {
namespace {

namespace fs = std::filesystem;

struct Options {
  std::size_t relays = 1;
  std::size_t robots = 400;
  std::size_t servers = 0;
  std::string uplink = "paced";
  std::size_t frame_kb = 24;
  int expire_after_ms = 500;
  bool single_packets = false;
  double line_mbit_s = 0;
  bool in_step = false;
  bool hub = false;
  FloodOptions flood;
  ModelOptions model;
  int busy_loops = 0;
  std::size_t threads = 8;
  int warmup_s = 6;
  int duration_s = 15;
  std::string program = LEASH_PROGRAM;
};

struct Cluster {
  io::Keyring keyring = io::new_keyring();
  io::Keyring estate = io::new_keyring();
  std::vector<std::string> addresses;
  std::vector<lab::Child> relays;
  std::vector<cpu_set_t> cpus;  // Each relay's.
};

// Takes the last of this thread's CPUs away from it. A relay that shared one with the load would
// wait whole time slices for it.
cpu_set_t reserve_cpu() {
  cpu_set_t own;
  sched_getaffinity(0, sizeof own, &own);
  if (CPU_COUNT(&own) < 2) throw std::runtime_error("each relay needs a CPU, and the load another");
  int last = CPU_SETSIZE - 1;
  while (!CPU_ISSET(last, &own)) --last;
  CPU_CLR(last, &own);
  sched_setaffinity(0, sizeof own, &own);
  cpu_set_t reserved{};
  CPU_SET(last, &reserved);
  return reserved;
}

Cluster start_relays(const Options& options, const fs::path& folder) {
  Cluster cluster;
  or_throw(io::write_keyring(folder / "keyring.toml", cluster.keyring));
  for (std::size_t i = 0; i < options.relays; ++i) {
    const int fd = io::bind_udp(io::parse_address("127.0.0.1:0").value()).value();
    cluster.addresses.push_back(to_string(io::bound_address(fd)));
    close(fd);
    cluster.estate.hubs = {cluster.addresses.front()};
    or_throw(io::write_keyring(folder / "estate.toml", cluster.estate));
    const std::string config = folder / fmt::format("relay-{}.toml", i);
    std::ofstream(config) << fmt::format(
        "name = 'relay-{0}'\naddress = '{1}'\nlisten = '{1}'\nrelays = '{2}'\n"
        "http = '127.0.0.1:0'\nkeyring = 'keyring.toml'\nuplink = '{3}'\n{4}",
        i, cluster.addresses.back(), cluster.addresses.front(), options.uplink,
        options.hub ? "estate = 'estate.toml'\n" : "");
    const cpu_set_t cpu = cluster.cpus.emplace_back(reserve_cpu());
    cluster.relays.push_back(lab::Child::start("relay", "relay", [&]() -> Result<> {
                               sched_setaffinity(0, sizeof cpu, &cpu);
                               execl(options.program.c_str(), "leash", "relay", config.c_str(),
                                     nullptr);
                               return fail("cannot run {}", options.program);
                             }).value());
  }
  return cluster;
}

std::vector<std::jthread> start_busy_loops(const Options& options, const Cluster& cluster) {
  std::vector<std::jthread> loops;
  for (const cpu_set_t& cpu : cluster.cpus) {
    for (int i = 0; i < options.busy_loops; ++i) {
      loops.emplace_back([cpu](const std::stop_token& stop) {
        sched_setaffinity(0, sizeof cpu, &cpu);
        while (!stop.stop_requested()) {
        }
      });
    }
  }
  return loops;
}

// Runs every `threads`th node, from `first`, and measures from `start` on. One more runs the flood.
Tally drive(const Options& options, const Cluster& cluster, Trips& trips, std::size_t first,
            Instant start) {
  io::Loop loop;
  Tally tally;
  Lines lines(options.line_mbit_s);
  Stage stage{loop,
              trips,
              tally,
              lines,
              cluster.addresses,
              std::string(options.frame_kb * 1000, 'j'),
              options.expire_after_ms * 1ms,
              !options.single_packets,
              options.in_step,
              options.model};
  const auto key = [&](wire::Role role, std::size_t index) {
    if (options.hub && role == wire::Role::kRobot) {
      const std::string site = fmt::format("c{}", index / kRobotsOfACustomer);
      return io::derive_key(cluster.estate.secrets.back(),
                            {.name = fmt::format("{}/{}", site, index), .site = site});
    }
    return io::derive_key(cluster.keyring.secrets.back(),
                          {fmt::format("{}s:{}", io::to_string(role), index), role});
  };
  std::vector<std::unique_ptr<wire::Node>> nodes;
  if (first == options.threads) {
    nodes.push_back(make_flood(stage, options.flood, key(wire::Role::kRobot, 1'000'000)));
    first = SIZE_MAX;
  }
  for (std::size_t i = first; i < options.servers * options.relays; i += options.threads) {
    nodes.push_back(make_server(stage, key(wire::Role::kServer, i)));
  }
  for (std::size_t i = first; i < options.robots * options.relays; i += options.threads) {
    nodes.push_back(make_robot(stage, key(wire::Role::kRobot, i), i));
  }
  io::Timer begin(loop, [&] { tally = {.link_times = std::move(tally.link_times)}; });
  io::Timer end(loop, [&] { loop.stop(); });
  begin.set(start);
  end.set(start + options.duration_s * 1s);
  // The thread never sleeps. On loopback the relay would pay for waking it, as it would not pay for
  // waking another machine.
  std::function<void()> spin = [&] {
    lines.send_due();
    loop.post(spin);
  };
  spin();
  loop.run();
  return tally;
}

double cpu_seconds(const std::vector<lab::Child>& processes) {
  double sum = 0;
  for (const lab::Child& process : processes) {
    clockid_t clock{};
    timespec time{};
    clock_getcpuclockid(process.pid(), &clock);
    clock_gettime(clock, &time);
    sum += static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
  }
  return sum;
}

double resident_mb(const lab::Child& process) {
  double mapped = 0;
  double resident = 0;
  std::ifstream(fmt::format("/proc/{}/statm", process.pid())) >> mapped >> resident;
  return resident * getpagesize() / 1e6;
}

void print_times(std::string_view what, const std::vector<Tally>& tallies,
                 std::vector<Duration> Tally::*field, double seconds) {
  std::vector<Duration> times;
  for (const Tally& tally : tallies) {
    times.insert(times.end(), (tally.*field).begin(), (tally.*field).end());
  }
  std::ranges::sort(times);
  const auto at = [&](std::size_t thousandths) {
    return times.empty() ? 0 : times[(times.size() - 1) * thousandths / 1000].count();
  };
  fmt::print("{:<17}{:>7.0f} a second; p50 {} us, p90 {} us, p99 {} us, p99.9 {} us\n", what,
             static_cast<double>(times.size()) / seconds, at(500), at(900), at(990), at(999));
}

void run(const Options& options) {
  std::string folder = fs::temp_directory_path() / "relay-load-XXXXXX";
  if (mkdtemp(folder.data()) == nullptr) throw std::runtime_error("cannot make " + folder);
  Cluster cluster = start_relays(options, folder);
  const std::vector<std::jthread> busy_loops = start_busy_loops(options, cluster);
  const io::Clock& clock = io::system_clock();
  const Instant start = clock.now() + options.warmup_s * 1s;
  Trips trips(options.robots * options.relays);
  std::vector<std::future<Tally>> threads;
  threads.reserve(options.threads + 1);
  for (std::size_t i = 0; i < options.threads + (options.flood.kind == "none" ? 0 : 1); ++i) {
    threads.push_back(std::async(std::launch::async,
                                 [&, i] { return drive(options, cluster, trips, i, start); }));
  }
  clock.sleep_until(start);
  fs::remove_all(folder);
  const double cpu_before = cpu_seconds(cluster.relays);
  clock.sleep_until(start + options.duration_s * 1s);
  const double cpu = cpu_seconds(cluster.relays) - cpu_before;

  std::vector<Tally> tallies;
  tallies.reserve(threads.size());
  for (std::future<Tally>& thread : threads) tallies.push_back(thread.get());
  for (lab::Child& relay : cluster.relays) {
    if (const auto ended = relay.poll()) {
      throw std::runtime_error("a relay " + ended->describe() + ", so nothing was measured");
    }
  }
  const auto sum = [&](std::uint64_t Tally::*field) {
    double total = 0;
    for (const Tally& tally : tallies) total += static_cast<double>(tally.*field);
    return total;
  };
  if (sum(&Tally::frames_sent) == 0) {
    throw std::runtime_error("no relay asked for a frame, so nothing was measured");
  }
  const double relay_seconds = options.duration_s * static_cast<double>(options.relays);
  const double robot_seconds = relay_seconds * static_cast<double>(options.robots);
  fmt::print("each relay: {:.1f}% of a core, {:.0f} MB\n", 100 * cpu / relay_seconds,
             resident_mb(cluster.relays.front()));
  fmt::print("each robot: {:.2f} frames and {:.1f} kB a second, {:.1f}% of ticks fresh\n",
             sum(&Tally::frames_sent) / robot_seconds,
             sum(&Tally::radio_bytes) / robot_seconds / 1000,
             100 * sum(&Tally::fresh_ticks) / sum(&Tally::ticks));
  fmt::print("on a plan: {:.0f} robots for each relay\n",
             static_cast<double>(options.robots) * sum(&Tally::fresh_ticks) / sum(&Tally::ticks));
  std::vector<Duration> links;
  for (const Tally& tally : tallies)
    links.insert(links.end(), tally.link_times.begin(), tally.link_times.end());
  fmt::print("linked: {} robots, the last after {} ms\n", links.size(),
             std::ranges::max(links) / 1ms);
  print_times("frame to server", tallies, &Tally::frame_times, relay_seconds);
  print_times("answer to robot", tallies, &Tally::answer_times, relay_seconds);
  print_times("both", tallies, &Tally::plan_times, relay_seconds);
  print_times("heartbeat's echo", tallies, &Tally::echo_times, relay_seconds);
}

}  // namespace
}  // namespace leash::bench

int main(int argc, char** argv) try {
  leash::bench::Options options;
  CLI::App app("Measures relays under the load of many robots and servers.");
  app.footer("Example:\n  relay_load --robots 1000 --uplink all");
  app.option_defaults()->always_capture_default();
  const auto count = CLI::Range(1, 100'000);
  app.add_option("--relays", options.relays, "With several, each also holds standbys")
      ->check(count);
  app.add_option("--robots", options.robots, "For each relay")->check(count);
  app.add_option("--servers", options.servers, "For each relay. 0: half as many as robots");
  app.add_option("--uplink", options.uplink)->check(CLI::IsMember({"paced", "all"}));
  app.add_option("--frame-kb", options.frame_kb)->check(CLI::Range(1, 524));
  app.add_option("--expire-after-ms", options.expire_after_ms)->check(CLI::Range(500, 2000));
  app.add_flag("--single-packets", options.single_packets,
               "Frames come packet by packet, as if no network card joined them");
  app.add_option("--line-mbit-s", options.line_mbit_s,
                 "Each robot's packets come spaced out to this rate. 0: in bursts")
      ->check(CLI::Range(0.0, 1e4));
  app.add_flag("--in-step", options.in_step, "All cameras fire at the same instant");
  app.add_flag("--hub", options.hub, "The relays are hubs, and each four robots a customer");
  app.add_option("--flood", options.flood.kind,
                 "Of the first relay: first hellos, handshakes under a wrong key, or all that a "
                 "valid key may send")
      ->check(CLI::IsMember({"none", "hellos", "handshakes", "key"}));
  app.add_option("--flood-hosts", options.flood.hosts, "Addresses of loopback")
      ->check(CLI::Range(1, 10'000));
  app.add_option("--flood-packets", options.flood.packets_each_s, "Hellos a second");
  app.add_option("--median-ms", options.model.median_ms, "Of a call with one frame")
      ->check(CLI::Range(1, 450));
  app.add_option("--batch", options.model.batch, "The most frames in a call")
      ->check(CLI::Range(1, 64));
  app.add_option("--pod", options.model.pod, "GPUs behind each server")->check(CLI::Range(1, 64));
  app.add_option("--slots", options.model.slots, "Of each GPU")->check(CLI::Range(1, 256));
  app.add_option("--busy-loops", options.busy_loops, "That share each relay's core")
      ->check(CLI::Range(0, 100));
  app.add_option("--threads", options.threads, "Of the load")->check(count);
  app.add_option("--warmup-s", options.warmup_s)->check(count);
  app.add_option("--duration-s", options.duration_s)->check(count);
  app.add_option("--program", options.program, "The `leash` to measure")->check(CLI::ExistingFile);
  CLI11_PARSE(app, argc, argv);
  if (options.servers == 0) options.servers = (options.robots + 1) / 2;

  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  leash::bench::run(options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "relay_load: %s\n", error.what());
  return 2;
}
