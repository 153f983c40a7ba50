#include "bases/bench_terminal.h"

#include <poll.h>
#include <termios.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <future>
#include <thread>

#include "host/robot/real_time.h"
#include "io/disk/posix_disk.h"

namespace leash::bases {
namespace {

constexpr std::array kEndingSignals{SIGINT, SIGTERM, SIGHUP, SIGQUIT, SIGTSTP, SIGPIPE};
// A key that is held repeats more often than this, once it has begun to.
constexpr Duration kKeyRepeatsWithin = 250ms;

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
    if (!keys.empty()) repeats_ = std::exchange(pressed_, now) > now - kKeyRepeatsWithin;
    return repeats_ && pressed_ > now - kKeyRepeatsWithin ? Wish::kGo : Wish::kPause;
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
  bool repeats_ = false;
};

}  // namespace

Result<std::string> run_bench_test_at_terminal(io::Loop& loop, host::MotorBase& base,
                                               const BenchOdometry& odometry,
                                               const BenchClaims& claims, int trials,
                                               const std::filesystem::path& log_folder) {
  termios modes{};
  if (tcgetattr(STDIN_FILENO, &modes) != 0) {
    return fail("the test drives the wheels, so it needs a person at a terminal; over ssh, add -t");
  }
  // A robot would command the same wheels. It cannot run while the test has its log.
  const auto lock = exists(log_folder) ? io::make_disk(log_folder) : nullptr;
  if (!lock)
    return fail("stop the robot first, and run the test as its user ({})", lock.error().message);
  Terminal terminal(modes);
  std::future<Result<std::string>> outcome = std::async(std::launch::async, [&] {
    host::run_urgently(pthread_self());  // Without it, trials with late commands are made again.
    return run_bench_test(loop.clock(), base, odometry, terminal, claims, trials);
  });
  const std::jthread looping([&] { loop.run(); });
  outcome.wait();
  loop.post([&] { loop.stop(); });
  return outcome.get();
}

}  // namespace leash::bases
