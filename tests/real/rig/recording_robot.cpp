// A robot on the C++ library, whose base records each command and can freeze the whole process at a
// chosen place. recording.py starts it, and says what the options and orders mean.
//   recording_robot CONFIG RECORD_FD [OPTION=NUMBER ...]
// Times are microseconds of CLOCK_BOOTTIME, and speeds are millionths.
#include <leash/robot.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cmath>
#include <cstring>
#include <fstream>
#include <iostream>
#include <map>
#include <random>
#include <sstream>
#include <thread>
#include <utility>

namespace {

using Int = long long;
using Time = leash::RobotClock::time_point;

Int micros(Time time) { return time.time_since_epoch().count(); }
Time at(Int us) { return Time(std::chrono::microseconds(us)); }
Int now() { return micros(leash::RobotClock::now()); }

void sleep_until(Int us) {
  const timespec time{us / 1'000'000, us % 1'000'000 * 1000};
  while (clock_nanosleep(CLOCK_BOOTTIME, TIMER_ABSTIME, &time, nullptr) == EINTR) {
  }
}

void ask_for_priority(int priority) {
  const sched_param parameters{priority};
  pthread_setschedparam(pthread_self(), SCHED_FIFO, &parameters);
}

std::map<std::string, Int> options;
Int option(const char* key, Int otherwise = 0) {
  return options.contains(key) ? options.at(key) : otherwise;
}

// The record is in the test's memory, so writing it never waits.
enum Kind { kCommand = 1, kLoss, kPause, kStall, kRenewal };
struct Entry {
  std::atomic<Int> kind;
  Int values[7];
};
constexpr int kEntries = 1 << 16;
Entry* record;

void note(Kind kind, std::initializer_list<Int> values) {
  static std::atomic<int> used = 0;
  const int i = used++;
  if (i >= kEntries) return;
  std::copy(values.begin(), values.end(), record[i].values);
  record[i].kind = kind;
}

timer_t waker;

// As by `kill -STOP`. A timer continues the process.
void pause_process(Int us) {
  const Int from = now();
  const itimerspec when{{0, 0}, {us / 1'000'000, us % 1'000'000 * 1000}};
  timer_settime(waker, 0, &when, nullptr);
  raise(SIGSTOP);
  note(kPause, {from, now()});
}

void note_stalls() {
  ask_for_priority(41);
  for (Int last = now();;) {
    sleep_until(last + 1000);
    const Int time = now();
    if (time - last > 1400) note(kStall, {last, time});
    last = time;
  }
}

enum Place { kNowhere, kBeforeDecision, kBeforeWrite, kAfterWrite };
enum Aim { kAnyTick, kRising, kFalling, kCruise };
std::atomic<Int> aim_place, aim_tick, aim_us, aim_speed;

void pause_if_aimed(Place place, Int from, Int to) {
  if (aim_place != place || std::abs(from) < aim_speed) return;
  const bool hit[] = {true, std::abs(to) > std::abs(from), std::abs(to) < std::abs(from),
                      to == from && to != 0};
  if (!hit[aim_tick]) return;
  aim_place = kNowhere;
  pause_process(aim_us);
}

// The wheels take each command at once. They brake by themselves from `valid_until`, or after the
// timeout.
class Base : public leash::DeadlineMotorBase {
 public:
  std::atomic<bool> lose_next = false;
  std::atomic<bool> quick_next = false;
  std::atomic<Int> wedged_until = 0;

  Base() {
    sem_init(&handed_over_, 0, 0);
    if (hand_max_ > 0) std::thread([this] { forward(); }).detach();
  }

  [[nodiscard]] std::pair<double, double> wheels(Int time) const {
    const double lapsed_s = std::max<Int>(0, time - lapses_) / 1e6;
    const auto braked = [&](double speed, double rate) {
      return std::copysign(std::max(0.0, std::abs(speed) - rate * lapsed_s), speed);
    };
    return {braked(v_ / 1e6, 4), braked(w_ / 1e6, 6)};
  }

  bool at_rest() noexcept override {
    pause_if_aimed(kBeforeDecision, sent_before_, sent_);
    return now() >= wedged_until && wheels(now()) == std::pair(0.0, 0.0);
  }

  void send(const leash::MotorCommand& command) noexcept override {
    const Int v = std::llround(command.linear_m_s * 1e6);
    const Int began = now();
    pause_if_aimed(kBeforeWrite, sent_, v);
    left_ = 0;
    handed_ = command;
    handed_at_ = began;
    if ((v != 0 || command.angular_rad_s != 0) && lose_next.exchange(false)) {
      note(kLoss, {began});
    } else if (hand_max_ > 0) {
      sem_post(&handed_over_);
    } else {
      deliver();
    }
    pause_if_aimed(kAfterWrite, sent_, v);
    sent_before_ = std::exchange(sent_, v);
  }

  std::optional<Time> left_at() noexcept override {
    if (!says_left_) return std::nullopt;
    return left_ != 0 ? at(left_) : handed_.accept_by + std::chrono::microseconds(1);
  }

  bool takes_renewals() noexcept override { return renews_; }

 private:
  void deliver() {
    const Int time = now(), until = micros(handed_.valid_until), by = micros(handed_.accept_by);
    const Int v = std::llround(handed_.linear_m_s * 1e6);
    const Int w = std::llround(handed_.angular_rad_s * 1e6);
    note(handed_.renewal ? kRenewal : kCommand, {time, v, w, until, by});
    if (timeout_ > 0 || time <= by) {
      lapses_ = timeout_ > 0 ? time + timeout_ : until;
      v_ = v;
      w_ = w;
    }
    left_ = time;
  }

  // A driver's thread.
  void forward() {
    ask_for_priority(39);
    std::mt19937 dice(1);
    for (;;) {
      while (sem_wait(&handed_over_) != 0) {
      }
      const Int takes = hand_min_ + dice() % (hand_max_ - hand_min_ + 1);
      const bool quick = sent_ < sent_before_ && sent_ < 800'000 && quick_next.exchange(false);
      sleep_until(std::max(handed_at_ + (quick ? 100 : takes), wedged_until.load()));
      deliver();
    }
  }

  const Int timeout_ = option("timeout_ms") * 1000;
  const Int hand_min_ = option("hand_min_us");
  const Int hand_max_ = option("hand_max_us");
  const bool renews_ = option("renews") != 0;
  const bool says_left_ = hand_max_ > 0 || option("says_left") != 0;
  std::atomic<Int> v_ = 0, w_ = 0, lapses_ = 0, left_ = 0;
  Int sent_ = 0, sent_before_ = 0, handed_at_ = 0;
  leash::MotorCommand handed_;
  sem_t handed_over_;
};

void obey(const std::string& line, leash::Robot& robot, Base& base) {
  std::istringstream in(line);
  std::string word;
  in >> word >> std::ws;
  if (std::string text; word == "task" && std::getline(in, text)) robot.set_task({text});
  if (word == "help") robot.ask_for_help({std::istreambuf_iterator<char>(in), {}});
  if (word == "quick") base.quick_next = true;
  if (word == "fail") base.lose_next = true;
  Int number = 0;
  in >> number;
  const Int end = now() + number;
  if (word == "stop") robot.set_local_stop(number != 0);
  if (word == "wedge") base.wedged_until = end;
  if (word == "pause") pause_process(number);
  if (word == "sleep") sleep_until(end);
  if (Int tick = 0, us = 0, speed = 0; word == "aim" && in >> tick >> us >> speed) {
    aim_tick = tick;
    aim_us = us;
    aim_speed = speed;
    aim_place = number;
  }
  while (word == "await" && aim_place != kNowhere && now() < end) sleep_until(now() + 200);
}

}  // namespace

int main(int argc, char** argv) {
  for (int i = 3; i < argc; ++i) {
    char* const equals = std::strchr(argv[i], '=');
    options[std::string(argv[i], equals)] = std::atoll(equals + 1);
  }
  record = static_cast<Entry*>(mmap(nullptr, kEntries * sizeof(Entry), PROT_READ | PROT_WRITE,
                                    MAP_SHARED | MAP_POPULATE, std::atoi(argv[2]), 0));
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = SIGCONT;
  timer_create(CLOCK_MONOTONIC, &event, &waker);
  std::thread(note_stalls).detach();

  std::ifstream file(std::getenv("FRAME"), std::ios::binary);
  const std::string jpeg{std::istreambuf_iterator<char>(file), {}};
  Base base;
  {
    leash::MotorBase& timed = base;
    leash::Robot robot =
        option("timeout_ms") > 0 ? leash::Robot(argv[1], timed) : leash::Robot(argv[1], base);
    const std::jthread camera([&](const std::stop_token& stop) {
      for (Int shutter = now(); !stop.stop_requested();) {
        sleep_until(shutter);
        robot.add_frame(at(shutter), jpeg, {0, 0, 0, 0, 0});
        while (shutter < now()) shutter += 66'667;
      }
    });
    for (std::string line; std::getline(std::cin, line);) obey(line, robot, base);
  }
  _exit(0);
}
