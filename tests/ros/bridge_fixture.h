// A bridge between a small cluster and a camera and base on another DDS.
#pragma once

#include <gmock/gmock.h>
#include <unistd.h>

#include <cmath>
#include <fstream>
#include <ranges>
#include <sstream>
#include <thread>

#include "ros/bridge.h"
#include "ros/peer/peer.h"
#include "site/site.h"

namespace leash::ros {

using namespace std::string_literals;
using test::eventually;
using test::Offer;

class SteppedClock final : public io::Clock {
 public:
  [[nodiscard]] Instant now() const override { return real_.now(); }
  [[nodiscard]] WallTime wall() const override { return real_.wall() + step.load(); }
  void sleep_until(Instant time) const override { real_.sleep_until(time); }

  std::atomic<Duration> step = 0us;

 private:
  const io::Clock& real_ = io::system_clock();
};

class BridgeTest : public testing::Test {
 protected:
  BridgeTest() { unsetenv("CYCLONEDDS_URI"); }

  void start(const std::string& more = "") {
    const std::string table =
        fmt::format("[ros]\ndiscovery = \"{}\"\ndomain_id = {}\nnamespace = \"{}\"\n{}", discovery,
                    domain_, space_, more);
    const auto tell = [this](const std::string& sentence) { notices_.add(sentence); };
    std::ostringstream rest;
    rest << std::ifstream(site.write_robot_config(100, table)).rdbuf();
    const std::filesystem::path file = site.folder().write("robot.toml", root_keys + rest.str());
    tell("started");
    loop_.emplace(clock);
    bridge_.emplace(*loop_, host::load_config(file, read_config).value(), host::Voice{tell, tell});
    thread_ = std::thread([this] { loop_->run(); });
  }

  void listen(bool stamped = true, Offer offer = Offer::kReliable) {
    peer.subscribe(topic("cmd_vel"), stamped, offer, [this](const test::Twist& twist) {
      twists.add(twist);
      v = twist.v;
      w_ = twist.w;
      // As diff_drive_controller does, it times a command from its stamp. So on a busy machine it
      // stops, and does not run on old commands.
      told_at_ = clock.now() - std::chrono::abs(clock.wall() - twist.stamp.value_or(clock.wall()));
    });
  }

  void instruct() { peer.text(topic("leash/instruction"), "to aisle 7", Offer::kLatched); }
  // A node repeats it from now on.
  void set_stop(bool stop) { stop_word_ = stop ? 1 : 0; }

  // As `ros2 topic pub --keep-alive` does.
  void say_and_exit(bool stop, int times = 1) {
    test::Peer hand(domain_);
    for (int i = 0; i < times; ++i) {
      if (i > 0) std::this_thread::sleep_for(100ms);
      hand.flag(topic("leash/stop"), stop, Offer::kLatched);
      ASSERT_TRUE(eventually([&] { return hand.delivered(topic("leash/stop"), 3); }));
    }
  }

  // Until the bridge has taken it, or refused it for what it says.
  void release(const std::string& what) {
    const auto answers = [&] {
      return count("released: ") + count("nothing stood") + count(R"(is not "stop")");
    };
    const std::size_t earlier = answers();
    ASSERT_TRUE(eventually([&] {
      if (!has_caught_up()) return false;
      test::Peer hand(domain_);
      eventually([&] {
        hand.text(topic("leash/release"), what, Offer::kLatched);
        return answers() > earlier || !has_caught_up();
      });
      return answers() > earlier;
    }));
  }

  bool has_caught_up() {
    bool caught_up = false;
    for (const std::string& text : notices_.all()) {
      if (text.starts_with("every node has had time")) caught_up = true;
      if (text.starts_with("an order may have been missed") || text == "started") caught_up = false;
    }
    return caught_up;
  }

  [[nodiscard]] std::filesystem::path saved_stop() const {
    return site.folder() / "log" / fmt::format("stopped.test{}.leash.stop", getpid());
  }

  void start_all() {
    listen();
    instruct();
    set_stop(false);
    start();
  }

  void finish() {
    if (!bridge_) return;
    bridge_->robot().shut_down();
    thread_.join();
    bridge_.reset();
  }

  void TearDown() override {
    finish();
    if (!HasFailure()) return;
    for (const std::string& notice : notices_.all()) fmt::print("The bridge said: {}\n", notice);
  }

  [[nodiscard]] std::string topic(const std::string& name) const { return space_ + "/" + name; }
  [[nodiscard]] std::uint32_t domain() const { return domain_; }
  log::Hindrance::Reason hindrance() { return bridge_->robot().hindrance(); }
  std::vector<std::string> standing() { return bridge_->robot().restraints().standing(); }
  bool reaches(double speed) {
    return eventually([&] { return v == speed; });
  }
  bool cruises_at(double speed) {
    const std::vector<test::Twist> all = twists.all();
    return all.size() > 5 &&
           std::ranges::all_of(all | std::views::reverse | std::views::take(5),
                               [&](const test::Twist& twist) { return twist.v == speed; });
  }
  std::size_t count(const std::string& part) {
    return std::ranges::count_if(
        notices_.all(), [&](const std::string& text) { return text.find(part) != text.npos; });
  }
  bool says(const std::string& part, std::size_t times = 1) {
    return eventually([&] { return count(part) >= times; });
  }
  bool halts_for(const std::string& why) { return says("halted: " + why) && reaches(0); }
  bool logged(log::Hindrance::Reason reason) {
    finish();
    return std::ranges::any_of(
        test::read_log(site.folder() / "log").records,
        [&](const log::Record& record) { return record.hindrance().reason() == reason; });
  }
  // True if the base is told no speed for as long as the robot would need to start many times over.
  bool stays_at_rest() {
    const std::size_t from = twists.all().size();
    if (!eventually([&] { return twists.all().size() > from + 40; })) return false;
    return std::ranges::all_of(twists.all() | std::views::drop(from),
                               [](const test::Twist& twist) { return twist.v == 0; });
  }
  // For a restraint that stood before the bridge started, so that no stall can have delayed it.
  void expect_still_held() {
    const std::size_t from = twists.all().size();
    EXPECT_TRUE(stays_at_rest());
    EXPECT_FALSE(moved(from)) << "BROKEN PROMISE";
  }
  bool moved(std::size_t from = 0) {
    return std::ranges::any_of(twists.all() | std::views::drop(from),
                               [](const test::Twist& twist) { return twist.v != 0; });
  }

 private:
  // Tests that run side by side may share a domain, and never a namespace.
  const std::uint32_t domain_ = 1 + getpid() % 100;
  const std::string space_ = fmt::format("/test{}", getpid());
  std::atomic<double> w_ = 0;
  std::atomic<int> stop_word_ = -1;
  std::atomic<Instant> told_at_;

 protected:
  std::string root_keys;
  std::string discovery = "loopback";
  test::Site site;
  SteppedClock clock;
  test::Shared<test::Twist> twists;
  test::Shared<std::pair<Instant, Instant>> stampings;  // When each image got its stamp.
  std::atomic<double> v = 0;
  std::atomic<double> rolling = 0;  // Odometry reports this on top of the wheels' speed.
  std::atomic<double> turning = 0;  // Likewise.
  std::atomic<double> wheel_speed = 0;
  std::atomic<double> braking = 1000;      // The most that the wheels can slow by, in m/s^2.
  std::atomic<Duration> clock_lead = 0us;  // Of the base's and the camera's computer.
  std::atomic<const char*> format = "rgb8; jpeg compressed bgr8";
  std::atomic<double> flicker = 0;  // Added to that and taken from it, in turn.
  std::atomic<Duration> camera_delay = 0us;
  std::atomic<WallTime> frozen_stamp = WallTime{};
  std::atomic<bool> png = false;
  std::atomic<std::size_t> image_bytes = 24'000;
  test::Peer peer{domain_};

 private:
  void sense(const std::stop_token& stop) {
    for (int turn = 0; !stop.stop_requested(); ++turn, std::this_thread::sleep_for(22ms)) {
      const WallTime stamp = clock.wall() + clock_lead.load();
      const bool told = clock.now() < told_at_.load() + 100ms;
      wheel_speed = std::max(told ? v.load() : 0, wheel_speed - braking * 0.022);
      const double speed = wheel_speed + rolling + (turn % 2 == 0 ? 1 : -1) * flicker;
      peer.odometry(
          topic("odom"), stamp,
          {.x = 1, .y = -2, .yaw = 2.5, .v = speed, .w = turning + (told ? w_.load() : 0)});
      if (turn % 3 != 0) continue;
      if (stop_word_ >= 0) peer.flag(topic("leash/stop"), stop_word_ == 1, Offer::kLatched);
      std::string image = png ? "\x89PNG" : "\xff\xd8";
      image.resize(image_bytes, 'x');
      const WallTime frozen = frozen_stamp;
      const Instant before = clock.now();
      const WallTime taken = clock.wall() + clock_lead.load() - camera_delay.load();
      stampings.add({before, clock.now()});
      peer.image(topic("image_raw/compressed"), frozen != WallTime{} ? frozen : taken, image,
                 format.load());
    }
  }

  test::Shared<std::string> notices_;
  std::optional<io::Loop> loop_;
  std::optional<Bridge> bridge_;
  std::thread thread_;
  std::jthread sensors_{[this](const std::stop_token& stop) { sense(stop); }};
};

}  // namespace leash::ros
