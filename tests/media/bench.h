// A scenario's radios and lines with no nodes: a test sends the bursts, and sees what arrives.
#pragma once

#include <gmock/gmock.h>

#include "lab/media/media.h"
#include "lab/records/folder.h"
#include "lab/records/reader.h"
#include "log/rig/files.h"

namespace leash::lab {

// So each packet is 1,000 bytes on a line. A radio adds 50.
inline constexpr std::uint16_t kStride = 935;
inline constexpr std::uint16_t kHeaders = 65;

class Bench {
 public:
  explicit Bench(const std::string& text)
      : scenario(parse("warmup_s = 0\n" + text)),
        relay(scenario.relays.nodes.first),
        server(scenario.relays.nodes.end),
        media(
            scenario, [](std::size_t) { return true; },
            [this](Burst burst) {
              if (burst.leg == Leg::kArrived) return arrived.push_back(std::move(burst));
              media.take(std::move(burst));
            }) {}

  void send(Duration at, NodeIndex from, NodeIndex to, std::size_t packets, bool marked = false,
            std::uint8_t interface = 0) {
    Burst burst{{.at = at,
                 .from = from,
                 .to = to,
                 .interface = interface,
                 .marked = marked,
                 .stride = kStride,
                 .headers = kHeaders,
                 .sequence = sent},
                std::string(packets * kStride, 'x')};
    sent += packets;
    burst.leg = next_leg(scenario, burst);
    media.take(std::move(burst));
  }

  // When each burst that arrives from now on does, and its packets.
  std::vector<std::pair<Duration, std::size_t>> arrivals() {
    media.advance(scenario.end());
    std::vector<std::pair<Duration, std::size_t>> all;
    all.reserve(arrived.size());
    for (const Burst& burst : arrived) all.emplace_back(burst.at, burst.packets());
    return all;
  }

  std::size_t packets_arrived() {
    std::size_t all = 0;
    for (const auto& [at, packets] : arrivals()) all += packets;
    return all;
  }

  records::HostRecords use() {
    media.advance(scenario.end());
    const log::rig::ScratchFolder dir;
    EXPECT_TRUE(records::create_folder(dir.path(), scenario.text));
    auto writer = records::Writer::open(dir.path(), "media", records::Buffering::kNone).value();
    media.write_use(writer);
    EXPECT_TRUE(records::seal_folder(dir.path()));
    return records::Reader::open({dir.path()}).value().hosts().front();
  }

  const Scenario scenario;
  const NodeIndex relay;
  const NodeIndex server;
  Media media;
  std::vector<Burst> arrived;
  std::uint64_t sent = 0;

 private:
  static Scenario parse(const std::string& text) {
    Result<Scenario> parsed = parse_scenario(text);
    if (!parsed) throw std::runtime_error(parsed.error().message);
    return std::move(*parsed);
  }
};

}  // namespace leash::lab
