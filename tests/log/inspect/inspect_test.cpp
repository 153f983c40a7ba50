#include "log/inspect/inspect.h"

#include <zstd.h>

#include <boost/endian/conversion.hpp>
#include <nlohmann/json.hpp>

#include "afternoon.h"
#include "log/images/images.h"

namespace leash::log {
namespace {

using nlohmann::json;
using testing::IsEmpty;

MATCHER(IsSound, "") { return arg.empty(); }

std::vector<std::string> lines_of(const std::ostringstream& out) {
  std::istringstream in(out.str());
  std::vector<std::string> lines;
  for (std::string line; std::getline(in, line);) lines.push_back(line);
  return lines;
}

TEST_F(Afternoon, ShowKeepsToItsWindowAndEscapesText) {
  drive.run(15min + 1100ms);
  drive.instruct("\x1b[2J\xff\nzurück");
  drive.run(10min);
  EXPECT_THAT(show(disk, {kAfternoon + 15min + 1s, kAfternoon + 15min + 1900ms}, out).value(),
              IsSound());
  EXPECT_THAT(lines_of(out), testing::Each(testing::StartsWith("2026-03-09 14:18:01.")));
  EXPECT_THAT(out.str(), AllOf(HasSubstr(R"(instruction 2: "\x1b[2J\xff\nzurück")"),
                               HasSubstr("brakes early: the instruction changed")));
}

TEST_F(Afternoon, FollowShowsTheRecentPastAndThenANewBoot) {
  drive.run(60s);
  int waits = 0;
  const auto wait = [&] {
    if (++waits == 1) drive.shut_down();
    if (waits == 2) rig::Drive(disk, {.boot = 2, .starts = kAfternoon - 1h}).run(1s);
    return waits < 5;
  };
  EXPECT_THAT(follow(disk, wait, out).value(), IsSound());
  const std::vector<std::string> lines = lines_of(out);
  EXPECT_THAT(lines.front(), testing::StartsWith("2026-03-09 14:03:49."));
  EXPECT_THAT(lines, testing::Contains(HasSubstr("exited cleanly")).Times(1));
  EXPECT_THAT(lines,
              testing::Contains(AllOf(HasSubstr("13:03:00.000"), HasSubstr("0002 of"))).Times(1));
}

TEST_F(Afternoon, FollowGoesOnWhenTheFolderStartsAgainAndLooksBackOverASeal) {
  while (rig::files_of(disk).size() < 2) drive.run(2s);
  drive.shut_down();
  int waits = 0;
  const auto wait = [&] {
    if (++waits > 1) return false;
    for (const auto& [name, bytes] : rig::files_of(disk)) EXPECT_TRUE(disk.remove(name));
    rig::Drive(disk, {.boot = 2, .starts = kAfternoon + 1h}).run(3s);
    return true;
  };
  EXPECT_THAT(follow(disk, wait, out).value(), IsSound());
  EXPECT_THAT(lines_of(out).front(), testing::StartsWith("2026-03-09 14:12:5"));
  EXPECT_THAT(lines_of(out).back(), testing::StartsWith("2026-03-09 15:03:02"));
}

TEST_F(Afternoon, AWindowNamesTheLossOfASegmentsEnd) {
  drive.run(35min);
  const auto [name, bytes] = *std::next(rig::files_of(disk).begin());
  for (const std::size_t kept : {bytes.size() / 10, std::size_t{0}}) {
    rig::put(disk, name, bytes.substr(0, kept));
    EXPECT_THAT(show(disk, {kAfternoon + 15min, kAfternoon + 16min}, out).value().damage,
                testing::ElementsAre(HasSubstr("are missing")));
    EXPECT_THAT(show(disk, {kAfternoon + 33min, kAfternoon + 34min}, out).value(), IsSound());
  }
}

TEST(Window, NamesAnyLossInItThoughNeighbouringSegmentsAreBothDamaged) {
  io::MemoryDisk whole;
  for (const int boot : {0, 1}) {
    rig::Drive drive(whole, {.boot = 1U + boot, .starts = kAfternoon + boot * 5min});
    for (int segment = 0; segment < 4; ++segment) {
      drive.run(15s);
      whole.set_full(segment < 3);
      drive.run(1s);
      whole.set_full(false);
    }
    drive.shut_down();
  }
  const auto rows_of = [](io::Disk& disk, Window window) {
    std::ostringstream rows;
    const bool sure = export_csv(disk, window, rows).value().empty();
    return sure ? std::optional(rows.str()) : std::nullopt;
  };
  const rig::Files files = rig::files_of(whole);
  ASSERT_EQ(files.size(), 8);
  Random random(1);
  // Each pair of harms, to a boot's last two segments, and to those on each side of the restart.
  for (std::uint64_t trial = 0; trial < 50; ++trial) {
    io::MemoryDisk disk;
    const std::uint64_t first = 2 + trial / 25;
    std::string story;
    for (std::uint64_t place = 0; auto [name, bytes] : files) {
      const std::uint64_t harm = place == first       ? trial % 5
                                 : place == first + 1 ? trial / 5 % 5
                                                      : 5;
      const std::size_t at = bytes.size() * 9 / 10;
      ++place;
      story += fmt::format("{}@{} ", harm, harm < 5 ? 100 * at / bytes.size() : 0);
      if (harm == 0) continue;
      if (harm == 1) bytes.clear();
      if (harm == 2) bytes.resize(at);
      if (harm == 3) bytes.replace(0, at, at, '?');
      if (harm == 4) bytes.replace(at, 500, 500, '\0');
      rig::put(disk, name, bytes);
    }
    for (int look = 0; look < 8; ++look) {
      const WallTime from = kAfternoon + (look < 6 ? from_seconds(random.uniform(32, 63))
                                                   : 5min + from_seconds(random.uniform(0, 15)));
      const std::optional<std::string> rows = rows_of(disk, {from, from + 1s});
      EXPECT_TRUE(!rows || rows == rows_of(whole, {from, from + 1s}))
          << story << "at " << to_seconds(from - kAfternoon);
    }
  }
}

TEST(Window, IsKnownOnlyWhereRecordsCoverAllOfIt) {
  io::MemoryDisk disk;
  for (const int boot : {0, 1}) {
    rig::Drive drive(disk, {.boot = 1U + boot, .starts = kAfternoon + boot * 30min});
    for (int minute = 0; minute < 12; ++minute) {
      drive.run(1min);
      drive.wall_step += 40ms;  // A clock that drifts has not stepped.
    }
    if (boot == 0) drive.shut_down();
  }
  const auto unknown = [&](When from, When to) {
    std::ostringstream rows;
    const Window window{from.value_or(WallTime::min()), to.value_or(WallTime::max())};
    const Findings findings = export_csv(disk, window, rows).value();
    EXPECT_THAT(findings.damage, IsEmpty());
    return findings.unknown;
  };
  const auto one_hole = testing::ElementsAre(HasSubstr("has no record"));
  EXPECT_THAT(unknown(kAfternoon, kAfternoon + 12min), IsEmpty());
  EXPECT_THAT(unknown({}, kAfternoon + 12min), IsEmpty());
  EXPECT_THAT(unknown({}, {}), IsEmpty());
  EXPECT_THAT(unknown(kAfternoon - 10ms, kAfternoon + 1s), one_hole);
  EXPECT_THAT(unknown({}, kAfternoon - 1s), one_hole);
  EXPECT_THAT(unknown(kAfternoon + 11min, kAfternoon + 31min), one_hole);
  EXPECT_THAT(unknown(kAfternoon + 20min, kAfternoon + 20min), one_hole);
  EXPECT_THAT(unknown(kAfternoon + 1h, {}), one_hole);
  EXPECT_THAT(unknown(kAfternoon + 41min, {}), testing::ElementsAre(HasSubstr("unconfirmed")));
}

TEST_F(Afternoon, OnlyAClockThatRanOnRulesCandidatesOut) {
  const auto rows_with = [](const std::string& kernel_boot) {
    io::MemoryDisk own;
    rig::Drive(own, {.boot = 1}).run(10s);
    rig::Drive(own, {.boot = 2,
                     .starts = kAfternoon + 10s,
                     .origin = Instant(1010s),
                     .kernel_boot = kernel_boot})
        .run(1s);
    std::ostringstream rows;
    EXPECT_THAT(export_csv(own, {}, rows).value(), IsSound());
    return rows.str();
  };
  EXPECT_THAT(rows_with("up since noon"), Not(HasSubstr("0001,510,")));
  EXPECT_THAT(rows_with("after a power cut"), HasSubstr("0001,510,"));
}

TEST_F(Afternoon, VerifySumsUpEachBootAndNamesDamage) {
  drive.run(20s);
  drive.shut_down();
  EXPECT_THAT(verify(disk, out).value(), IsSound());
  EXPECT_THAT(out.str(), AllOf(HasSubstr(fmt::format("of {} confirmed ticks", drive.motors.size())),
                               HasSubstr("24 plans drove"), Not(HasSubstr("no clean exit"))));
  damage(0, 0.5);
  EXPECT_THAT(verify(disk, out).value().damage,
              testing::ElementsAre(HasSubstr("are damaged"), HasSubstr("are missing")));
}

TEST_F(Afternoon, CsvHasARowForEachTickAndKeepsTextAsText) {
  rig::Drive odd(disk, {.boot = 2, .model_version = "=1,\"2\""});
  odd.run(12min);
  ASSERT_TRUE(export_csv(disk, {kAfternoon + 599s, kAfternoon + 602s}, out << kCsvHeader));
  const std::vector<std::string> lines = lines_of(out);
  ASSERT_EQ(lines.size(), 1 + 151);
  const guard::Command& motor = odd.motors.at(30'000);
  EXPECT_EQ(lines[51],
            fmt::format(R"(2026-03-09T14:13:00.000Z,pickers:7,0000000000000002,30000,)"
                        R"({:.6f},{:.6f},plan,29960,"'=1,""2""",pool:12,relay-a,1,1,,)",
                        motor.velocity.linear_um_s / 1e6, motor.velocity.angular_urad_s / 1e6));
}

TEST_F(Afternoon, VerifyOfASpanCountsOnlyThatAndSkipsDamageFarFromIt) {
  drive.witnessed = false;
  drive.run(55min);
  damage(0, 0.5);
  EXPECT_THAT(verify(disk, out, {kAfternoon + 31min, kAfternoon + 32min}).value(), IsSound());
  EXPECT_THAT(out.str(), AllOf(HasSubstr("pickers:7"), HasSubstr("from 2026-03-09 14:34:00.000"),
                               HasSubstr("of 3001 confirmed"), Not(HasSubstr("not"))));
  EXPECT_THAT(verify(disk, out, {kAfternoon + 4min, kAfternoon + 6min})->damage, Not(IsEmpty()));
  EXPECT_THAT(verify(disk, out, {kAfternoon + 54min, kAfternoon + 1h})->unknown, Not(IsEmpty()));
}

TEST_F(Afternoon, ATasksOutcomeIsUnknownUnlessItsOwnEndIsLogged) {
  drive.witnessed = false;
  const auto follow = [&](Duration after, Instruction::Outcome outcome, const std::string& text) {
    drive.run(after);
    drive.pilot().note_outcome(outcome);
    drive.instruct(text);
  };
  follow(10s, Instruction::UNSTATED, "ends in the lost segment");
  follow(15min, Instruction::CANCELLED, "begins there");
  follow(1min, Instruction::DONE, "long \xff");
  follow(40min, Instruction::DONE, "the power fails");
  drive.run(10s);
  ASSERT_TRUE(disk.remove(std::next(rig::files_of(disk).begin())->first));
  EXPECT_THAT(export_tasks(disk, {}, out)->damage, Not(IsEmpty()));
  EXPECT_THAT(
      lines_of(out),
      testing::ElementsAre(AllOf(HasSubstr("go to bay 4,unknown,"), testing::EndsWith(",1,[1]")),
                           HasSubstr("Z,,,pickers:7,000000000000b001,,ends in the lost "
                                     "segment,unknown,"),
                           AllOf(HasSubstr("long \uFFFD,done,"), testing::EndsWith(",0,[4]")),
                           HasSubstr("fails,unknown,")));
  out.str("");
  EXPECT_THAT(export_tasks(disk, {kAfternoon + 36min, kAfternoon + 37min}, out).value(), IsSound());
  EXPECT_THAT(lines_of(out),
              testing::ElementsAre(AllOf(testing::StartsWith("2026-03-09T14:19:09.9"),
                                         HasSubstr(R"(,open,"[""policy-7""]",[],60.02,0.00,)"))));
  out.str("");
  ASSERT_TRUE(export_tasks(disk, {kAfternoon + 55min, kAfternoon + 56min}, out));
  EXPECT_THAT(lines_of(out), testing::ElementsAre(HasSubstr(",open,")));
}

// The messages by channel. tools/mcap checks the rest of the file, with the format's own reader.
void read_mcap(std::string_view bytes, std::map<int, std::vector<json>>& messages) {
  const auto number = [](std::string_view at) {
    return boost::endian::load_little_u64(reinterpret_cast<const unsigned char*>(at.data()));
  };
  while (!bytes.empty()) {
    const std::string_view content = bytes.substr(9, number(bytes.substr(1)));
    if (bytes[0] == 0x05) messages[content[0]].push_back(json::parse(content.substr(22)));
    if (bytes[0] == 0x06) {
      std::string chunk(number(content.substr(16)), '\0');
      const std::string_view packed = content.substr(44);
      ASSERT_EQ(ZSTD_decompress(chunk.data(), chunk.size(), packed.data(), packed.size()),
                chunk.size());
      read_mcap(chunk, messages);
    }
    bytes = bytes.substr(9 + content.size());
  }
}

TEST_F(Afternoon, McapHasEachCommandAndTheImagesThatTheRingHas) {
  drive.instruct("not UTF-8: \xff");
  drive.run(5min);
  drive.shut_down();
  Image image;
  image.set_boot(0xb001);
  image.set_frame(80);
  image.set_jpeg("jpeg");
  image.add_views()->set_camera("wrist");
  image.set_goal("goal");
  image.set_goal_digest(1);
  ASSERT_TRUE(ImageRing(disk, kMinRingBytes).add(image));
  ASSERT_TRUE(export_mcap(disk, {}, out));

  const std::string file = out.str();
  std::map<int, std::vector<json>> messages;
  read_mcap(std::string_view(file).substr(8, file.size() - 16), messages);
  ASSERT_EQ(messages[1].size(), drive.motors.size());
  for (std::size_t i = 0; i < drive.motors.size(); ++i) {
    ASSERT_EQ(messages[1][i]["v"], drive.motors[i].velocity.linear_um_s / 1e6);
  }
  EXPECT_THAT(messages[2], IsEmpty());
  EXPECT_EQ(messages[3].at(0)["model_version"], "policy-7");
  EXPECT_EQ(messages[4].back()["message"], "exited cleanly");
  ASSERT_EQ(messages[5].size(), 1);
  EXPECT_EQ(messages[5][0]["data"], "anBlZw==");
  EXPECT_EQ(messages[5][0]["timestamp"], json({{"sec", 1'773'064'981}, {"nsec", 600'000'000}}));
  EXPECT_EQ(messages[6].at(0)["frame_id"], "wrist");
  EXPECT_EQ(messages[7].at(0)["data"], "Z29hbA==");
  EXPECT_EQ(messages[3].at(0)["values"], json::object());
}

}  // namespace
}  // namespace leash::log
