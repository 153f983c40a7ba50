// `leash keys`, and the drills of docs/security.md on real relay and server processes.
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <atomic>
#include <list>
#include <thread>

#include "io/net/socket.h"
#include "keys/key_files.h"
#include "keys/withdrawal_note.h"
#include "lab/world/camera.h"
#include "leash/robot.h"
#include "site/program.h"

namespace leash {
namespace {

using test::eventually;
using test::Leash;
using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;

class KeysCommand : public testing::Test {
 protected:
  KeysCommand() { EXPECT_THAT(keys("init"), EndsWith("exit 0")); }

  [[nodiscard]] std::string path(const std::string& name) const { return folder / name; }
  std::string keys(const std::string& command, const std::string& rest = "") {
    return test::run(fmt::format("keys {} {} {}", command, path("keyring.toml"), rest));
  }
  std::string issue(const std::string& rest) { return keys("issue", rest + " --out " + path("")); }
  [[nodiscard]] io::Claim claim(const std::string& name) const {
    return io::read_key(path(name + ".key")).value().claim;
  }
  [[nodiscard]] bool admits(const io::Claim& claim) const {
    return io::admit(io::read_keyring(path("keyring.toml")).value(), claim).has_value();
  }
  [[nodiscard]] std::string backup() const { return test::text_of(path("keyring.toml")); }
  void restore(const std::string& text) const { std::ofstream(path("keyring.toml")) << text; }

  static std::string http_of(const Leash& relay) {
    constexpr std::string_view kBefore = "serves HTTP on ";
    EXPECT_TRUE(eventually([&] { return relay.output().find(kBefore) != std::string::npos; }));
    const std::string said = relay.output();
    const std::size_t at = said.find(kBefore) + kBefore.size();
    return said.substr(at, said.find('\n', at) - at);
  }
  // With the word of a relay that has heard no node.
  std::string retire() {
    const Leash relay("relay " + folder
                                     .write("idle.toml",
                                            "name = 'idle'\naddress = '127.0.0.1:1'\n"
                                            "listen = '127.0.0.1:0'\nhttp = '127.0.0.1:0'\n"
                                            "keyring = 'keyring.toml'")
                                     .string());
    return keys("retire", "--relay " + http_of(relay));
  }

  test::Folder folder;
};

auto refused(const std::string& why) { return AllOf(HasSubstr(why), EndsWith("exit 2")); }

TEST_F(KeysCommand, ANewKeyKeepsTheRoleAndWeightOfTheLast) {
  EXPECT_THAT(issue("a"), refused("add --role"));
  issue("a --role robot --weight 2.5");
  EXPECT_THAT(issue("a"), HasSubstr("robot a, weight 2.5, generation"));
  EXPECT_GT(claim("a").identity.generation, 1U);
  EXPECT_THAT(keys("list"), HasSubstr("older keys are not revoked"));
}

TEST_F(KeysCommand, RobotsThatJoinACustomerKeepItsPlanUnlessAWeightIsGiven) {
  const auto estate = [&](const std::string& command, const std::string& rest) {
    return test::run(fmt::format("keys {} {} {}", command, path("estate.toml"), rest));
  };
  const auto add = [&](const std::string& rest) {
    return estate("issue", rest + " --role robot --out " + path(""));
  };
  estate("estate", "--hub 127.0.0.1:9");
  for (const std::string site : {"c1", "c2"}) estate("customer", site + " a --out " + path(""));
  EXPECT_THAT(add("c1/b c2/b c2/c c2/d"), HasSubstr("The plan of c2 has not grown"));
  EXPECT_EQ(claim("c1/b").identity.weight, 0.5);
  EXPECT_EQ(claim("c2/b").identity.weight, 0.25);
  add("c1/c c1/d c1/e c1/b");
  EXPECT_EQ(claim("c1/e").identity.weight, 0.2);
  EXPECT_EQ(claim("c1/b").identity.weight, 0.5);
  add("c1/f --weight 1");
  EXPECT_EQ(claim("c1/f").identity.weight, 1);

  estate("customer", "c3 a b --out " + path(""));
  io::Keyring revoked = io::read_keyring(path("estate.toml")).value();
  io::revoke_all_keys(revoked.nodes.at("c3/a"), 0);
  ASSERT_TRUE(io::write_keyring(path("estate.toml"), revoked));
  EXPECT_THAT(add("c3/c"), HasSubstr("robot c3/c, weight 1,"));
}

TEST_F(KeysCommand, EachChangeOfVotersRetiresOneForGood) {
  const auto elect = [&](std::string_view voters, std::string flags = "") {
    for (const char voter : voters) flags += fmt::format(" --hub 127.0.0.1:{}", voter);
    return test::run(fmt::format("keys estate {} {}", path("estate.toml"), flags));
  };
  elect("12");
  const std::string first = test::text_of(path("estate.toml"));
  EXPECT_THAT(elect("1234", "--force"), refused("replace one of 127.0.0.1:1, 127.0.0.1:2"));
  EXPECT_THAT(elect("34"), refused("keep at least half"));
  EXPECT_EQ(test::text_of(path("estate.toml")), first);
  EXPECT_THAT(elect("1345"), HasSubstr("Retired for good: 127.0.0.1:2."));
  EXPECT_THAT(elect("1345"), HasSubstr("Those are its hubs already"));
  EXPECT_THAT(elect("13"), HasSubstr("Retired for good: 127.0.0.1:4, 127.0.0.1:5."));
  EXPECT_THAT(elect("12", "--force"), refused("127.0.0.1:2 is retired"));
}

TEST_F(KeysCommand, RetiringNamesEveryNodeThatLacksANewKey) {
  issue("a b c --role robot");
  keys("rotate");
  issue("b");
  EXPECT_THAT(keys("retire"), refused("a, c have no key from the newest secret"));
}

TEST_F(KeysCommand, AMistakeLosesNothing) {
  issue("a --role robot");
  keys("rotate");
  const std::string before = test::text_of(path("keyring.toml")) + test::text_of(path("a.key"));
  EXPECT_THAT(keys("init"), refused("would lock out every node"));
  EXPECT_THAT(keys("retire"), refused("a has no key from the newest secret"));
  EXPECT_THAT(keys("revoke", "a typo"), refused("no key to typo"));
  EXPECT_THAT(issue("a 'b c' --role robot"), refused("no spaces"));
  EXPECT_THAT(issue("a --weight nan"), refused("weight"));
  for (const std::string other : {"keyring.toml", "a.key"}) {
    EXPECT_THAT(keys("issue", "b --role robot --out " + path(other)), refused("not a key of b"));
  }
  EXPECT_EQ(test::text_of(path("keyring.toml")) + test::text_of(path("a.key")), before);
}

TEST_F(KeysCommand, ARestoredKeyringRevokesKeysThatItNeverKnew) {
  issue("a b --role robot");
  const std::string early = backup();
  for (int i = 0; i < 3; ++i) issue("a");
  restore(early);
  std::filesystem::remove(path("keyring.toml.issued"));
  EXPECT_THAT(keys("revoke", "a"), AllOf(HasSubstr("and to the archive"), EndsWith("exit 0")));
  EXPECT_FALSE(admits(claim("a")));
  issue("a");
  EXPECT_TRUE(admits(claim("a")) && admits(claim("b")));
  EXPECT_THAT(keys("list"), testing::Not(HasSubstr("older keys")));
}

TEST(Generations, AKeyThatReplacesAnotherOutranksThoseThatABackupLacks) {
  io::Keyring keyring = io::new_keyring();
  ASSERT_TRUE(io::issue_key(keyring, "a", wire::Role::kRobot, 1, 1000));
  io::Keyring restored = keyring;
  const auto generation = [](io::Keyring& from, std::uint32_t date) {
    return io::issue_key(from, "a", wire::Role::kRobot, 1, date)->claim.identity.generation;
  };
  EXPECT_LT(generation(keyring, 2000), generation(restored, 3000));
}

TEST_F(KeysCommand, RetiringOnARestoredKeyringOverlooksNoNode) {
  issue("a --role robot");
  const std::string early = backup();
  issue("late --role robot");
  restore(early);
  keys("rotate");
  issue("a");
  EXPECT_THAT(keys("retire"), refused("late was issued a key"));
  issue("late --role robot");
  EXPECT_THAT(retire(), refused("may still have an old key: robot a, robot late."));
  EXPECT_THAT(keys("retire", "--force"), EndsWith("exit 0"));
  EXPECT_TRUE(admits(claim("late")));
  EXPECT_GT(claim("late").identity.generation, 1U) << "it replaces a key that works";
}

TEST_F(KeysCommand, ARestoredKeyringLearnsThatARevokedNodeCameBack) {
  issue("a --role robot");
  keys("revoke", "a");
  const std::string early = backup();
  issue("a");
  restore(early);
  keys("rotate");
  EXPECT_THAT(keys("list"), HasSubstr("valid"));
  EXPECT_THAT(keys("retire"), refused("a has no key from the newest secret"));
}

// No file can show that it is not a backup, however it was restored.
TEST_F(KeysCommand, RetiringAlwaysNeedsTheRelaysWordOrTheOperators) {
  for (int round = 0; round < 2; ++round) {
    keys("rotate");
    issue("a --role robot");
    EXPECT_THAT(keys("retire"), refused("add --relay"));
    EXPECT_THAT(keys("retire", "--force"), EndsWith("exit 0"));
  }
}

TEST_F(KeysCommand, AForcedRetirementForgetsTheNodesThatItLocksOut) {
  const std::string early = backup();
  issue("late --role robot");
  restore(early);
  keys("rotate");
  EXPECT_THAT(keys("retire", "--force"), EndsWith("exit 0"));
  keys("rotate");
  EXPECT_THAT(retire(), EndsWith("exit 0"));
}

TEST_F(KeysCommand, AnOlderReleasesMasterIsRetiredOnTheRelaysWord) {
  std::filesystem::remove(path("keyring.toml.issued"));
  restore(test::text_of(LEASH_SOURCE_DIR "/tests/release-0.2.0/keyring.toml"));
  issue("gpu-1");
  EXPECT_THAT(keys("retire"), refused("add --relay"));
  EXPECT_THAT(retire(), refused("may still have an old key"));
  EXPECT_THAT(keys("retire", "--force"), EndsWith("exit 0"));
}

TEST_F(KeysCommand, EachChangeIsNotedAtOnce) {
  issue("a --role robot");
  for (const std::string command : {"revoke", "rotate", "retire"}) {
    const std::string before = backup();
    EXPECT_THAT(command == "retire" ? retire() : keys(command, command == "revoke" ? "a" : ""),
                EndsWith("exit 0"));
    const std::string after = backup();
    restore(before);
    EXPECT_THAT(keys("list"), refused("older copy")) << command;
    restore(after);
  }
}

TEST_F(KeysCommand, AKeyThatWasNotWrittenDoesNotCount) {
  issue("a --role robot");
  keys("rotate");
  const std::string before = backup();
  EXPECT_THAT(keys("issue", "a --out " + path("missing/a.key")), refused("cannot write it"));
  EXPECT_THAT(keys("issue", "b --role robot --out " + path("missing/b")), refused("cannot write"));
  EXPECT_EQ(backup(), before);
  EXPECT_THAT(keys("retire"), refused("a has no key from the newest secret"));
  keys("revoke", "a --keep-newest");
  EXPECT_TRUE(admits(claim("a")));
}

TEST_F(KeysCommand, DeletesTheDraftsThatAKilledOneLeft) {
  const auto ring = folder.write("keyring.toml.draft-a1B2c3", "secrets");
  const auto key = folder.write("a.key.draft-a1B2c3", "key");
  const auto users_own = folder.write("keyring.toml.backup", "secrets");
  issue("a --role robot");
  EXPECT_FALSE(exists(ring) || exists(key));
  EXPECT_TRUE(exists(users_own));
}

TEST_F(KeysCommand, CommandsAtTheSameTimeAllTakeEffect) {
  std::list<Leash> commands;
  for (int i = 0; i < 8; ++i) {
    commands.emplace_back(fmt::format("keys issue {} node-{} --role server --out {}",
                                      path("keyring.toml"), i, path("")));
  }
  for (Leash& command : commands) EXPECT_THAT(command.finish(), EndsWith("exit 0"));
  EXPECT_EQ(io::read_keyring(path("keyring.toml")).value().nodes.size(), 8U);
}

// Drives straight on for as long as it gets plans.
class Picker final : DeadlineMotorBase {
 public:
  explicit Picker(const std::filesystem::path& config)
      : robot(config, *this, [this](const std::string& sentence) { notices.add(sentence); }) {
    robot.set_instruction("x=1000 y=0");
  }

  ~Picker() override {
    if (testing::Test::HasFailure()) fmt::print(stderr, "{}\n", fmt::join(notices.all(), "\n"));
  }

  // For longer than a lease lasts, so on new plans.
  [[nodiscard]] bool drives() const {
    return eventually([this, from = moving_ticks_.load()] { return moving_ticks_ > from + 125; });
  }
  [[nodiscard]] bool told(const std::string& words) const {
    return eventually([&] {
      return notices.any([&](const std::string& said) { return said.find(words) != said.npos; });
    });
  }

  std::atomic<int> standing_ticks = 0;
  test::Shared<std::string> notices;

 private:
  bool at_rest() noexcept override { return true; }
  void send(const MotorCommand& command) noexcept override {
    ++(command.linear_m_s > 0 ? moving_ticks_ : standing_ticks);
  }

  std::atomic<int> moving_ticks_ = 0;

 public:
  Robot robot;

 private:
  std::jthread camera_{[this](const std::stop_token& stop) {
    const std::string image = lab::Picture(2000).take({}, {});
    for (; !stop.stop_requested(); std::this_thread::sleep_for(66ms)) {
      robot.add_frame(RobotClock::now(), image, {0, 0, 0, 0, 0});
    }
  }};
};

class KeysInUse : public KeysCommand {
 protected:
  void SetUp() override {
    issue("a b --role robot");
    issue("pool --role server");
    for (const std::string name : {"relay-a", "relay-b"}) {
      const int fd = io::bind_udp(io::parse_address("127.0.0.1:0").value()).value();
      const std::string address = to_string(io::bound_address(fd));
      close(fd);
      if (first_relay.empty()) first_relay = address;
      start(relays, "relay", name,
            fmt::format("name = '{0}'\naddress = '{1}'\nlisten = '{1}'\nkeyring = 'keyring.toml'\n"
                        "http = '127.0.0.1:0'",
                        name, address));
    }
    ASSERT_TRUE(eventually([&] { return model.output().ends_with('\n'); }));
    const std::string url = model.output().substr(0, model.output().size() - 1);
    start(servers, "server", "pool",
          fmt::format("key = 'pool.key'\nslots = 6\n[model]\nurl = '{}'\n"
                      "output = {{ kind = 'velocities', step_ms = 100 }}\n"
                      "instruction.warm_up = 'x=1 y=0'",
                      url));
  }

  void TearDown() override {
    if (!HasFailure()) return;
    for (const auto* nodes : {&relays, &servers}) {
      for (const Leash& node : *nodes) std::cerr << node.output();
    }
  }

  std::filesystem::path config(const std::string& name, const std::string& text) {
    return folder.write(name + ".toml", fmt::format("relays = '{}'\n{}\n", first_relay, text));
  }
  void start(std::list<Leash>& nodes, const std::string& role, const std::string& name,
             const std::string& text) {
    const Leash& node = nodes.emplace_back(fmt::format("{} {}", role, config(name, text).string()));
    // A SIGHUP would end a program that is still being loaded.
    const std::string ready = role == "relay" ? " listens" : " started";
    ASSERT_TRUE(eventually([&] { return node.output().find(ready) != std::string::npos; }));
  }
  std::filesystem::path robot_config(const std::string& name) {
    return config(name, fmt::format("key = '{0}.key'\nhardware = 'pretend'\n"
                                    "[limits]\nexpire_after_ms = 1500\n"
                                    "base_timeout_ms = 0\n[log]\nfolder = '{0}'\nkeep_days = 1",
                                    name));
  }
  static void reload(const std::list<Leash>& nodes) {
    for (const Leash& node : nodes) {
      const std::size_t before = node.output().size();
      node.signal(SIGHUP);
      EXPECT_TRUE(
          eventually([&] { return node.output().find("reloaded", before) != std::string::npos; }));
    }
  }

  Leash model{"fake-model openpi --port 0 --scenario " +
              folder.write("quick.toml", "[[servers]]\nmedian_ms = 100").string()};
  std::string first_relay;
  std::list<Leash> relays;
  std::list<Leash> servers;
};

TEST_F(KeysInUse, ARevokedRobotStopsAndTheOtherDrivesOn) {
  Picker a(robot_config("a"));
  Picker b(robot_config("b"));
  ASSERT_TRUE(a.drives() && b.drives());
  keys("revoke", "a");
  reload(relays);
  EXPECT_TRUE(a.told("does not accept the key of a"));
  EXPECT_EQ(a.robot.state(), Robot::State::kWaiting);
  EXPECT_TRUE(b.drives());

  issue("a");
  a.robot.reload_key();
  EXPECT_TRUE(a.drives());
}

TEST_F(KeysInUse, RelaysThatAreAllRestoredStillRefuseARevokedRobot) {
  Picker a(robot_config("a"));
  const Picker b(robot_config("b"));
  ASSERT_TRUE(a.drives() && b.drives());
  const std::string early = backup();
  keys("revoke", "a");
  reload(relays);
  ASSERT_TRUE(b.drives());
  relays.clear();
  restore(early);
  std::filesystem::remove(path("keyring.toml.revoked"));
  const Leash& relay = relays.emplace_back("relay " + path("relay-a.toml"));
  EXPECT_TRUE(eventually(
      [&] { return relay.output().find("another relay's keyring revokes") != std::string::npos; }));
  EXPECT_THAT(relay.output(), HasSubstr("Install the newest keyring"));
  EXPECT_TRUE(b.drives());
  EXPECT_EQ(a.robot.state(), Robot::State::kWaiting);
}

TEST_F(KeysInUse, AServerThatHasRestartedStillTellsRestoredRelays) {
  const std::string early = backup();
  keys("revoke", "a");
  ASSERT_TRUE(Picker(robot_config("b")).drives());
  reload(relays);
  ASSERT_TRUE(eventually([&] { return std::filesystem::exists(path("pool.key.withdrawn")); }));
  relays.clear();
  servers.clear();
  restore(early);
  std::filesystem::remove(path("keyring.toml.revoked"));
  const Leash& relay = relays.emplace_back("relay " + path("relay-a.toml"));
  servers.emplace_back("server " + path("pool.toml"));
  EXPECT_TRUE(eventually(
      [&] { return relay.output().find("Install the newest keyring") != std::string::npos; }));
  EXPECT_TRUE(Picker(robot_config("a")).told("does not accept the key of a"));
  EXPECT_TRUE(Picker(robot_config("b")).drives());
}

TEST(WithdrawalNote, KeepsTheLastListButNoRankThatCouldShutOutATrueOne) {
  const test::Folder folder;
  std::string said;
  const auto note = [&] {
    return io::WithdrawalNote(folder / "a.key", [&](const std::string& words) { said = words; });
  };
  const std::string sealed("\n\0 a\n", 5);
  {
    io::WithdrawalNote written = note();
    for (std::uint64_t rank = 1; rank <= 100; ++rank) written.write(7, {9, rank, sealed});
  }
  const io::WithdrawalList list = note().read(7);
  EXPECT_EQ(std::tie(list.id, list.rank, list.sealed), std::tuple(9U, 100U, sealed));
  EXPECT_EQ(note().read(8).rank, 0U);
  EXPECT_EQ(said, "");
  const std::filesystem::path file = folder / "a.key.withdrawn";
  for (std::uintmax_t bytes = file_size(file); bytes-- > 0;) {
    resize_file(file, bytes);
    EXPECT_EQ(note().read(7).rank, 0U);
  }
  EXPECT_THAT(said, HasSubstr("cannot be read"));
}

TEST_F(KeysInUse, ARobotDrivesWhileItsRelaysWaitForTheirKeyring) {
  const Picker a(robot_config("a"));
  ASSERT_TRUE(a.drives());
  std::filesystem::remove(path("keyring.toml"));
  ASSERT_EQ(mkfifo(path("keyring.toml").c_str(), 0600), 0);  // As on a disk that hangs.
  for (const Leash& relay : relays) relay.signal(SIGHUP);
  EXPECT_TRUE(a.drives());
}

TEST_F(KeysInUse, TheSecretAndEveryKeyAreReplacedUnderADrivingRobot) {
  std::filesystem::copy_file(path("a.key"), path("old.key"));
  Picker a(robot_config("a"));
  ASSERT_TRUE(a.drives());
  a.standing_ticks = 0;
  keys("rotate");
  reload(relays);
  issue("a b pool");
  reload(servers);
  a.robot.reload_key();
  ASSERT_TRUE(a.drives() && a.drives() && a.drives());
  ASSERT_TRUE(Picker(robot_config("b")).drives());
  const std::string both =
      fmt::format("--relay {} --relay {}", http_of(relays.front()), http_of(relays.back()));
  EXPECT_TRUE(eventually([&] { return keys("retire", both).ends_with("exit 0"); }));
  reload(relays);

  const Picker thief(robot_config("old"));
  EXPECT_TRUE(thief.told("does not accept the key of a"));
  std::filesystem::rename(path("old.key"), path("a.key"));
  EXPECT_THAT([&] { a.robot.reload_key(); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("older copy")));
  EXPECT_TRUE(a.drives());
  RecordProperty("standing_ticks", a.standing_ticks);
}

TEST_F(KeysInUse, ANodeDoesNotRestartOnAKeyThatItHasReplaced) {
  for (const std::string name : {"a", "pool"}) {
    std::filesystem::copy_file(path(name + ".key"), path(name + ".old"));
  }
  issue("a pool");
  reload(servers);
  ASSERT_TRUE(Picker(robot_config("a")).drives());
  for (const std::string name : {"a", "pool"}) {
    ASSERT_TRUE(eventually([&] { return std::filesystem::exists(path(name + ".key.taken")); }));
  }
  std::filesystem::rename(path("pool.old"), path("pool.key"));
  EXPECT_THAT(test::run("server --check " + path("pool.toml")), refused("older copy"));
  std::filesystem::rename(path("a.old"), path("a.key"));
  EXPECT_THAT([&] { Picker(robot_config("a")); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("older copy")));
  std::filesystem::remove(path("a.key.taken"));
  EXPECT_TRUE(Picker(robot_config("a")).drives());
}

}  // namespace
}  // namespace leash
