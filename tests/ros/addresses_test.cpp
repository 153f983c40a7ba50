#include <fcntl.h>
#include <sched.h>

#include <cstdlib>

#include "io/disk/descriptor.h"
#include "ros/bridge_fixture.h"

namespace leash::ros {
namespace {

bool run(const std::string& command) { return std::system(command.c_str()) == 0; }
bool ip(const std::string& words) { return run("ip " + words); }

// While it lives, this thread and those that it starts have a network of their own.
class OwnNetwork {
 public:
  OwnNetwork()
      : usual_(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)),
        entered_(unshare(CLONE_NEWNET) == 0),
        ready_(entered_ && ip("link set lo up") &&
               ip("link add name wifi type veth peer name air") && ip("link set air up")) {}
  ~OwnNetwork() {
    if (entered_) setns(usual_, CLONE_NEWNET);
    close(usual_);
  }

  [[nodiscard]] bool ready() const { return ready_; }

 private:
  int usual_;
  bool entered_;
  bool ready_;
};

class AddressBridgeTest : protected OwnNetwork, public BridgeTest {
 protected:
  void SetUp() override {
    if (!ready()) GTEST_SKIP() << "making a network namespace needs root";
    discovery = "localhost";
  }

  static void move_to(const std::string& address) {
    ASSERT_TRUE(ip("addr flush dev wifi") && ip("addr add " + address + "/24 dev wifi") &&
                ip("link set wifi up") && ip("route replace default dev wifi"));
  }
};

TEST_F(AddressBridgeTest, FindsItsTopicsWhenTheNetworkComesUpAndWhenItsAddressChanges) {
  instruct();
  set_stop(false);
  start();
  for (const std::string address : {"192.0.2.2", "198.51.100.9"}) {
    move_to(address);
    // It knows only the network's address, as most nodes on Cyclone do.
    std::atomic<bool> driven = false;
    test::Peer base(domain(), address);
    base.subscribe(topic("cmd_vel"), true, Offer::kReliable,
                   [&](const test::Twist& twist) { driven = driven || twist.v > 0; });
    ASSERT_TRUE(eventually([&] { return driven.load(); })) << address;
  }
}

// A second computer, at the far end of the robot's radio.
class RemoteBridgeTest : public AddressBridgeTest {
 protected:
  void SetUp() override {
    AddressBridgeTest::SetUp();
    if (IsSkipped()) return;
    std::thread([this] {
      ASSERT_EQ(unshare(CLONE_NEWNET), 0);
      other_ = io::Descriptor("/proc/thread-self/ns/net", O_RDONLY);
    }).join();
    ASSERT_TRUE(ip(fmt::format("link set air netns /proc/{}/fd/{}", getpid(), other_.number())));
    there([] {
      ASSERT_TRUE(ip("link set lo up") && ip("addr add 192.0.2.9/24 dev air") &&
                  ip("link set air up") && ip("route add default dev air"));
    });
    move_to("192.0.2.2");
    ASSERT_TRUE(eventually([] { return ip("link show wifi | grep -q 'state UP'"); }));
    there([] { ASSERT_TRUE(eventually([] { return ip("link show air | grep -q 'state UP'"); })); });
  }

  void there(const std::function<void()>& work) {
    std::thread([&] {
      ASSERT_EQ(setns(other_.number(), CLONE_NEWNET), 0);
      work();
    }).join();
  }

  // What it sends is lost.
  static void mute(const std::string& device, bool muted) {
    ASSERT_TRUE(run(muted ? "tc qdisc add dev " + device + " root pfifo limit 0"
                          : "tc qdisc del dev " + device + " root"));
  }
  void mute_other(bool muted) {
    there([&] { mute("air", muted); });
  }

  // It counts commands, and calls the robot's well-known ports itself.
  std::unique_ptr<Participant> listener_there(std::atomic<int>& commands) {
    std::unique_ptr<Participant> listener;
    there([&] {
      setenv("CYCLONEDDS_URI",
             R"(<Discovery><Peers><Peer address="192.0.2.2"/></Peers></Discovery>)", 1);
      const Reach reach{.domain = domain(), .discovery = Discovery::kSubnet};
      listener = std::make_unique<Participant>(clock, reach, Participant::Options{9, {}, [] {}});
      unsetenv("CYCLONEDDS_URI");
    });
    listener->read(topic("cmd_vel"), Type<TwistStamped>{kTwistStamped}, QosLevel::kBestEffort,
                   [&](const TwistStamped&, const Origin&) { ++commands; });
    return listener;
  }

  // Only for a bridge on the subnet, which does not find the fixture's peer.
  void start_on_subnet(const std::string& more) {
    discovery = "subnet";
    there([&] { remote.emplace(domain(), "192.0.2.9", 3s); });
    start(more);
  }
  bool has_saved(const std::string& words) {
    std::ostringstream list;
    list << std::ifstream(site.folder() / "log" / "restraints.json").rdbuf();
    return list.str().find(words) != std::string::npos;
  }
  bool is_held(bool held) {
    return eventually([&] { return has_saved("hold") == held; });
  }
  // Until it is in force.
  bool repeats_hold(bool hold) {
    return eventually([&] {
      remote->flag(topic("leash/hold"), hold, Offer::kReliable);
      return has_saved("hold") == hold;
    });
  }

  std::optional<test::Peer> remote;

 private:
  io::Descriptor other_;
};

TEST_F(RemoteBridgeTest, ABaseOnAnotherComputerIsNotDrivenThoughItCalls) {
  std::atomic<int> commands = 0;
  start_all();
  const std::unique_ptr<Participant> base = listener_there(commands);
  ASSERT_TRUE(reaches(0.5));
  EXPECT_EQ(commands, 0);
}

TEST_F(RemoteBridgeTest, AStalledRadioHoldsUpNoCommand) {
  std::atomic<int> remote_commands = 0;
  std::atomic<int> commands = 0;
  const std::unique_ptr<Participant> listener = listener_there(remote_commands);
  const Reach reach{.domain = domain(), .discovery = Discovery::kSubnet};
  Participant bridge(clock, reach, {0, {}, [] {}});
  Participant base(clock, reach, {1, {}, [] {}});
  base.read(topic("cmd_vel"), Type<TwistStamped>{kTwistStamped}, QosLevel::kBestEffort,
            [&](const TwistStamped&, const Origin&) { ++commands; });
  const TopicWriter writer = bridge.open_writer(topic("cmd_vel"), kTwistStamped, {});
  const std::jthread ticks([&](const std::stop_token& stop) {
    std::string frame(1000, 'x');
    for (TwistStamped command{{{}, frame.data()}}; !stop.stop_requested();) {
      std::ignore = writer.write(&command);
      std::this_thread::sleep_for(1ms);
    }
  });
  ASSERT_TRUE(eventually([&] { return remote_commands > 0 && commands > 0; }));
  ASSERT_TRUE(run("tc qdisc add dev wifi root tbf rate 8kbit burst 2000 limit 50000000"));
  commands = 0;
  EXPECT_TRUE(eventually([&] { return commands > 3000; }));
  mute("wifi", false);
}

TEST_F(RemoteBridgeTest, AnOrderDoesNotWaitBehindOneThatWasLost) {
  start_on_subnet("");
  ASSERT_TRUE(repeats_hold(true) && repeats_hold(false));
  ASSERT_TRUE(eventually([&] { return remote->delivered(topic("leash/hold"), 2); }));
  mute_other(true);
  remote->flag(topic("leash/hold"), false, Offer::kReliable);
  mute("wifi", true);  // So it is never asked for again.
  mute_other(false);
  remote->flag(topic("leash/hold"), true, Offer::kReliable);
  EXPECT_TRUE(is_held(true));
}

TEST_F(RemoteBridgeTest, ANodeThatWasGivenUpForLostIsHeardAgain) {
  start_on_subnet("");
  const std::jthread scanner([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(100ms)) {
      remote->flag(topic("leash/stop"), true, Offer::kReliable);
    }
  });
  ASSERT_TRUE(repeats_hold(true) && repeats_hold(false));
  const auto is_there = [&](bool there) {
    return eventually([&] {
      bool says_true = false;
      for (const std::string& phrase : standing()) says_true |= phrase.ends_with("which says true");
      return says_true == there;
    });
  };
  ASSERT_TRUE(is_there(true));
  mute_other(true);
  ASSERT_TRUE(is_there(false));
  mute_other(false);
  EXPECT_TRUE(says("a node is back after a long silence"));
  EXPECT_TRUE(repeats_hold(true));
}

TEST_F(RemoteBridgeTest, AnOrderThatIsNotLatchedIsHeardWhileDdsRestarts) {
  discovery = "subnet";
  there([&] { remote.emplace(domain(), "192.0.2.9"); });
  start();
  ASSERT_TRUE(repeats_hold(true) && repeats_hold(false));
  mute("wifi", true);  // So the node never learns of the new readers.
  ASSERT_TRUE(ip("addr add 192.0.2.3/24 dev wifi") && says("DDS starts again"));
  std::this_thread::sleep_for(1500ms);
  remote->flag(topic("leash/hold"), true, Offer::kReliable);
  EXPECT_TRUE(is_held(true));
}

}  // namespace
}  // namespace leash::ros
