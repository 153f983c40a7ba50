// A robot with two interfaces and its relay, in virtual time.
#include "wire/routes/bundles.h"

#include <gtest/gtest.h>

#include <array>
#include <functional>
#include <map>

#include "wire/routes/route.h"
#include "wire/transport/channel.h"

namespace leash::wire {
namespace {

class BundlesTest : public testing::Test {
 protected:
  struct Radio {
    Duration delay;
    Duration frames_wait{};
    bool sends = true;
    bool hears = true;
    bool passes_marks = true;
    int frames = 0;
    int marked = 0;  // Bursts, either way.
  };

  struct End final : Sessions, Network {
    End(BundlesTest& test, std::size_t count) : test_(test), count_(count) {}

    [[nodiscard]] std::size_t interfaces() const override { return count_; }
    LinkId dial_session(const std::string& /*site*/, const std::string& /*address*/,
                        std::size_t interface) override {
      return test_.dial(interface);
    }
    void close_session(LinkId session) override { open.erase(session); }
    void send_in(LinkId session, std::string_view bytes, Mark mark) override {
      if (open.contains(session)) test_.carry(*this, session, std::string(bytes), mark);
    }
    [[nodiscard]] Instant now() const override { return test_.now_; }
    void wake_by(Instant time) override {
      if (time >= wakes_at_) return;
      wakes_at_ = time;
      test_.events_.emplace(time, [this] {
        if (now() < wakes_at_) return;
        wakes_at_ = kNever;
        bundles.on_timer(now());
      });
    }
    LinkId dial(const std::string& address) override { return bundles.dial({}, address); }
    void close(LinkId link) override { bundles.close(link); }
    void send(LinkId link, std::string_view bytes) override { bundles.send(link, bytes); }

    Bundles bundles{*this};
    std::map<LinkId, bool> open;  // And whether it has carried a datagram.
    std::optional<Channel> channel;

   private:
    BundlesTest& test_;
    std::size_t count_;
    Instant wakes_at_ = kNever;
  };

  LinkId dial(std::size_t interface) {
    const LinkId session{interface_of_.size() + 1};
    interface_of_[session] = interface;
    robot_.open[session] = true;
    shake_hands(session);
    return session;
  }

  void shake_hands(LinkId session) {
    const Radio& radio = radios_[interface_of_[session]];
    events_.emplace(now_ + 6 * radio.delay, [this, session, &radio] {
      if (!robot_.open.contains(session)) return;
      if (!radio.sends || !radio.hears) return shake_hands(session);
      relay_.open[session] = false;
      if (const auto link = robot_.bundles.on_dialled(session, "relay", true)) {
        robot_.channel.emplace(robot_, *link);
      }
    });
  }

  void carry(End& from, LinkId session, const std::string& bytes, Mark mark) {
    Radio& radio = radios_[interface_of_[session]];
    const bool large = bytes.size() >= kMaxDatagramBytes;
    const bool marked = !large && mark != Mark::kNever;
    radio.frames += large ? 1 : 0;
    radio.marked += marked ? 1 : 0;
    if (!(&from == &robot_ ? radio.sends : radio.hears) || (marked && !radio.passes_marks)) return;
    End& to = &from == &robot_ ? relay_ : robot_;
    events_.emplace(now_ + radio.delay + (large ? radio.frames_wait : 0s), [=, this, &to] {
      for (std::size_t at = 0; at < bytes.size(); at += kMaxDatagramBytes) {
        arrive(to, session, std::string_view(bytes).substr(at, kMaxDatagramBytes));
      }
    });
  }

  void arrive(End& at, LinkId session, std::string_view datagram) {
    if (!at.open.contains(session)) return;
    if (!at.open[session] && Bundles::asks_to_join(datagram)) {
      if (!at.bundles.join(session, at.channel->link(), datagram)) return;
    } else if (!at.open[session]) {
      EXPECT_FALSE(at.channel) << "the relay sees a second link";
      at.channel.emplace(at, session);
    }
    at.open[session] = true;
    const std::optional<LinkId> link = at.bundles.on_datagram(now_, session, datagram);
    if (!link) return;
    EXPECT_EQ(*link, at.channel->link());
    Envelope message;
    if (at.channel->receive(now_, datagram, message) != Channel::Received::kMessage) return;
    if (message.has_frame()) frames_came_.push_back(now_);
    if (message.has_echo()) ++echoes_;
    if (!message.has_heartbeat()) return;
    message.mutable_echo();
    at.channel->send(message);
  }

  void run_for(Duration time) {
    const Instant end = now_ + time;
    while (!events_.empty() && events_.begin()->first <= end) {
      now_ = std::max(now_, events_.begin()->first);
      events_.extract(events_.begin()).mapped()();
    }
    now_ = end;
  }

  // Sends a heartbeat and a frame in each period, and gives the longest time that a frame took.
  Duration drive(int frames, Duration period = 250ms) {
    for (Radio& radio : radios_) radio.frames = radio.marked = 0;
    echoes_ = 0;
    Duration longest{};
    for (; frames > 0; --frames) {
      Envelope message;
      message.mutable_heartbeat();
      robot_.channel->send(message);
      message.mutable_frame()->mutable_observation()->resize(24'000);
      robot_.channel->send(message);
      const Instant sent = now_;
      frames_came_.clear();
      run_for(period);
      EXPECT_LE(frames_came_.size(), 1);
      longest = std::max(longest, frames_came_.empty() ? 1h : frames_came_[0] - sent);
    }
    return longest;
  }

  void start() {
    robot_.dial("relay");
    run_for(100ms);
    drive(20);
  }

  Instant now_{1s};
  std::multimap<Instant, std::function<void()>> events_;
  std::map<LinkId, std::size_t> interface_of_;
  std::array<Radio, 2> radios_{Radio{3ms}, Radio{11ms}};
  Radio& wifi_ = radios_[0];
  Radio& cell_ = radios_[1];
  End robot_{*this, 2};
  End relay_{*this, 1};
  std::vector<Instant> frames_came_;
  int echoes_ = 0;
};

TEST_F(BundlesTest, SmallMessagesComeOnceAndFewFramesGoByTheSlowerRadio) {
  start();
  EXPECT_EQ(drive(64), 3ms);
  EXPECT_EQ(echoes_, 64);
  EXPECT_EQ(wifi_.frames, 64);
  EXPECT_EQ(cell_.frames, 1);
}

// The manual allows 0.5 GB for eight hours, of which small messages take 0.4.
TEST_F(BundlesTest, CopiesCostAMeteredRadioLittleHoweverManyFramesAreSent) {
  start();
  drive(15 * 600, 67ms);
  EXPECT_EQ(wifi_.frames, 15 * 600);
  EXPECT_GT(cell_.frames, 0);
  EXPECT_LT(cell_.frames * 6 * 8 * 24'000, 50'000'000);
}

TEST_F(BundlesTest, ARadioThatGoesSilentDelaysOneFrameAndLosesNothing) {
  start();
  for (const int outage : {2, 10, 100}) {
    wifi_.sends = wifi_.hears = false;
    EXPECT_LT(drive(1), 40ms);
    EXPECT_EQ(drive(outage), 11ms);
    EXPECT_EQ(echoes_, outage);
    wifi_.sends = wifi_.hears = true;
    EXPECT_LE(drive(8), 11ms);
    EXPECT_EQ(drive(20), 3ms);
    EXPECT_LE(relay_.open.size(), 3);
  }
}

TEST_F(BundlesTest, ARadioThatOnlyHearsIsSentFewFrames) {
  start();
  wifi_.sends = false;
  EXPECT_LT(drive(1), 40ms);
  EXPECT_EQ(drive(100), 11ms);
  EXPECT_LT(wifi_.frames, 10);
}

TEST_F(BundlesTest, FramesLeaveARadioThatSlowlyFillsThoughItsHeartbeatsAreQuick) {
  start();
  for (; wifi_.frames_wait < 60ms; wifi_.frames_wait += 1ms) drive(1);
  EXPECT_EQ(drive(32), 11ms);
  wifi_.frames_wait = 0s;
  drive(100);
  EXPECT_EQ(drive(32), 3ms);
}

TEST_F(BundlesTest, AfterAnOutageOfBothEitherRadioServes) {
  start();
  for (Radio& mended : radios_) {
    for (Radio& radio : radios_) radio.sends = radio.hears = false;
    drive(3);
    mended.sends = mended.hears = true;
    drive(1);
    EXPECT_EQ(drive(5), mended.delay);
  }
}

TEST_F(BundlesTest, TheFirstRadioMayComeUpLast) {
  wifi_.sends = false;
  start();
  EXPECT_EQ(drive(4), 11ms);
  wifi_.sends = true;
  drive(4);
  EXPECT_EQ(drive(4), 3ms);
}

TEST_F(BundlesTest, ASessionOfAnotherLinkCannotJoin) {
  start();
  Probe probe;
  probe.set_joins(true);
  for (const std::uint64_t bundle : {0, 2}) {
    probe.set_bundle(bundle);
    EXPECT_FALSE(relay_.bundles.join(LinkId{99}, relay_.channel->link(),
                                     std::string(kProbeTag) + probe.SerializeAsString()));
  }
}

TEST_F(BundlesTest, ClosingALinkClosesAllOfItsSessions) {
  start();
  for (End* end : {&robot_, &relay_}) {
    end->close(end->channel->link());
    EXPECT_TRUE(end->open.empty());
  }
}

TEST_F(BundlesTest, NeitherEndMarksWhileMarksAreDropped) {
  wifi_.passes_marks = cell_.sends = false;
  start();
  EXPECT_EQ(echoes_, 19);
  drive(100);
  EXPECT_LE(wifi_.marked, 4);
  wifi_.passes_marks = true;
  drive(35);
  drive(10);
  EXPECT_EQ(wifi_.marked, 20);
}

}  // namespace
}  // namespace leash::wire
