// Records, configs, scenarios and keys.
#include <cassert>
#include <filesystem>

#include "host/relay/relay_config.h"
#include "host/robot/robot_config.h"
#include "host/server/server_config.h"
#include "keys/key_files.h"
#include "lab/records/codec.h"
#include "lab/scenario/scenario.h"
#include "orders/set.h"
#include "ros/orders/rules.h"
#include "target.h"

namespace leash::fuzz {
namespace {

const Target kRecords("records", 30'000, no_seeds, [](std::string_view input) {
  const auto recode = [](std::string_view bytes) {
    records::Encoder encoder;
    records::Decoder(bytes).read_all([&](const auto& record) { encoder.add(record); });
    return std::string(encoder.bytes());
  };
  const std::string once = recode(input);
  assert(recode(once).empty() == once.empty());
});

const Target kScenarios(
    "scenarios", 20'000,
    [] {
      Inputs texts;
      for (const auto& file : std::filesystem::recursive_directory_iterator("scenarios")) {
        if (const auto document = config::Document::load(file)) texts.push_back(document->text());
      }
      return texts;
    },
    [](std::string_view input) {
      const Result<lab::Scenario> scenario = lab::parse_scenario(std::string(input));
      assert(scenario || !scenario.error().message.empty());
    });

template <typename Read>
void read_config(std::string_view text, Read read) {
  config::Document::parse(std::string(text), "no-such-folder/node.toml").map([&](auto document) {
    read(document.root());
    const Result<> finished = document.finish();
    assert(finished || finished.error().message.starts_with("no-such-folder/node.toml:"));
  });
}

const Target kConfigs(
    "configs", 20'000,
    [] {
      return Inputs{
          "name = 'a'\naddress = '10.0.0.7:7300'\nkeyring = 'k'\nrelays = ['b:1']\nuplink = "
          "'all'\n",
          "key = 'k'\nrelays = 'a:1'\npast_frames = 2\n[limits]\nbase_timeout_ms = 40\n"
          "max_speed = 1.0\nbrake = 4\nexpire_after_ms = 1500\n[log]\nfolder = 'log'\n",
          "key = 'k'\ninterfaces = ['a']\npose_on_map = true\n[keeper]\nserial = 's'\n"
          "baud = 115200\n[pixels]\nwidth = 64\n"
          "[vda5050]\nbroker = 'mqtt://b:1883'\nmanufacturer = 'm'\ninstruction = 'to "
          "{x:.1f}'\n[[vda5050.actions]]\ntype = 'pick'\ninstruction = 'the {load}'\n",
          "key = 'k'\nslots = 2\n[model]\nurl = 'https://[::1]:8000/v2/models/m'\n[model.image]\n"
          "width = 224\nmean = [0.5, 0.5, 0.5]\n[model.state]\ncolumns = [0, 1]\n"
          "[model.output]\nkind = 'waypoints'\nstep_ms = 100\n"};
    },
    [](std::string_view input) {
      // With no absolute path in it, a config can name no file that exists.
      for (const std::string_view start : {"\\", "'/", "\"/", "\n/"}) {
        if (input.find(start) != std::string_view::npos) return;
      }
      read_config(input, host::read_relay_config);
      read_config(input, host::read_robot_config);
      read_config(input, host::read_server_config);
    });

const Target kRestraints(
    "restraints", 20'000,
    [] {
      orders::Set set(1);
      set.impose({orders::Source::kOtherComputer, orders::Effect::kLimit, "a"}, {300, 2, "on /b"});
      return Inputs{set.save()};
    },
    [](std::string_view input) {
      orders::Set set(1);
      set.load(input);
      orders::Set next(2);
      next.load(set.save());
      assert(next.covers(set) && set.covers(next) && set.strictest().limit_um_s >= 0);
    });

// ros_publishers.json, and then the next words of the publishers that it names.
std::string ros_note_after(std::string_view note) {
  orders::Set set(1);
  Instant now{100s};
  ros::Rules rules(now, set, {"/stop"}, "boot");
  if (!rules.inherit({false}, std::string(note))) assert(rules.is_marked(0));
  rules.listen(now);
  for (std::uint64_t number = 1; number <= 24; ++number, now += 300ms) {
    ros::Origin from{{1, number % 2 + 1}, ros::QosLevel::kLatched, number, now, now};
    if (number % 2 == 0) from.other_computer = 1;
    rules.review(now);
    if (number % 20 > 2) continue;
    rules.on_hold(now, from, true);
    rules.on_limit(now, from, 300);
    rules.on_instruction(now, from, "go");
    rules.on_pin(now, from, "{}");
    std::ignore = rules.on_release(now, from, "stop");
  }
  std::ignore = rules.state();
  return rules.note();
}

const Target kRosNotes(
    "ros-notes", 2000, [] { return Inputs{ros_note_after("")}; }, ros_note_after);

const Target kKeyFiles(
    "key-files", 20'000,
    [] {
      const std::string secret = '"' + std::string(64, 'a') + "\"\n";
      const std::string claim =
          "name = 'a'\nrole = 'robot'\nweight = 1.5\ngeneration = 2\nsecret_id = '9f04c1d2'\n";
      const std::string site = "name = 'b'\nrelays = ['c:1']\nplanned_slots = 2\nmax_slots = 3\n";
      return Inputs{claim + "key = " + secret,
                    "name = 'a'\nrole = 'pool'\n[[sites]]\n" + site +
                        "secret_id = '9f04c1d2'\nkey = " + secret,
                    "secrets = [" + secret + "]\n[site]\n" + site,
                    "secrets = [" + secret + "]\n[[nodes]]\n" + claim + "revoked = 1\n"};
    },
    [](std::string_view input) {
      const auto document = [&] { return config::Document::parse(std::string(input), "key"); };
      if (auto key = document().and_then(io::parse_key)) {
        if (key->claim.identity.role == wire::Role::kPool) key->claim.replica = "pod";
        if (!io::check_replica(key->claim)) return;  // The two names are too long together.
        for (const io::Pass& pass : key->passes) assert(key->at(pass.site.name).key == pass.key);
        assert(io::parse_claim(to_string(key->claim)));
      }
      if (auto keyring = document().and_then(io::parse_keyring)) {
        const auto key = io::issue_key(*keyring, "a", wire::Role::kRobot);
        assert(!key || io::admit(*keyring, key->claim));
      }
    });

}  // namespace
}  // namespace leash::fuzz
