// format-1/ was written by release 0.1.0, with motors.txt as the witness. Never write it again:
// it stands for the logs that users have stored.
#include <fstream>

#include "io/disk/posix_disk.h"
#include "replayed.h"

namespace leash::log {
namespace {

TEST(StoredLogs, OfFormat1StillOpen) {
  const std::string folder = LEASH_SOURCE_DIR "/tests/log/format-1";
  Replayed log(*io::open_disk(folder).value());
  EXPECT_THAT(log.damage, testing::IsEmpty());
  EXPECT_EQ(log.torn, 2);

  std::ifstream motors(folder + "/motors.txt");
  int confirmed = 0;
  int unconfirmed = 0;
  std::uint64_t boot = 0;
  Tick tick = 0;
  for (Told motor; motors >> boot >> tick >> motor.command.linear_um_s >>
                   motor.command.angular_urad_s >> motor.source >> motor.frame;) {
    BootRows& rows = log.boots[boot];
    if (rows.confirmed.contains(tick)) {
      EXPECT_EQ(rows.confirmed[tick], motor) << boot << " " << tick;
      ++confirmed;
    } else {
      EXPECT_THAT(rows.candidates[tick], testing::Contains(motor)) << boot << " " << tick;
      ++unconfirmed;
    }
  }
  EXPECT_EQ(confirmed, 266);
  EXPECT_EQ(unconfirmed, 36);
}

}  // namespace
}  // namespace leash::log
