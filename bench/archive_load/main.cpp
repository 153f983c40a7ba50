// Loads a real archive, in a process of its own on four cores, with robots that speak its protocol:
//
//   log_day /tmp/log 3 500 13
//   archive_load /tmp/log EMPTY_FOLDER DRIVING BEHIND SECONDS [CHECKS [ARCHIVE_CONFIG]]
//
// Those that drive write 100 MB a day, and call as real robots do. Those that are behind send the
// log's sealed segments at 64 kB/s, with no end. After each, they have CHECKS older ones read back:
// a robot with no backlog asks for six. The config is read only for its [bucket].
#include "retention/channel.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <deque>
#include <thread>

#include "archive/service.h"
#include "base/random.h"
#include "base/time.h"
#include "host/common_config.h"
#include "io/disk/descriptor.h"
#include "io/disk/posix_disk.h"
#include "log/segment.h"

namespace leash {
namespace {

using retention::kPieceBytes;
using retention::Request;

constexpr int kArchiveCores = 4;
constexpr int kCallingThreads = 8;
constexpr double kDrivingBytesPerS = 100e6 / 86'400;
constexpr double kPacedBytesPerS = 64'000;
constexpr const char* kAddress = "127.0.0.1:28310";

struct Sample {
  Request offer;
  std::string bytes;
};

std::atomic<std::int64_t> calls, failures, sealed_bytes, not_in_bucket;
int checks_per_segment = 0;

class Caller {
 public:
  Caller(io::Loop& loop, io::NodeKey key, const std::vector<Sample>& log, bool is_behind,
         std::uint64_t seed)
      : loop_(loop), key_(std::move(key)), log_(log), is_behind_(is_behind), random_(seed) {
    timer_.set(started_ + from_seconds(random_.uniform(0, is_behind ? 10 : 20)));
  }

  // The furthest that the archive has been behind it.
  [[nodiscard]] Duration worst_lag(Instant now) const { return std::max(worst_, now - known_); }

 private:
  void call() {
    ++calls;
    began_ = loop_.clock().now();
    has_asked_ = false;
    channel_.emplace(loop_, io::tcp::socket(loop_.context()), 15s);
    channel_->connect(io::parse_address(kAddress).value(), [this](const Result<>& connected) {
      if (!connected) return hang_up(false);
      channel_->prove(key_, [this](const Result<>& proven) { proven ? go_on() : hang_up(false); });
    });
  }

  void hang_up(bool well) {
    const Instant now = loop_.clock().now();
    channel_.reset();
    if (well) worst_ = std::max(worst_, now - std::exchange(known_, began_));
    if (!well) ++failures;
    if (!well && is_behind_) sent_ = 0;
    timer_.set(now + from_seconds(random_.uniform(10, 30)));
  }

  std::optional<Request> next_request() {
    if (checks_due_ > 0) return log_[checks_due_ % segment_].offer;
    if (segment_ == log_.size()) return {};
    const Sample& sample = log_[segment_];
    Request request;
    if (!std::exchange(has_asked_, true))
      return is_behind_ ? sample.offer : retention::offer_of({sample.offer.offer().name()});
    if (is_behind_) {
      request.set_piece(sample.bytes.substr(sent_, kPieceBytes));
      sent_ += request.piece().size();
      return request;
    }
    const auto due = static_cast<std::size_t>(to_seconds(began_ - started_) * kDrivingBytesPerS);
    if (sent_ >= due) return {};
    retention::Offer& offer = *request.mutable_offer();
    offer.set_name(sample.offer.offer().name());
    offer.mutable_part()->set_offset(sent_);
    offer.mutable_part()->set_bytes(sample.bytes.substr(sent_, std::min(kPieceBytes, due - sent_)));
    sent_ += offer.part().bytes().size();
    return request;
  }

  void go_on() {
    const std::optional<Request> request = next_request();
    if (!request) return hang_up(true);
    const std::string message = request->SerializeAsString();
    const Instant next =
        loop_.clock().now() + from_seconds(static_cast<double>(message.size()) / kPacedBytesPerS);
    channel_->send(message, [this, next](const Result<>& sent) {
      if (!sent) return hang_up(false);
      channel_->receive([this, next](const Result<std::string>& said) { on_reply(said, next); });
    });
  }

  void on_reply(const Result<std::string>& said, Instant next) {
    retention::Reply reply;
    if (!said || !reply.ParseFromString(*said) || reply.kind() == retention::Reply::REFUSED)
      return hang_up(false);
    not_in_bucket += reply.kind() == retention::Reply::NOT_IN_BUCKET;
    if (checks_due_ > 0) {
      --checks_due_;
    } else if (reply.kind() == retention::Reply::CONFIRMED ||
               reply.kind() == retention::Reply::NOT_IN_BUCKET) {
      checks_due_ = checks_per_segment;
      sealed_bytes += std::ssize(log_[segment_++].bytes);
      sent_ = 0;
      has_asked_ = false;
    }
    timer_.set(next);
  }

  io::Loop& loop_;
  const io::NodeKey key_;
  const std::vector<Sample>& log_;
  const bool is_behind_;
  Random random_;
  const Instant started_ = loop_.clock().now();
  Instant began_;
  Instant known_ = started_;
  Duration worst_{};
  std::size_t segment_ = 0;
  std::size_t sent_ = 0;
  int checks_due_ = 0;
  bool has_asked_ = false;
  std::optional<retention::TlsChannel> channel_;
  io::Timer timer_{loop_, [this] { channel_ ? go_on() : call(); }};
};

void keep_to_cores(bool archives) {
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  for (int core = 0, seen = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores) && (seen++ < kArchiveCores) != archives) CPU_CLR(core, &cores);
  }
  sched_setaffinity(0, sizeof cores, &cores);
}

[[noreturn]] void serve(const archive::ServiceConfig& config) {
  keep_to_cores(true);
  io::Loop loop;
  archive::Service service(
      loop, config, [](const io::Claim&) { return Result<>(); },
      [](const std::string& warning) { fmt::print(stderr, "{}\n", warning); });
  or_throw(service.start());
  loop.run();
  std::abort();
}

double busy_s(pid_t process) {
  clockid_t clock{};
  timespec time{};
  clock_getcpuclockid(process, &clock);
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

std::vector<Sample> read_log(const char* folder) {
  const std::unique_ptr<io::Disk> disk = or_throw(io::open_disk(folder));
  std::vector<Sample> log;
  for (const log::Segment& one : or_throw(log::list_segments(*disk))) {
    log.push_back({retention::offer_of({one.name, one.bytes},
                                       or_throw(retention::sha256_of(*disk, one.name))),
                   or_throw(disk->read(one.name, 0, one.bytes))});
  }
  return log;
}

void run(const std::vector<Sample>& log, const char* folder, int driving, int behind, int seconds,
         std::shared_ptr<archive::Bucket> bucket) {
  archive::ServiceConfig config{.listen = kAddress,
                                .folder = folder,
                                .keyring = io::new_keyring(),
                                .bucket = std::move(bucket)};
  const pid_t archive = fork();
  if (archive == 0) serve(config);
  keep_to_cores(false);
  io::allow_most_descriptors();
  std::deque<io::Loop> loops(kCallingThreads);
  std::deque<Caller> callers;
  for (int i = 0; i < driving + behind; ++i) {
    callers.emplace_back(
        loops[i % kCallingThreads],
        or_throw(io::issue_key(config.keyring, fmt::format("robot-{}", i), wire::Role::kRobot)),
        log, i >= driving, i);
  }
  std::vector<std::jthread> threads;
  threads.reserve(loops.size());
  for (io::Loop& loop : loops) threads.emplace_back([&loop] { loop.run(); });
  // By then each robot that is behind has sent one segment.
  constexpr int kRampS = 25;
  std::this_thread::sleep_for(kRampS * 1s);
  const std::int64_t bytes_before = sealed_bytes;
  const double busy_before = busy_s(archive);
  std::this_thread::sleep_for(seconds * 1s);
  const double cores = (busy_s(archive) - busy_before) / seconds;
  const double mb_s = static_cast<double>(sealed_bytes - bytes_before) / 1e6 / seconds;
  for (io::Loop& loop : loops) loop.stop();
  threads.clear();

  Duration worst{};
  const Instant now = io::system_clock().now();
  for (int i = 0; i < driving; ++i) worst = std::max(worst, callers[i].worst_lag(now));
  rusage use{};
  kill(archive, SIGKILL);
  wait4(archive, nullptr, 0, &use);
  fmt::print(
      "{} of {} calls failed; the worst driving robot was {:.0f} s behind; backlog {:.1f} MB/s; "
      "{:.2f} cores; {} MB of memory; {} replies did not wait for the "
      "bucket\n",
      failures.load(), calls.load(), to_seconds(worst), mb_s, cores, use.ru_maxrss / 1000,
      not_in_bucket.load());
}

}  // namespace
}  // namespace leash

int main(int argc, char** argv) try {
  using namespace leash;
  if (argc < 6 || argc > 8)
    throw std::invalid_argument(
        "give LOG EMPTY_FOLDER DRIVING BEHIND SECONDS [CHECKS [ARCHIVE_CONFIG]]");
  if (argc > 6) checks_per_segment = std::stoi(argv[6]);
  run(read_log(argv[1]), argv[2], std::stoi(argv[3]), std::stoi(argv[4]), std::stoi(argv[5]),
      argc > 7 ? or_throw(host::load_config(argv[7], archive::read_only_bucket)) : nullptr);
} catch (const std::exception& error) {
  std::fprintf(stderr, "archive_load: %s\n", error.what());
  return 2;
}
