#include "config/document.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "config/limits.h"

namespace leash::config {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

struct Settings {
  std::int64_t slots = 0;
  double weight = 0;
  Duration wait{};
  std::string name;
  std::filesystem::path key;
  std::vector<std::string> relays;
  guard::Limits limits;
};

Result<Settings> read(std::string text) {
  return Document::parse(std::move(text), "etc/a.toml").and_then([](Document document) {
    Table root = document.root();
    root.require("name", R"("gpu-1")");
    Settings settings{root.integer("slots", 1, {1, 64}),
                      root.number("weight", 1, {0.5, 10}),
                      root.duration("wait_ms", 7ms, {0, 1000}),
                      root.text("name"),
                      root.path("key"),
                      root.texts("relays"),
                      read_limits(root.table("limits"))};
    return document.finish().map([&] { return settings; });
  });
}

std::string error_of(std::string text) {
  const Result<Settings> settings = read(std::move(text));
  return settings ? "" : settings.error().message;
}

TEST(Document, AbsentKeysTakeTheirFallbacks) {
  const Settings settings = read("name = 'a'").value();
  EXPECT_EQ(settings.slots, 1);
  EXPECT_EQ(settings.wait, 7ms);
  EXPECT_TRUE(settings.key.empty());
  EXPECT_EQ(settings.limits.expire_after, 500ms);
}

TEST(Document, ReadsAFileAsPeopleSaveIt) {
  const Settings settings =
      read(
          "\xef\xbb\xbfname = 'Gr\xc3\xbcn'\r\n\tslots = 4.0 # four\r\nweight = 2\r\n\r\n"
          "wait_ms = 0.5\r\nrelays = 'one'\r\nkey = 'a.key'")
          .value();
  EXPECT_EQ(settings.name, "Gr\xc3\xbcn");
  EXPECT_EQ(settings.slots, 4);
  EXPECT_EQ(settings.weight, 2);
  EXPECT_EQ(settings.wait, 500us);
  EXPECT_THAT(settings.relays, ElementsAre("one"));
  EXPECT_EQ(settings.key, std::filesystem::current_path() / "etc/a.key");
}

TEST(Document, AnErrorGivesFileLineKeyAndMend) {
  EXPECT_EQ(error_of("name = 'a'\nslot = 2"),
            R"(etc/a.toml:2: slot: unknown key; did you mean "slots"?)");
  EXPECT_EQ(error_of("name = 'a'\n\nslots = 1.5"),
            "etc/a.toml:3: slots: must be a whole number from 1 to 64");
  EXPECT_EQ(error_of("weight = '2'"),
            "etc/a.toml:1: weight: must be a number from 0.5 to 10, without quotes");
  EXPECT_EQ(error_of("slots = 2"),
            R"(etc/a.toml:1: name: missing; add a line like name = "gpu-1")");
  EXPECT_THAT(error_of("name = 'a'\nname = 'b'"), StartsWith("etc/a.toml:2: not valid TOML"));
  EXPECT_THAT(error_of("name = 'a'\n[[limits]]"), HasSubstr("headed [limits]"));
}

TEST(Document, AMisspeltKeyIsBlamedBeforeTheOneThatItLeavesMissing) {
  EXPECT_THAT(error_of("Name = 'a'"), HasSubstr(R"(Name: unknown key; did you mean "name"?)"));
}

TEST(Document, NamesEachLimitThatIsNotAPositiveNumber) {
  for (const std::string key : {"accept_within_ms", "expire_after_ms", "max_speed", "max_accel",
                                "brake", "max_turn_rate", "max_turn_accel", "turn_brake"}) {
    for (const char* value : {"-1", "0", "nan", "inf"}) {
      EXPECT_THAT(error_of(fmt::format("name = 'a'\n[limits]\n{} = {}", key, value)),
                  StartsWith("etc/a.toml:3: limits." + key + ": must be"));
    }
  }
  EXPECT_THAT(error_of("name = 'a'\n[limits]\nbrake = 1"), HasSubstr("3: limits.brake: the robot"));
  EXPECT_EQ(error_of("name = 'a'\n[limits]\nmax_speed = 2"),
            "etc/a.toml:3: limits.max_speed: the robot must stop within 260 ms; raise brake to "
            "7.693, or lower max_speed to 1.04");
  EXPECT_EQ(error_of("name = 'a'\n[limits]\nmax_speed = 2\nbrake = 7.693"), "");
  EXPECT_EQ(error_of("name = 'a'\n[limits]\nmax_speed = 1.04"), "");
}

TEST(Document, RefusesWhatIsNoConfig) {
  EXPECT_THAT(error_of("\xff\xfen"), HasSubstr("save it as UTF-8"));
  EXPECT_THAT(error_of("a = " + std::string(100'000, '[')), HasSubstr("not valid TOML"));
  EXPECT_THAT(Document::load("/dev/zero").error().message, HasSubstr("over the limit"));
  EXPECT_THAT(Document::load("/").error().message, HasSubstr("cannot read"));
  EXPECT_THAT(Document::load("absent.toml").error().message, HasSubstr("No such file"));
}

TEST(Document, RefusesAKeyOfTooManyParts) {
  for (const std::string part : {"a.", "a . ", R"("=,#\"".)", R"('\'.)"}) {
    std::string key;
    for (int i = 0; i < 50'000; ++i) key += part;
    key += "a";
    for (const std::string& line : {key + " = 1", "[" + key + "]", "[[" + key + "]]",
                                    "a = {b = '''c'''', " + key + " = 1}"}) {
      EXPECT_THAT(error_of("name = 'a' # it's\n" + line),
                  StartsWith("etc/a.toml:2: a key has over 16 dotted parts"));
    }
  }
}

TEST(Document, DotsOutsideKeysAreNotLimited) {
  const std::string dots(100, '.');
  EXPECT_EQ(error_of(fmt::format("# {0}\nname = \"\\\"{0}\"\nkey = '''\n'{0}'''", dots)), "");
  EXPECT_TRUE(
      Document::parse(fmt::format("a = [{:.1f}]", fmt::join(std::vector(100, 0.5), ",")), ""));
}

}  // namespace
}  // namespace leash::config
