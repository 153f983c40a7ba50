#include <fcntl.h>
#include <sched.h>

#include <cstdlib>

#include "ros/bridge_fixture.h"

namespace leash::ros {
namespace {

bool ip(const std::string& words) { return std::system(("ip " + words).c_str()) == 0; }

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

}  // namespace
}  // namespace leash::ros
