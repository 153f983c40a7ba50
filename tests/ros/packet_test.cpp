#include "ros/dds/packet.h"

#include <sys/socket.h>

#include <netinet/in.h>

#include <bit>

#include "io/disk/descriptor.h"
#include "ros/bridge_fixture.h"

namespace leash::ros {
namespace {

// One message, after a time stamp, from the publisher "a command's \0\0\1\3".
std::string packet_of(const std::string& payload, const std::string& qos = "") {
  const std::string data = "\0\0\x10\0\0\0\0\0\0\0\x01\x03\0\0\0\0\x01\0\0\0"s + qos + payload;
  return "RTPS\x02\x03\x01\x0f"
         "a command's "
         "\x09\x01\x08\0\0\0\0\0\0\0\0\0\x15"s +
         (qos.empty() ? '\x05' : '\x07') + static_cast<char>(data.size()) + '\0' + data;
}

std::string true_payload() { return "\0\x01\0\0\x01\0\0\0"s; }

std::vector<PublisherId> restrainers_in(std::string_view packet) {
  std::vector<PublisherId> publishers;
  for (const Part& part : parts_of(packet)) {
    if (part.restrains) publishers.push_back(part.from);
  }
  return publishers;
}

// To this process's own ports for data, since other tests may share the domain.
void send_to_own_ports(const std::string& packet, std::uint32_t domain) {
  const io::Descriptor command(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  for (int number = 0; number < 1024; ++number) {
    sockaddr_in address{};
    auto* const any = reinterpret_cast<sockaddr*>(&address);
    socklen_t size = sizeof address;
    if (getsockname(number, any, &size) != 0 || address.sin_family != AF_INET) continue;
    const std::uint32_t place = ntohs(address.sin_port) - (7410 + 250 * domain);
    if (place >= 240 || place % 2 == 0) continue;
    address.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
    sendto(command.number(), packet.data(), packet.size(), 0, any, size);
  }
}

TEST(Packet, RestrainsOnlyWithATrueAnEmptyStringOrASpeedLimit) {
  std::array<char, 16> guid{};
  ("a command's \0\0\x01\x03"s).copy(guid.data(), guid.size());
  const std::vector publisher{std::bit_cast<PublisherId>(guid)};
  const std::string limit_start = "\0\x01\0\0a stamp.\x05\0\0\0base\0\0\0\0\0\0\0\0"s;
  for (const std::string& payload :
       {true_payload(), true_payload().substr(0, 5), true_payload() + '\0',
        true_payload() + "\0\0\0\0"s, limit_start + "\0\0\0\0\0\0\xe0\x3f"s}) {
    EXPECT_EQ(restrainers_in(packet_of(payload)), publisher) << payload.size();
  }
  EXPECT_EQ(restrainers_in(packet_of(true_payload(), "\x70\0\x04\0four\x01\0\0\0"s)), publisher);
  for (const std::string& payload :
       {"\0\x01\0\0\0\0\0\0"s, "\0\x01\0\0\x03\0\0\0go\0\0"s, limit_start + std::string(8, '\0')}) {
    EXPECT_TRUE(restrainers_in(packet_of(payload)).empty()) << payload.size();
  }
  const std::string whole = packet_of(true_payload(), "\x70\0\xff\xff"s);
  for (std::size_t size = 0; size <= whole.size(); ++size) {
    EXPECT_TRUE(restrainers_in(std::string_view(whole).substr(0, size)).empty()) << size;
  }
}

TEST(Packet, AHeartbeatTellsItsPublishersLastNumber) {
  const std::string packet =
      "RTPS\x02\x03\x01\x0f"
      "a command's "
      "\x07\x01\x1c\0\0\0\0\0\0\0\x01\x03\0\0\0\0\x08\0\0\0\0\0\0\0\x07\0\0\0\x63\0\0\0"s;
  const std::vector<Part> parts = parts_of(packet);
  ASSERT_EQ(parts.size(), 1U);
  EXPECT_TRUE(parts[0].is_heartbeat);
  EXPECT_EQ(parts[0].number, 7U);
  EXPECT_EQ(parts[0].from, restrainers_in(packet_of(true_payload())).at(0));
  for (std::size_t size = 0; size < packet.size() - 4; ++size) {
    EXPECT_TRUE(parts_of(std::string_view(packet).substr(0, size)).empty()) << size;
  }
}

TEST(Arrivals, FindAMessagesNumberAndComputerByItsStamp) {
  constexpr PublisherId kHere{1, 1};
  constexpr PublisherId kThere{1, 2};
  Arrivals arrivals;
  for (const std::uint64_t number : {4, 3, 3, 5})
    arrivals.add({kHere, number, number == 5 ? 1 : 7}, {});
  arrivals.add({kThere, 8, 7}, 42);
  arrivals.add({kThere, 8, 0}, 42);  // The rest of a large message.
  const auto trace = [&](PublisherId id, std::int64_t written_ns, std::uint64_t after) {
    const Origin origin = arrivals.trace({.publisher = id, .written_ns = written_ns}, after);
    return std::pair(origin.number, origin.other_computer.value_or(1));
  };
  EXPECT_THAT(trace(kHere, 7, 0), testing::Pair(3, 1));
  EXPECT_THAT(trace(kHere, 7, 3), testing::Pair(4, 1));
  EXPECT_THAT(trace(kHere, 1, 0), testing::Pair(5, 1));
  EXPECT_THAT(trace(kHere, 7, 5), testing::Pair(4, 1)) << "a history that is sent again";
  EXPECT_THAT(trace(kThere, 7, 0), testing::Pair(8, 42));
  EXPECT_THAT(trace(kHere, 9, 5), testing::Pair(6, 0)) << "no packet shows that it is from here";
}

TEST_F(BridgeTest, APublisherOfAnOrderStaysAStrangerUntilItIsHeard) {
  test::Shared<PublisherId> known;
  Participant dds(clock, {.domain = domain(), .discovery = Discovery::kLoopback},
                  {.introducer = static_cast<std::uint16_t>(7410 + 250 * domain()),
                   .on_return = [] {},
                   .on_known = [&](PublisherId id, std::uint64_t) { known.add(id); },
                   .restraints = {topic("order")}});
  const auto is_known = [&](const TopicWriter& writer) {
    dds_guid_t guid;
    dds_get_guid(writer.handle, &guid);
    return known.any([&](PublisherId id) { return id == std::bit_cast<PublisherId>(guid); });
  };
  const TopicWriter order = dds.open_writer(topic("order"), kString, {QosLevel::kLatched});
  const TopicWriter other = dds.open_writer(topic("other"), kString, {});
  ASSERT_TRUE(eventually([&] { return is_known(other); }));
  EXPECT_FALSE(is_known(order));
  dds.read(topic("order"), kString, QosLevel::kLatched, [](const String&, const Origin&) {});
  order.say("");
  EXPECT_TRUE(eventually([&] { return is_known(order); }));
}

TEST_F(BridgeTest, AStopIsObeyedThoughItsCommandExitsBeforeItIsKnown) {
  start_all();
  ASSERT_TRUE(reaches(0.5));
  send_to_own_ports(packet_of(true_payload()), domain());
  ASSERT_TRUE(eventually([&] { return exists(saved_stop()); }));
  ASSERT_TRUE(reaches(0));
  release("stop");
  EXPECT_TRUE(reaches(0.5));
}

TEST_F(BridgeTest, AHoldThatDdsDropsStopsTheRobotThoughItsPublisherIsKnown) {
  start_all();
  ASSERT_TRUE(reaches(0.5));
  Participant dds(clock, {.domain = domain(), .discovery = Discovery::kLoopback},
                  {.instance = 9,
                   .introducer = static_cast<std::uint16_t>(7410 + 250 * domain()),
                   .on_return = [] {}});
  const TopicWriter hold = dds.open_writer(topic("leash/hold"), kBool, {QosLevel::kLatched});
  for (const Bool word : {Bool{true}, Bool{false}}) {
    ASSERT_TRUE(hold.write(&word));
    ASSERT_TRUE(reaches(word.data ? 0 : 0.5));
  }
  dds_guid_t guid;
  dds_get_guid(hold.handle, &guid);
  const std::string id(std::begin(guid.v), std::end(guid.v));
  // Its third message is addressed to nobody, so that DDS drops it.
  std::string packet = packet_of(true_payload());
  packet.replace(8, 12, id, 0, 12).replace(44, 4, id, 12, 4).replace(52, 1, "\x03");
  packet.insert(20, "\x0e\x01\x0c\0nobody at al"s);
  send_to_own_ports(packet, domain());
  ASSERT_TRUE(eventually([&] { return exists(saved_stop()); }));
  ASSERT_TRUE(reaches(0));
  release("stop");
  EXPECT_TRUE(reaches(0.5));
}

}  // namespace
}  // namespace leash::ros
