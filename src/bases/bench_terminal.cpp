#include "bases/bench_terminal.h"

#include <fmt/format.h>
#include <poll.h>
#include <termios.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <future>
#include <thread>

#include "base/try.h"
#include "host/order_file.h"
#include "host/robot/motors/restraints.h"
#include "host/robot/threads/real_time.h"
#include "io/disk/posix_disk.h"
#include "io/thread.h"
#include "robot/obedience.h"

namespace leash::bases {
namespace {

constexpr std::array kEndingSignals{SIGINT, SIGTERM, SIGHUP, SIGQUIT, SIGTSTP, SIGPIPE};
// A key that is held repeats more often than this, once it has begun to.
constexpr Duration kKeyRepeatsWithin = 250ms;
// Neither a few taps nor the keys that a stalled link has saved up show that a person is there now.
constexpr Duration kKeyHeldAfter = 500ms;
constexpr std::size_t kMostKeysAtOnce = 16;

std::atomic<bool> is_told_to_end;  // NOLINT(*-avoid-non-const-global-variables): for the handler.

// A terminal tells of no key's release. So the test goes on only while the space bar repeats, which
// also ends when a remote terminal loses its connection.
class Terminal final : public Attendant {
 public:
  explicit Terminal(const termios& modes) : modes_(modes) {
    is_told_to_end = false;
    struct sigaction action {};
    action.sa_handler = [](int) { is_told_to_end = true; };
    for (std::size_t i = 0; i < kEndingSignals.size(); ++i) {
      sigaction(kEndingSignals[i], &action, &actions_[i]);
    }
  }
  Terminal(const Terminal&) = delete;
  Terminal& operator=(const Terminal&) = delete;
  ~Terminal() override {
    tcsetattr(STDIN_FILENO, TCSAFLUSH, &modes_);
    for (std::size_t i = 0; i < kEndingSignals.size(); ++i) {
      sigaction(kEndingSignals[i], &actions_[i], nullptr);
    }
  }

  void tell(const std::string& text) override { std::fputs(text.c_str(), stderr); }

  std::string ask(const std::string& question) override {
    tcflush(STDIN_FILENO, TCIFLUSH);  // What was typed before the question is no answer.
    tell(question);
    std::string line;
    while (!is_told_to_end && line.find('\n') == std::string::npos) line += read_keys(100ms);
    // Ctrl-Z and Ctrl-S would freeze the test with the wheels turning, so they become mere keys.
    termios raw = modes_;
    raw.c_lflag &= ~static_cast<tcflag_t>(ICANON | ECHO | ISIG | IEXTEN);
    raw.c_iflag &= ~static_cast<tcflag_t>(IXON);
    raw.c_cc[VMIN] = raw.c_cc[VTIME] = 0;
    if (is_told_to_end || tcsetattr(STDIN_FILENO, TCSAFLUSH, &raw) != 0) return "";
    return line.substr(0, line.find_last_not_of(" \r\n") + 1);
  }

  Wish wish(Instant now) override {
    const std::string keys = read_keys(0ms);
    if (is_told_to_end || keys.find_first_not_of(' ') != std::string::npos) return Wish::kEnd;
    if (pressed_ <= now - kKeyRepeatsWithin || keys.size() > kMostKeysAtOnce) held_since_ = now;
    if (!keys.empty()) pressed_ = now;
    return pressed_ >= held_since_ + kKeyHeldAfter ? Wish::kGo : Wish::kPause;
  }

 private:
  static std::string read_keys(Duration patience) {
    pollfd input{.fd = STDIN_FILENO, .events = POLLIN};
    if (poll(&input, 1, static_cast<int>(patience / 1ms)) <= 0) return "";
    std::array<char, 4096> keys{};
    const ssize_t size = read(STDIN_FILENO, keys.data(), keys.size());
    if (size > 0) return {keys.data(), static_cast<std::size_t>(size)};
    is_told_to_end = true;
    return "";
  }

  const termios modes_;
  std::array<struct sigaction, kEndingSignals.size()> actions_{};
  Instant pressed_ = Instant::min();
  Instant held_since_;
};

// The test does not know where the robot is, so it leaves an order for an area to the attendant.
Result<> check_unrestrained(const host::RobotConfig& robot, Attendant& attendant) {
  std::vector<std::string> standing;
  const auto binds = [&](const orders::Restraint& restraint) {
    return restraint.terms.um_s < robot.options.limits.linear.max_per_s;
  };
  const orders::Set saved = TRY(host::read_saved_restraints(robot.log_folder));
  for (const orders::Restraint& restraint : saved.all()) {
    if (binds(restraint)) standing.push_back(restraint.describe());
  }
  orders::Carrier carrier({TRY(host::read_orders(robot.log_folder / "orders"))});
  for (const wire::Order& order : carrier.book({}).orders()) {
    const std::optional<orders::Restraint> restraint = robot::restraint_of(order);
    if (!restraint || !binds(*restraint) || !orders::selects(order, robot.options.name)) continue;
    if (orders::has_area(order)) {
      attendant.tell(fmt::format("Do not test in the area of {}.\n", restraint->describe()));
    } else {
      standing.push_back(restraint->describe());
    }
  }
  if (standing.empty()) return {};
  return fail("the robot is under {}; start the robot, have that lifted, and stop the robot again",
              fmt::join(standing, ", and "));
}

}  // namespace

Result<std::string> run_bench_test_at_terminal(io::Loop& loop, host::MotorBase& base,
                                               const BenchOdometry& odometry,
                                               const BenchClaims& claims, int trials,
                                               const host::RobotConfig& robot) {
  termios modes{};
  if (tcgetattr(STDIN_FILENO, &modes) != 0) {
    return fail("the test drives the wheels, so it needs a person at a terminal; over ssh, add -t");
  }
  // A robot would command the same wheels. It cannot run while the test has its log.
  const auto lock = exists(robot.log_folder) ? io::make_disk(robot.log_folder) : nullptr;
  if (!lock)
    return fail("stop the robot first, and run the test as its user ({})", lock.error().message);
  Terminal terminal(modes);
  TRY(check_unrestrained(robot, terminal));
  std::future<Result<std::string>> outcome = std::async(std::launch::async, [&] {
    host::run_urgently(pthread_self());  // Without it, trials with late commands are made again.
    return run_bench_test(loop.clock(), base, odometry, terminal, claims, trials);
  });
  const std::jthread looping([&] {
    io::begin_thread("leash-control");
    loop.run();
  });
  outcome.wait();
  loop.post([&] { loop.stop(); });
  return outcome.get();
}

}  // namespace leash::bases
