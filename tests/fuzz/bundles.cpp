// The probes and datagrams of a link's sessions.
#include "wire/routes/bundles.h"

#include <cassert>
#include <set>

#include "target.h"
#include "wire/routes/route.h"
#include "wire/transport/channel.h"

namespace leash::fuzz {
namespace {

struct TwoInterfaces final : wire::Sessions, wire::Network {
  [[nodiscard]] std::size_t interfaces() const override { return 2; }
  LinkId dial_session(const std::string& /*site*/, const std::string& /*address*/,
                      std::size_t /*interface*/) override {
    return *open.emplace(LinkId{++sessions}).first;
  }
  void close_session(LinkId session) override { open.erase(session); }
  void send_in(LinkId /*session*/, std::string_view /*bytes*/, wire::Mark /*mark*/) override {}
  [[nodiscard]] Instant now() const override { return time; }
  void wake_by(Instant /*time*/) override {}
  LinkId dial(const std::string& address) override { return bundles.dial({}, address); }
  void close(LinkId link) override { bundles.close(link); }
  void send(LinkId link, std::string_view bytes) override { bundles.send(link, bytes); }

  wire::Bundles bundles{*this};
  std::set<LinkId> open;
  std::uint64_t sessions = 0;
  Instant time;
};

// Whatever a dialled and an accepted link are told, they keep few sessions, and close them all.
const Target kProbes("probes", 20'000, no_seeds, [](std::string_view input) {
  TwoInterfaces node;
  const LinkId dialled = node.dial("relay");
  for (const LinkId session : node.open) node.bundles.on_dialled(session, "relay", true);
  const LinkId accepted = node.dial_session({}, {}, 0);
  wire::Channel channel(node, dialled);
  for (Bytes bytes(input); !bytes.spent();) {
    const std::uint64_t what = bytes.number();
    node.time += 100ms * (what / 4);
    const LinkId session =
        *std::next(node.open.begin(), std::ptrdiff_t(bytes.number() % node.open.size()));
    const std::string body(bytes.take(bytes.number() % 64));
    const std::string probe = std::string(wire::kProbeTag) + body;
    if (what % 4 == 0) {
      wire::Envelope message;
      message.mutable_goal()->mutable_image()->resize(body.size() * 100);
      channel.send(message);
    } else if (what % 4 == 1) {
      const LinkId joiner = node.dial_session({}, {}, 0);
      if (!node.bundles.join(joiner, accepted, probe)) node.close_session(joiner);
    } else {
      const auto link = node.bundles.on_datagram(node.time, session, what % 4 == 2 ? probe : body);
      assert(!link || link == dialled || link == accepted);
    }
    node.bundles.on_timer(node.time);
    assert(node.open.size() <= 3 + wire::kMaxInterfaces);
  }
  node.close(dialled);
  node.close(accepted);
  assert(node.open.empty());
});

}  // namespace
}  // namespace leash::fuzz
