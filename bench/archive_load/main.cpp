// Loads a real archive, in a process of its own on four cores, with robots that speak its protocol:
//
//   log_day /tmp/log 3 500 13
//   archive_load /tmp/log EMPTY_FOLDER DRIVING BEHIND SECONDS [CHECKS [ARCHIVE_CONFIG]]
//
// All write 100 MB a day, and call as retention/custodian.cpp does. Those that are behind have met
// an empty archive: each sends all of its open segment, its newest sealed one, and then the log's
// others in turns, at 64 kB/s. After each, they have CHECKS older ones read back: a robot with no
// backlog asks for six. The config is read only for its [bucket].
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
constexpr Duration kTurn = 10s;
constexpr const char* kAddress = "127.0.0.1:26310";

struct Sample {
  Request offer;
  std::string bytes;
};

std::atomic<std::int64_t> calls, failures, taken_bytes, not_in_bucket;
int checks_per_segment = 0;

class Caller {
 public:
  Caller(io::Loop& loop, io::NodeKey key, const std::vector<Sample>& log, bool is_behind,
         std::uint64_t seed)
      : loop_(loop), key_(std::move(key)), log_(log), is_behind_(is_behind), random_(seed) {
    if (is_behind) written_ = random_.uniform(0, static_cast<double>(open().bytes.size()));
    timer_.set(started_ + from_seconds(random_.uniform(0, 20)));
  }

  // The furthest that the archive has been behind its newest records.
  [[nodiscard]] Duration worst_lag(Instant now) const { return std::max(worst_, now - known_); }

 private:
  enum class Step : std::uint8_t { kQuestion, kNewest, kOffer, kPieces, kNewestAgain };

  // The log's last may be short.
  [[nodiscard]] const Sample& open() const { return log_.end()[-2]; }
  [[nodiscard]] const Sample& sealed(std::size_t turn) const {
    return turn == 0 ? log_.end()[-3] : log_[turn - 1];
  }
  [[nodiscard]] bool has_backlog() const { return is_behind_ && segment_ + 2 < log_.size(); }

  void call() {
    ++calls;
    began_ = loop_.clock().now();
    step_ = Step::kQuestion;
    channel_.emplace(loop_, io::tcp::socket(loop_.context()), 15s);
    channel_->connect(io::parse_address(kAddress).value(), [this](const Result<>& connected) {
      if (!connected) return hang_up(false);
      channel_->prove(key_, [this](const Result<>& proven) { proven ? go_on() : hang_up(false); });
    });
  }

  void hang_up(bool well) {
    const Instant now = loop_.clock().now();
    channel_.reset();
    failures += !well;
    Duration pause = from_seconds(random_.uniform(10, 30));
    if (!std::exchange(failed_before_, !well) && !well) pause = pause / 2 - (now - began_);
    timer_.set(well && has_backlog() && !is_crowded_ ? now : now + pause);
  }

  void begin_newest(Step step) {
    step_ = step;
    read_at_ = loop_.clock().now();
  }

  std::optional<Request> next_part() {
    const auto due = std::min(
        open().bytes.size(),
        static_cast<std::size_t>(written_ + to_seconds(read_at_ - started_) * kDrivingBytesPerS));
    if (open_sent_ >= due) {
      worst_ = std::max(worst_, loop_.clock().now() - std::exchange(known_, read_at_));
      return {};
    }
    Request request;
    retention::Offer& offer = *request.mutable_offer();
    offer.set_name(open().offer.offer().name());
    offer.mutable_part()->set_offset(open_sent_);
    offer.mutable_part()->set_bytes(
        open().bytes.substr(open_sent_, std::min(kPieceBytes, due - open_sent_)));
    return request;
  }

  std::optional<Request> next_request() {
    if (step_ == Step::kQuestion) {
      begin_newest(Step::kNewest);
      return retention::offer_of({sealed(0).offer.offer().name()});
    }
    if (step_ == Step::kNewest) {
      if (std::optional<Request> part = next_part(); part || !has_backlog()) return part;
      step_ = Step::kOffer;
    }
    if (step_ == Step::kOffer) {
      if (checks_due_ > 0) return sealed(checks_due_ % segment_).offer;
      const bool has_room = loop_.clock().now() < began_ + kTurn && !is_crowded_;
      if (segment_ == 0 || (has_backlog() && has_room)) {
        step_ = Step::kPieces;
        sent_ = 0;
        return sealed(segment_).offer;
      }
      begin_newest(Step::kNewestAgain);
    }
    if (step_ == Step::kNewestAgain) return next_part();
    Request request;
    request.set_piece(sealed(segment_).bytes.substr(sent_, kPieceBytes));
    sent_ += request.piece().size();
    return request;
  }

  void go_on() {
    const std::optional<Request> request = next_request();
    if (!request) return hang_up(true);
    const std::string message = request->SerializeAsString();
    part_bytes_ = request->offer().part().bytes().size();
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
    is_crowded_ = reply.crowded();
    if (reply.kind() == retention::Reply::APPENDED) {
      open_sent_ += part_bytes_;
      taken_bytes += static_cast<std::int64_t>(part_bytes_);
    } else if (step_ == Step::kOffer) {
      --checks_due_;
    } else if (reply.kind() == retention::Reply::CONFIRMED ||
               reply.kind() == retention::Reply::NOT_IN_BUCKET) {
      checks_due_ = checks_per_segment;
      taken_bytes += std::ssize(sealed(segment_++).bytes);
      step_ = Step::kOffer;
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
  Instant read_at_;  // When it looked how long its open segment was.
  Instant known_ = started_;
  Duration worst_{};
  Step step_ = Step::kQuestion;
  double written_ = 0;  // Of its open segment, at the start.
  std::size_t open_sent_ = 0;
  std::size_t part_bytes_ = 0;
  std::size_t segment_ = 0;
  std::size_t sent_ = 0;
  int checks_due_ = 0;
  bool is_crowded_ = false;
  bool failed_before_ = false;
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
  constexpr int kRampS = 40;
  std::this_thread::sleep_for(kRampS * 1s);
  const std::int64_t bytes_before = taken_bytes;
  const double busy_before = busy_s(archive);
  std::this_thread::sleep_for(seconds * 1s);
  const double cores = (busy_s(archive) - busy_before) / seconds;
  const double mb_s = static_cast<double>(taken_bytes - bytes_before) / 1e6 / seconds;
  for (io::Loop& loop : loops) loop.stop();
  threads.clear();

  const Instant now = io::system_clock().now();
  std::vector<double> lags;
  lags.reserve(callers.size());
  for (const Caller& caller : callers) lags.push_back(to_seconds(caller.worst_lag(now)));
  std::ranges::sort(lags);
  rusage use{};
  kill(archive, SIGKILL);
  wait4(archive, nullptr, 0, &use);
  fmt::print(
      "{} of {} calls failed; the newest records were {:.0f} s behind at the median robot, "
      "{:.0f} s at the worst, and over a minute at {}; took {:.1f} MB/s; {:.2f} cores; {} MB of "
      "memory; {} replies did not wait for the bucket\n",
      failures.load(), calls.load(), lags[lags.size() / 2], lags.back(),
      lags.end() - std::ranges::upper_bound(lags, 60), mb_s, cores, use.ru_maxrss / 1000,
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
