// A pretend robot that works for a dispatcher. It takes orders on standard input, one to a line,
// and tells what happens on standard output:
//
//   go NAME X Y              after the tasks that it has, drive there   -> done NAME VERSION
//   rush NAME PRIORITY       give that task more of a short pool
//   zone FROM_X TO_X SPEED   keep to this speed between those lines     -> zone FASTEST
//   model VERSION [FALLBACK] let this version plan                      -> version VERSION
#include <leash/robot.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <iostream>
#include <map>
#include <mutex>
#include <sstream>
#include <string>
#include <thread>
#include <utility>

#include "../robot/pretend.h"

namespace {

using namespace std::chrono_literals;

class Picker {
 public:
  explicit Picker(const char* config) : robot_(config, wheels_) {
    robot_.on_answer([this](const leash::Answer& answer) { hear(answer); });
  }

  void obey(const std::string& line) {
    const std::lock_guard lock(mutex_);
    std::istringstream words(line);
    std::string verb, name;
    words >> verb;
    if (std::string x, y; verb == "go" && words >> name >> x >> y) {
      names_[robot_.queue_task({"drive to x=" + x + " y=" + y})] = name;
    } else if (double priority = 0; verb == "rush" && words >> name >> priority) {
      for (const auto& [task, its_name] : names_) {
        if (its_name == name) robot_.set_priority(task, priority);
      }
    } else if (Zone zone; verb == "zone" && words >> zone.from_x >> zone.to_x >> zone.speed) {
      zone_ = zone;
    } else if (std::string fallback; verb == "model" && words >> name) {
      words >> fallback;
      robot_.set_model(name, fallback);
    } else {
      std::cerr << "no such order: " << line << '\n';
    }
  }

  void look() {
    const leash::RobotClock::time_point captured = leash::RobotClock::now();
    const std::vector<float> state = wheels_.odometry();
    robot_.add_frame(captured, take_picture(), state);
    robot_.add_odometry(captured, state[3], state[4]);
    mind_zone(state[0], std::abs(state[3]));
  }

 private:
  struct Zone {
    double from_x = 0, to_x = 0, speed = 0;
  };

  void hear(const leash::Answer& answer) {
    const std::lock_guard lock(mutex_);
    if (std::exchange(version_, answer.model_version) != answer.model_version) {
      std::cout << "version " << version_ << '\n';
    }
    if (answer.done) {
      std::cout << "done " << names_[answer.task] << ' ' << version_ << '\n';
      names_.erase(answer.task);
    }
  }

  void mind_zone(double x, double speed) {
    // It looks only 15 times a second, and needs room to brake.
    constexpr double kMarginM = 0.5;
    const std::lock_guard lock(mutex_);
    if (zone_.from_x >= zone_.to_x) return;
    const bool near = x > zone_.from_x - kMarginM && x < zone_.to_x + kMarginM;
    robot_.set_speed_limit(near ? zone_.speed : HUGE_VAL);
    if (x > zone_.from_x && x < zone_.to_x) {
      fastest_ = std::max(fastest_, speed);
    } else if (fastest_ > 0) {
      std::cout << "zone " << std::exchange(fastest_, 0) << '\n';
    }
  }

  std::mutex mutex_;
  std::map<leash::TaskId, std::string> names_;
  std::string version_;
  Zone zone_;
  double fastest_ = 0;  // Since it entered the zone.
  Wheels wheels_;
  leash::Robot robot_;  // Last, so that it has stopped calling before the rest is destroyed.
};

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 2) {
    std::cerr << "usage: day-robot CONFIG\n";
    return 2;
  }
  std::cout << std::unitbuf;
  std::cin.tie(nullptr);
  Picker picker(argv[1]);
  std::atomic<bool> working = true;
  std::thread camera([&] {
    for (auto shutter = std::chrono::steady_clock::now(); working; picker.look()) {
      std::this_thread::sleep_until(shutter += 1'000'000us / 15);
    }
  });

  for (std::string line; std::getline(std::cin, line);) picker.obey(line);
  working = false;
  camera.join();
  return 0;
} catch (const std::exception& error) {
  std::cerr << "day-robot: " << error.what() << '\n';
  return 2;
}
