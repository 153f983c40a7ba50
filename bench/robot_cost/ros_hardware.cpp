// A camera and a base on Fast DDS: 15 frames of 24 kB and 30 odometry messages a second.
#include <atomic>
#include <string>

#include "io/clock.h"
#include "lab/world/camera.h"
#include "ros/peer/peer.h"

int main(int argc, char** argv) {
  using namespace leash;
  if (argc != 2) return 2;
  const io::Clock& clock = io::system_clock();
  std::atomic<double> v = 0;
  std::atomic<Instant> heard;
  test::Peer peer(std::stoul(argv[1]));
  peer.subscribe("/cmd_vel", true, test::Offer::kReliable, [&](const test::Twist& twist) {
    v = twist.v;
    heard = clock.now();
  });
  peer.text("/leash/instruction", "drive to x=1000 y=0", test::Offer::kLatched);
  lab::Picture picture(24 * 1024);
  const Instant start = clock.now();
  for (std::int64_t turn = 0;; ++turn) {
    clock.sleep_until(start + turn * 1'000'000us / 30);
    if (clock.now() > heard.load() + 40ms) v = 0;
    peer.odometry("/odom", clock.wall(), {.v = v});
    if (turn % 3 == 0) peer.flag("/leash/stop", false, test::Offer::kLatched);
    if (turn % 2 == 0) peer.image("/image_raw/compressed", clock.wall(), picture.take({}, {}));
  }
}
