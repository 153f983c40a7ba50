// Packets and the pieces of messages.
#include <cassert>

#include "io/net/address.h"
#include "io/net/dtls.h"
#include "io/net/list_transfer.h"
#include "keys/estate.h"
#include "ros/dds/packet.h"
#include "schema.h"
#include "target.h"
#include "wire/transport/courier.h"
#include "wire/transport/datagram.h"

namespace leash::fuzz {
namespace {

struct Outbox final : wire::Network {
  LinkId dial(const std::string& /*address*/) override { return {}; }
  void close(LinkId /*link*/) override {}
  void send(LinkId /*link*/, std::string_view bytes) override {
    for (Bytes burst(bytes); !burst.spent();)
      sent.emplace_back(burst.take(wire::kMaxDatagramBytes));
  }

  Inputs sent;
};

// The input gives each datagram's header, and its length or the one that the header implies.
const Target kDatagrams("datagrams", 20'000, no_seeds, [](std::string_view input) {
  Outbox outbox;
  wire::Channel channel(outbox, {});
  wire::Envelope message;
  for (Bytes bytes(input); !bytes.spent();) {
    std::string datagram(bytes.take(wire::kPartHeaderBytes));
    const std::size_t size = bytes.number(2);
    datagram.resize(std::min(size % 2048, wire::kMaxDatagramBytes + size % 2));
    channel.receive({}, datagram, message);
    assert(channel.inbound_loss() >= 0 && channel.inbound_loss() <= 1);
  }
});

// Whatever is lost, doubled or overtaken, a message comes out whole and once, or not at all.
const Target kPieces("pieces", 10'000, no_seeds, [](std::string_view input) {
  Bytes bytes(input);
  Outbox outbox;
  wire::Channel sender(outbox, {});
  wire::Channel receiver(outbox, {});
  wire::Envelope message;
  std::string report(wire::kWholeHeaderBytes, '\0');
  wire::write_header({.loss = static_cast<double>(bytes.number()) / 1000}, report.data());
  sender.receive({}, report, message);

  std::string observation(wire::kMaxDatagramBytes + bytes.number(2) / 4, '\0');
  for (std::size_t at = 0; at < observation.size(); at += 7)
    observation[at] = static_cast<char>(at % 251);
  message.mutable_frame()->set_observation(observation);
  sender.send(message);
  int delivered = 0;
  while (!bytes.spent()) {
    const auto received =
        receiver.receive({}, outbox.sent[bytes.number() % outbox.sent.size()], message);
    assert(received != wire::Channel::Received::kMalformed);
    if (received != wire::Channel::Received::kMessage) continue;
    ++delivered;
    assert(delivered == 1 && message.frame().observation() == observation);
  }
});

// Whatever befalls parts and receipts, and whatever receipts claim, no message comes out changed or
// twice, and the courier's timer moves on.
const Target kParts("parts", 10'000, no_seeds, [](std::string_view input) {
  Bytes bytes(input);
  Outbox forth;
  Outbox back;
  wire::Channel sender(forth, {});
  wire::Channel receiver(back, {});
  wire::Courier courier(0);
  Instant now;
  courier.on_intake(now, {});
  wire::Envelope message;
  std::string observation(wire::kMaxDatagramBytes + bytes.number(2), '\0');
  for (std::size_t at = 0; at < observation.size(); at += 7)
    observation[at] = static_cast<char>(at % 251);
  message.mutable_frame()->set_observation(observation);
  courier.send(now, sender, message);
  int delivered = 0;
  while (!bytes.spent()) {
    const std::uint64_t what = bytes.number();
    now += 1ms * (what / 4);
    if (what % 4 == 0) {
      wire::Receipt receipt;
      receipt.set_newest(bytes.number());
      receipt.set_arrived(bytes.number(8));
      courier.on_receipt(now, sender, receipt);
    } else if (what % 4 == 1 && !back.sent.empty()) {
      sender.receive(now, back.sent[bytes.number() % back.sent.size()], message);
      courier.on_receipt(now, sender, message.receipt());
    } else if (receiver.receive(now, forth.sent[bytes.number() % forth.sent.size()], message) ==
               wire::Channel::Received::kMessage) {
      ++delivered;
      assert(delivered == 1 && message.frame().observation() == observation);
    }
    courier.on_timer(now, sender);
    assert(courier.next_timer() > now);
  }
});

// The first byte picks the packet of a handshake that the rest of the input is laid over.
const Target kHandshake("handshake", 20'000, no_seeds, [](std::string_view input) {
  Bytes bytes(input);
  std::uint64_t packets_before = bytes.number() % 7;
  std::string out;
  const auto carry = [&] {
    std::string packet = std::exchange(out, {});
    if (packets_before-- != 0) return packet;
    while (!bytes.spent()) {
      const std::size_t at = bytes.number();
      packet.resize(std::max(packet.size(), at + 1));
      packet[at] = static_cast<char>(bytes.number());
    }
    if (io::kind_of(packet) == io::PacketKind::kHello)
      assert(!io::hello_nonce(packet).empty() && io::hello_cookie(packet).size() < packet.size());
    return packet;
  };
  const auto key_for = [](std::string_view text) -> std::optional<io::Secret> {
    const Result<io::Claim> claim = io::parse_claim(text);
    if (!claim) return {};
    return io::derive_key({}, claim->identity).key;
  };
  const auto relay = io::Dtls::listen("relay");
  io::NodeKey key = io::derive_key({}, {.name = "picker"});
  if (input.size() % 2 == 1) {  // A customer's robot, which a hub tells to go on to a spare.
    key = io::derive_key({1}, {.name = "c1/tray", .site = "c1"});
    io::add_spares(key, {io::Secret{}});
    relay->announce({});
  }
  const auto robot = io::Dtls::dial(key, out);
  relay->take_hello(carry(), "cookie", out);
  robot->take_reply(carry(), out);
  if (!relay->take_hello(carry(), "cookie", out)) return;
  robot->take_reply(carry(), out);
  if (!relay->take_proof(carry(), key_for, out) || !robot->take_reply(carry(), out)) return;
  assert(robot->relay_name() == "relay");

  std::array<char, wire::kMaxDatagramBytes> opened;
  robot->seal("first", out);
  if (const std::string packet = carry(); io::kind_of(packet) == io::PacketKind::kData) {
    const std::string_view datagram = relay->open(packet, opened);
    assert(datagram.empty() || datagram == "first");
  }
  robot->seal("second", out);
  assert(relay->open(out, opened) == "second");
});

// Whatever befalls its pieces, a list of withdrawn keys withdraws no other.
const Target kWithdrawals("withdrawals", 5000, no_seeds, [](std::string_view input) {
  Bytes bytes(input);
  io::Keyring restored{.secrets = {io::Secret{}}};
  if (input.size() % 2 == 1) restored.hubs = {"hub"};
  const auto kept = io::issue_key(restored, "c1/kept", wire::Role::kRobot).value();
  io::Keyring newest = restored;
  for (char name = 'a'; name < 'k'; ++name) newest.nodes[std::string(120, name)].revoked = 1;
  const io::WithdrawalList list = io::seal_withdrawals(newest);
  io::HeardWithdrawals heard;
  heard.set_keyring(restored);
  io::ListTransfer both_ends;
  Inputs datagrams{both_ends.offer({}, list)};
  for (std::size_t next = 0; next < std::min<std::size_t>(datagrams.size(), 10); ++next) {
    const auto outcome = both_ends.take(datagrams[next] + some_fields(bytes, "io.ListPiece"), list,
                                        2, [](auto...) { return true; });
    datagrams.insert(datagrams.end(), outcome.replies.begin(), outcome.replies.end());
    if (!outcome.whole) continue;
    const bool news =
        heard.take(restored, outcome.whole->sealed + some_fields(bytes, "io.SealedList"));
    assert(heard.check(kept.claim) && (news || !input.empty()));
  }
});

const Target kRtps(
    "rtps", 20'000,
    [] {
      using namespace std::string_literals;
      return Inputs{
          "RTPS\2\3\1\x10prefixprefix\x09\1\x08\0secsfrac"
          "\x15\5\x1c\0\0\0\x10\0readwri\3\0\0\0\0\1\0\0\0\0\1\0\0\1\0\0\0"s};
    },
    ros::parts_of);

const Target kNames(
    "names", 100'000,
    [] {
      return Inputs{"robot 1.5 2 9f04c1d2 pickers:7", "estate robot 1 1 9f04c1d2 c1/tray",
                    "10.0.0.7:7400", "[fd00::7]:7400"};
    },
    [](std::string_view input) {
      if (const Result<io::Claim> claim = io::parse_claim(input)) {
        assert(to_string(*claim) == input);
        const wire::Identity& node = claim->identity;
        const bool is_customers = io::is_customers(node.site);
        assert(is_customers == (!node.site.empty() && node.name.find('/') != std::string::npos));
        assert(!is_customers || node.role == wire::Role::kRobot ||
               node.role == wire::Role::kOperator);
      }
      if (const Result<io::Address> address = io::parse_address(input)) {
        assert(io::parse_address(to_string(*address)) == *address);
      }
    });

}  // namespace
}  // namespace leash::fuzz
