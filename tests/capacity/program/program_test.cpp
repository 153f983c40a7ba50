#include "site/program.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace leash::test {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;
using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;

class Capacity : public testing::Test {
 protected:
  std::string file(const std::string& name, const std::string& text) {
    return folder.write(name, text);
  }

  static json answer(const std::string& arguments) {
    const std::string output = run("capacity --json " + arguments);
    EXPECT_THAT(output, EndsWith("exit 0"));
    return json::parse(output.substr(0, output.rfind("exit")));
  }

  Folder folder;
};

TEST_F(Capacity, SizesARadioThatIsTooSmall) {
  const json got = answer(file("fleet.toml", R"(
    warmup_s = 4
    duration_s = 3
    relays.count = 1
    robots = {count = 16, frame_kb = 60}
    servers = {count = 1, slots = 24, median_ms = 150}
    radios = {cells = 1, mbit_s = [26]})") +
                          " --fresh-share 0.8");
  EXPECT_FALSE(got["expiries"][0]["reachable"]);
  EXPECT_GT(got["expiries"][0]["radio"]["cells_needed"], 1) << got;
}

TEST_F(Capacity, AgreesWithTheWholeFleetOnEachPoolThatItNames) {
  const std::string fleet = file("fleet.toml", R"(
    duration_s = 20
    limits.expire_after_ms = 900
    robots = {count = 120, camera_ms = 20, sync_ms = 5}
    servers = {count = 110, median_ms = 999})");
  const std::string calls = file("calls.csv", "latency_ms\n150\n180\n200\n220\n260\n");
  const json got = answer(fmt::format("{} --latencies {} --fresh-share 0.8 --save {}", fleet, calls,
                                      (folder / "pools").string()));
  ASSERT_EQ(got["expiries"].size(), 3);
  for (const json& at : got["expiries"]) {
    EXPECT_GE(at["needed"]["fresh_share"], 0.8);
    for (const json& pool : {at["pools"][0], at["needed"]}) {
      const fs::path saved =
          folder / fmt::format("pools/{}ms-{}.toml", at["expire_after_ms"].get<int>(),
                               pool["servers"].get<int>());
      ASSERT_THAT(run(fmt::format("sim {} --out {}", saved.string(), (folder / "out").string())),
                  EndsWith("exit 0"));
      const json whole = json::parse(text_of(folder / "out/report.json"));
      for (const char* key : {"fresh_share", "metres", "metres_per_server_s"}) {
        EXPECT_NEAR(pool[key].get<double>() / whole[key].get<double>(), 1, 0.1) << saved << key;
      }
    }
  }
}

TEST_F(Capacity, KeepsTheScenariosWarmUp) {
  const std::string fleet = file("fleet.toml", R"(
    warmup_s = 25
    duration_s = 3
    relays.count = 1
    robots = {count = 3, frame_kb = 1}
    servers = {count = 2, median_ms = 100})");
  ASSERT_THAT(run(fmt::format("sim {} --out {}", fleet, (folder / "out").string())),
              EndsWith("exit 0"));
  const double metres = json::parse(text_of(folder / "out/report.json"))["metres"];
  EXPECT_GT(metres, 1);
  EXPECT_NEAR(answer(fleet)["expiries"][0]["pools"][0]["metres"], metres, 1e-3);
}

TEST_F(Capacity, GivesOneAnswerOnAnyNumberOfCores) {
  const std::string fleet = file("fleet.toml", "duration_s = 10\nrobots.count = 4");
  EXPECT_EQ(answer("--servers 2,5 " + fleet + " --jobs 1"),
            answer(fleet + " --servers 2,5 --jobs 8"));
}

TEST_F(Capacity, AnswersForEachGroupsExpiryAndSaysWhatItLeftOut) {
  const std::string fleet = file("fleet.toml", R"(
    duration_s = 10
    robots = [{name = "a", count = 2}, {name = "b", count = 2, limits.expire_after_ms = 900}]
    servers.count = 2)");
  const json got = answer(fleet + " --latencies " + file("calls.csv", "on,ms\na,200\nMean,200\n"));
  EXPECT_EQ(got["expiries"].size(), 3);
  EXPECT_THAT(got["remarks"].dump(), AllOf(HasSubstr("the same expiry"), HasSubstr("from line 3")));
}

TEST_F(Capacity, CountsTheLeaseThatEachKindOfBaseTakes) {
  const std::string fleet = "duration_s = 30\nrobots.count = 4\nservers.count = 4\n";
  const json deadlines = answer(file("a.toml", fleet));
  const json timeout =
      answer(file("b.toml", fleet + "robots.base = 'timeout'\nlimits.base_timeout_ms = 50"));
  EXPECT_THAT(deadlines["remarks"].dump(), HasSubstr("base_timeout_ms"));
  EXPECT_EQ(timeout["remarks"].size(), 0);
  const auto metres = [](const json& got) -> double {
    return got["expiries"][0]["pools"][0]["metres"];
  };
  EXPECT_GT(metres(timeout), 1);
  EXPECT_LT(metres(timeout), 0.8 * metres(deadlines)) << "a lease of 130 ms has lost 50";

  const std::string other =
      file("c.toml", fleet + "robots.base = 'keeper'\nrobots.base_link_ms = 2");
  EXPECT_EQ(metres(answer(other + " --base timeout")), metres(timeout));
  const json stamped = answer(other + " --base stamped");
  EXPECT_EQ(stamped["bases"], json::array({"stamped"}));
  EXPECT_GT(metres(stamped), 1.2 * metres(timeout));
}

TEST_F(Capacity, FarServersDriveLessFar) {
  const std::string fleet = file("fleet.toml", R"(
    warmup_s = 5
    duration_s = 10
    robots.count = 10
    servers = [{name = "zone", count = 1, median_ms = 150}, {name = "cloud", count = 1, median_ms = 150}])");
  const auto metres = [](const json& got) -> double {
    return got["expiries"][0]["pools"][0]["metres"];
  };
  const json mixed = answer(fleet + " --round-trip 160,zone=2");
  EXPECT_EQ(mixed["round_trips_ms"], (json{{"cloud", 160}, {"zone", 2}}));
  const double far = metres(answer(fleet + " --round-trip 160ms"));
  EXPECT_GT(far, 1);
  EXPECT_GT(metres(mixed), 1.15 * far);
  EXPECT_GT(metres(answer(fleet)), 1.15 * metres(mixed));
}

TEST_F(Capacity, SaysWhenNoPoolIsEnough) {
  const std::string small = "duration_s = 20\nrobots.count = 4\nservers.count = 2\n";
  const std::string arguments =
      file("fleet.toml", small + "robots.camera_ms = 60") + " --fresh-share 0.95";
  EXPECT_THAT(run("capacity " + arguments),
              AllOf(HasSubstr("No pool gives 95%. The most is "), HasSubstr("95% needs about")));
  const json short_lease = answer(arguments)["expiries"][0];
  EXPECT_TRUE(short_lease["needed"].is_null());
  EXPECT_NEAR(short_lease["nearly_most"]["fresh_share"], short_lease["most_fresh_share"], 0.011);
  EXPECT_THAT(run("capacity " + file("slow.toml", small + "servers.median_ms = 2000")),
              HasSubstr("More servers cannot help"));
}

TEST_F(Capacity, RefusesBadInputInWords) {
  for (const auto& [arguments, words] : std::vector<std::pair<std::string, std::string>>{
           {"--fresh-share 95", "write 0.95 for 95%"},
           {"--fresh-share nan", "from 0.01 to 1"},
           {"--round-trip far", "write 30, or zone=10"},
           {"--round-trip 10,30", "keep one"},
           {"--round-trip pol=30", "no servers are named"},
           {file("far.toml",
                 "faults = [{at_s = 0, kind = 'link', target = 'pool', delay_ms = 5}]") +
                " --round-trip 60",
            "already gives the distance to pool"},
           {"--curve 72,77", "write 1=72,2=77"},
           {"--curve 1=72,100=900", "from 1 to 64 frames"},
           {"--curve 1=72,4=92 --batch 8", "the curve ends at 4 frames"},
           {"--servers 0", "--servers"},
           {"--latencies " + file("calls", "350"), "give --unit"},
           {file("a.toml", "robots.count = 0"), "no robots"},
           {file("b.toml", "servers.count = 0"), "no servers"},
           {file("c.toml", "robots.camera_fsp = 1"), "did you mean"},
           {file("d.toml", "duration_s = 1\nrobots = {count = 2, start_at_s = 99}"),
            "no robot wants"}}) {
    EXPECT_THAT(run("capacity " + arguments), AllOf(HasSubstr(words), EndsWith("exit 2")));
  }
}

const std::string kFewRobots = R"(
    warmup_s = 2
    duration_s = 6
    relays.count = 1
    robots = {count = 4, frame_kb = 1, trip_m = [200, 200]}
    servers = {count = 8, median_ms = 80}
)";

TEST_F(Capacity, TakesAnOrderForNoServerAndGivesItToTheSameShareOfASample) {
  const json got = answer(file("fleet.toml", R"(
    warmup_s = 4
    duration_s = 3
    relays.count = 1
    robots = {count = 160, frame_kb = 1}
    servers = {count = 200, median_ms = 80}
    orders = {at_s = 0, verb = "hold", target = "pickers:40-119"})"));
  const json& pool = got["expiries"][0]["pools"][0];
  EXPECT_EQ(pool["servers"], 200);
  EXPECT_NEAR(pool["fresh_share"], 0.5, 0.05);
}

TEST_F(Capacity, CountsTheTimeOfRobotsThatAreFrozen) {
  const std::string fleet = file(
      "fleet.toml", kFewRobots + "faults = {at_s = 1, kind = 'pause', target = 'pickers:0-1'}");
  EXPECT_NEAR(answer(fleet)["expiries"][0]["most_fresh_share"], 0.5, 0.02);
  EXPECT_THAT(run(fmt::format("sim {} --out {}", fleet, (folder / "out").string())),
              testing::ContainsRegex("when wanting to move +(49|50)"));
}

TEST_F(Capacity, GoesByTheSlowerOfACurveAndLatenciesThatDisagree) {
  const auto asked = [&](int curve_ms, int latency_ms) {
    return answer(fmt::format("{} --servers 2 --curve 1={},2={} --latencies {}",
                              file("fleet.toml", kFewRobots), curve_ms, 2 * curve_ms,
                              file("calls.csv", fmt::format("{} ms", latency_ms))));
  };
  const json agreed = asked(300, 300);
  EXPECT_GT(agreed["expiries"][0]["pools"][0]["metres"], 0);
  for (const json& got : {asked(300, 75), asked(75, 300)}) {
    EXPECT_EQ(got["curve_ms"], agreed["curve_ms"]);
    EXPECT_EQ(got["expiries"], agreed["expiries"]);
    EXPECT_THAT(got["remarks"].dump(), HasSubstr("the slower"));
  }
}

TEST_F(Capacity, NamesAPinThatNoServerHasAndBlamesNoSpeed) {
  EXPECT_THAT(run("capacity " + file("fleet.toml", R"(
    warmup_s = 1
    duration_s = 3
    robots = {count = 2, model_version = "nav-1"}
    servers = {count = 2, median_ms = 80})")),
              AllOf(HasSubstr("No server has nav-1"), Not(HasSubstr("a faster model"))));
}

TEST_F(Capacity, BlamesNoSpeedForAnOrder) {
  EXPECT_THAT(run("capacity " + file("fleet.toml", kFewRobots + "orders = {verb = 'hold'}")),
              AllOf(HasSubstr("[[orders]]"), Not(HasSubstr("a faster model"))));
}

TEST_F(Capacity, LeavesNoFilesBehindWhenKilled) {
  const fs::path scratch = folder / "scratch";
  fs::create_directory(scratch);
  const std::string before = fs::temp_directory_path();
  setenv("TMPDIR", scratch.c_str(), 1);
  Leash leash("capacity --jobs 1");
  setenv("TMPDIR", before.c_str(), 1);
  const auto own_folder = [&] {
    for (const fs::path& path : fs::directory_iterator(scratch)) {
      if (path.filename().string().starts_with("leash-capacity")) return path;
    }
    return scratch / "none yet";
  };
  ASSERT_TRUE(eventually([&] { return fs::exists(own_folder() / "1"); }));
  leash.signal(SIGKILL);
  EXPECT_TRUE(eventually([&] { return !fs::exists(own_folder()); }));
}

}  // namespace
}  // namespace leash::test
