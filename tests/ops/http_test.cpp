#include "ops/http.h"

#include <dlfcn.h>
#include <gmock/gmock.h>
#include <netdb.h>

#include <boost/asio/ip/tcp.hpp>
#include <future>
#include <list>
#include <thread>

#include "io/net/address.h"
#include "ops/fleet/region.h"
#include "ops/keys_reports.h"
#include "ops/node/endpoints.h"
#include "ops/poller.h"
#include "ops/status.h"
#include "site/site.h"

namespace leash::ops {
namespace {

using boost::asio::ip::tcp;
using testing::HasSubstr;
using testing::StartsWith;

// Nothing listens at its first address.
constexpr std::string_view kFallsSilent = "falls-silent.test";
constexpr std::string_view kTwoRelays = "two-relays.test";
std::atomic<int> lookups = 0;
std::atomic<bool> gave_up = false;

Port free_port() { return Port::open("127.0.0.1:0").value(); }

Result<std::string> get(const Port& port, const std::string& target) {
  return get_all({port.address()}, target, 60s).at(0);
}

class Http : public testing::Test {
 protected:
  std::string send(const std::string& request) {
    tcp::iostream stream("127.0.0.1", number_);
    stream << request << std::flush;
    return {std::istreambuf_iterator<char>(stream), {}};
  }

  Port port_ = free_port();
  std::string number_ = std::to_string(io::split_address(port_.address())->port);
  std::jthread server_ = serve_http(port_, [](std::string_view path, std::string_view query) {
    if (path == "/broken") throw std::out_of_range("a bug");
    return HttpReply{200, fmt::format("{} and {}", path, query)};
  });
};

TEST_F(Http, OnlyReads) {
  EXPECT_EQ(get(port_, "/a?b?c").value(), "/a and b?c");
  EXPECT_THAT(send("HEAD / HTTP/1.1\r\nHost: localhost\r\n\r\n"), testing::EndsWith("\r\n\r\n"));
  EXPECT_THAT(send("DELETE / HTTP/1.1\r\nHost: localhost\r\n\r\n"), StartsWith("HTTP/1.1 405"));
}

TEST_F(Http, LoopbackAnswersOnlyToItsOwnNames) {
  for (const std::string host : {"localhost:9", "127.0.0.1", "[::1]:9"}) {
    EXPECT_THAT(send("GET / HTTP/1.1\r\nHost: " + host + "\r\n\r\n"), StartsWith("HTTP/1.1 200"));
  }
  EXPECT_THAT(send("GET / HTTP/1.1\r\nHost: shop.example\r\n\r\n"), StartsWith("HTTP/1.1 403"));
}

TEST_F(Http, IdleAndGarbledClientsHoldUpNobody) {
  std::list<tcp::iostream> idle;
  for (int i = 0; i < 100; ++i) idle.emplace_back("127.0.0.1", number_) << "GET /" << std::flush;
  EXPECT_EQ(send("\x01\x02 nonsense\r\n\r\n"), "");
  EXPECT_EQ(send("GET /" + std::string(20'000, 'a') + " HTTP/1.1\r\n\r\n"), "");
  EXPECT_TRUE(get(port_, "/"));
}

TEST_F(Http, ANamesLiveAddressIsAskedWhileItsNameServerIsSilent) {
  const std::string host = fmt::format("{}:{}", kFallsSilent, number_);
  ASSERT_TRUE(get_all({host}, "/", 60s, 60s).at(0));
  while (lookups < 2) ASSERT_TRUE(get_all({host}, "/", 60s).at(0));
  EXPECT_TRUE(get_all({host}, "/", 60s).at(0));
  EXPECT_FALSE(gave_up);
}

TEST_F(Http, AHandlersExceptionEndsOnlyItsRequest) {
  EXPECT_THAT(get(port_, "/broken").error().message, HasSubstr("500"));
  EXPECT_TRUE(get(port_, "/"));
}

TEST_F(Http, EveryAddressOfANameIsHeard) {
  const std::jthread other = serve_http(Port::open("127.0.0.3:" + number_).value(),
                                        [](std::string_view /*path*/, std::string_view /*query*/) {
                                          return HttpReply{200, "other"};
                                        });
  const auto replies = get_every({fmt::format("{}:{}", kTwoRelays, number_)}, "/", 60s, 60s);
  EXPECT_THAT(replies.at(0).value(), testing::UnorderedElementsAre("other", "/ and "));
}

TEST_F(Http, ATakenPortIsAnError) {
  EXPECT_THAT(Port::open(port_.address()).error().message, HasSubstr("cannot serve HTTP"));
}

TEST(Endpoints, HealthFollowsTheLoopAndReadinessTheServers) {
  io::Loop loop;
  const auto socket = io::open_udp(loop, "127.0.0.1:0").value();
  host::RelayHost relay(loop, *socket, io::new_keyring(),
                        {.name = "a", .address = io::to_string(socket->local_address())},
                        [](const std::string&) {});
  const Port port = free_port();
  const std::jthread server = serve_http(port, endpoints_of(relay));
  EXPECT_THAT(get(port, "/healthz").error().message, HasSubstr("503"));

  const std::jthread thread([&](const std::stop_token& stop) {
    const std::stop_callback on_stop(stop, [&] { loop.stop(); });
    loop.run();
  });
  EXPECT_TRUE(test::eventually([&] { return get(port, "/healthz").has_value(); }));
  EXPECT_THAT(get(port, "/readyz").error().message, HasSubstr("503"));
  EXPECT_TRUE(test::eventually([&] {
    return get(port, "/metrics").value_or("").find("leash_relay_open{relay=\"a\"} 0") !=
           std::string::npos;
  }));
}

TEST(Poller, OneRelayLeadsToTheRestAndASilentOneIsNamed) {
  const std::map<std::string, Port> ports{
      {"a", free_port()}, {"b", free_port()}, {"c", free_port()}};
  std::list<std::jthread> servers;
  for (const char* name : {"a", "b"}) {
    States states;
    states.add_relays()->set_name(name);
    for (const auto& [other, port] : ports) {
      wire::RelayAddress& entry = *states.mutable_relays(0)->add_directory();
      entry.set_name(other);
      entry.set_address(port.address());
    }
    servers.push_back(serve_http(ports.at(name), [states](auto, auto) {
      return HttpReply{200, states.SerializeAsString()};
    }));
  }
  Poller poller({{ports.at("a").address()}});
  Poll round;
  const auto comes_to = [&](int heard, int silent) {
    return test::eventually([&] {
      round = poller.ask();
      return round.states.relays_size() == heard && round.states.silent_size() == silent;
    });
  };
  ASSERT_TRUE(comes_to(2, 1));
  EXPECT_EQ(round.states.silent(0).name(), "c");

  servers.pop_front();
  ASSERT_TRUE(comes_to(1, 2));
  EXPECT_EQ(round.states.relays(0).name(), "b");
  EXPECT_EQ(round.states.silent(0).name(), "a");
}

// Its directory names relay "a" at that address.
std::jthread serve_relay(const Port& port, const std::string& name, const Port& a) {
  States states;
  states.add_relays()->set_name(name);
  wire::RelayAddress& entry = *states.mutable_relays(0)->add_directory();
  entry.set_name("a");
  entry.set_address(a.address());
  return serve_http(port, [states](auto, auto) {
    return HttpReply{200, states.SerializeAsString()};
  });
}

TEST(Poller, AGivenRelayThatNeverAnsweredIsCountedOnceUnderItsName) {
  const Port a = free_port();
  const Port b = free_port();
  const std::jthread server = serve_relay(b, "b", a);
  for (const std::string& given : {a.address(), fmt::format("localhost:{}", a.bound.port)}) {
    Poller poller({{given, b.address()}});
    Poll round;
    ASSERT_TRUE(test::eventually([&] { return (round = poller.ask()).states.relays_size() == 1; }));
    ASSERT_EQ(round.states.silent_size(), 1) << given;
    EXPECT_EQ(round.states.silent(0).name(), "a");
  }
}

TEST(Poller, FollowsAGivenRelayToItsNewAddress) {
  const Port old = free_port(), moved = free_port(), other = free_port();
  std::jthread a = serve_relay(old, "a", old), b = serve_relay(other, "b", old);
  Poller poller({{old.address(), other.address()}});
  ASSERT_TRUE(test::eventually([&] { return poller.ask().states.relays_size() == 2; }));
  a = {};
  b = {};
  a = serve_relay(moved, "a", moved);
  b = serve_relay(other, "b", moved);
  EXPECT_TRUE(test::eventually([&] {
    const Poll round = poller.ask();
    return round.states.relays_size() == 2 && round.states.silent().empty();
  }));
}

TEST(Poller, TellsOneRelayAtTwoAddressesFromTwoWithOneName) {
  const Port first = free_port(), again = free_port(), twin = free_port();
  const std::array servers{serve_relay(first, "a", first), serve_relay(again, "a", first),
                           serve_relay(twin, "a", twin)};
  Poller poller({{first.address(), again.address(), twin.address()}});
  Poll round;
  ASSERT_TRUE(test::eventually([&] { return (round = poller.ask()).answered.size() == 3; }));
  EXPECT_EQ(round.states.relays_size(), 2);
}

std::jthread serve_state(const Port& port, const States& states) {
  return serve_http(port, [states](auto, auto) {
    return HttpReply{200, states.SerializeAsString()};
  });
}

// A relay of that site, which has lost its peer "b". That one served HTTP at `http`.
States bereaved(const std::string& site, const std::string& address, const std::string& http = "") {
  States states;
  RelayState& relay = *states.add_relays();
  relay.set_name("a");
  relay.mutable_site()->set_name(site);
  wire::RelayAddress& lost = *relay.add_lost()->mutable_relay();
  lost.set_name("b");
  lost.set_address(address);
  if (!http.empty()) (*relay.add_https() = lost).set_address(http);
  return states;
}

// Each site, with the names of its silent relays.
std::string silent_in(RegionPoller& poller) {
  std::string text;
  for (const auto& [site, poll] : poller.ask()) {
    text += site + ":";
    for (const SilentRelay& relay : poll.states.silent()) text += " " + relay.name();
    text += ";";
  }
  return text;
}

TEST(RegionPoller, ASilentAddressIsASitesOnlyIfThatSiteListsIt) {
  const Port leeds = free_port(), york = free_port();
  const Port dead = free_port(), its_udp = free_port(), stranger = free_port();
  const std::array servers{serve_state(leeds, bereaved("leeds", its_udp.address(), dead.address())),
                           serve_state(york, bereaved("york", york.address()))};
  const auto comes_to = [](const std::vector<Port>& given, const std::string& silent) {
    Relays relays;
    for (const Port& port : given) relays.addresses.push_back(port.address());
    RegionPoller poller(relays);
    std::string said;
    EXPECT_TRUE(test::eventually([&] { return (said = silent_in(poller)) == silent; })) << said;
  };
  comes_to({leeds, dead}, ": b;");
  comes_to({leeds, dead, york}, "leeds: b;york:;");
  comes_to({leeds, stranger}, fmt::format("(unnamed): {};leeds: b;", stranger.address()));
}

TEST(Poller, AStateThatWatchersPassRoundGrowsOld) {
  const Port port = free_port();
  Monitor monitor;
  Instant now(1h);
  monitor.update(now, 0, {bereaved("", "")});
  for (int round = 1; round <= 8; ++round) {
    const std::jthread watcher = serve_state(port, monitor.states(1s));
    Poll poll;
    ASSERT_TRUE(test::eventually(
        [&] { return !(poll = Poller({{port.address()}}).ask()).answered.empty(); }));
    EXPECT_EQ(poll.states.relays_size(), round <= 6 ? 1 : 0) << round;
    monitor.update(now += 1s, 0, poll);
  }
}

TEST(HttpServer, AReplyThatWaitsHoldsUpNoOther) {
  const Port port = free_port();
  std::promise<void> began, may_end;
  const std::jthread server = serve_http(port, [&](std::string_view path, auto) {
    if (path == "/quick") return HttpReply{};
    return HttpReply{.later = [&] {
      began.set_value();
      may_end.get_future().wait();
      return HttpReply{200, "at last"};
    }};
  });
  auto slow = std::async(std::launch::async, get, port, "/slow");
  began.get_future().wait();
  EXPECT_TRUE(get(port, "/quick"));
  may_end.set_value();
  EXPECT_EQ(slow.get().value(), "at last");
}

TEST(Status, AsksAgainWhileTwoRelaysHearTwoBootsOfOneRobot) {
  const std::array ports{free_port(), free_port()};
  std::list<std::jthread> relays;
  for (const Port& port : ports) {
    relays.push_back(serve_http(port, [&port, ticks = 0](auto, auto) mutable {
      States states;
      states.add_relays()->set_name(port.address());
      RobotState& robot = *states.mutable_relays(0)->add_robots();
      robot.set_boot(port.bound.port);
      robot.mutable_rates();
      robot.mutable_telemetry()->set_ticks(ticks += 50);
      return HttpReply{200, states.SerializeAsString()};
    }));
  }
  EXPECT_TRUE(test::eventually([&] {
    const Result<Status> status = fleet_status({{ports[0].address(), ports[1].address()}}, {});
    return status && status->text.find("Two running robots use one key") != std::string::npos;
  }));
}

TEST(HeardKeys, AreNotKnownWithoutAMemberThatNoDirectoryLists) {
  States states;
  states.add_relays()->set_name("a");
  states.mutable_relays(0)->add_awaited("b");
  const Port port = free_port();
  const std::jthread relay = serve_http(port, [&](std::string_view path, auto) {
    return HttpReply{200, path == "/state" ? states.SerializeAsString() : ""};
  });
  EXPECT_TRUE(test::eventually([&] {
    const auto reports = ask_for_heard_keys({port.address()});
    return !reports && reports.error().message.starts_with("the relay b does not answer");
  }));
}

TEST(Status, FailsIfAWatcherAnswersAndNoRelayDoes) {
  States states;
  states.set_gathered(true);
  states.add_silent()->set_why("refused");
  const Port port = free_port();
  const std::jthread watcher = serve_http(port, [&](auto, auto) {
    return HttpReply{200, states.SerializeAsString()};
  });
  EXPECT_TRUE(test::eventually([&] {
    const Result<Status> status = fleet_status({{port.address()}}, {});
    return !status && status.error().message.starts_with("no relay answered (refused)");
  }));
}

}  // namespace
}  // namespace leash::ops

// Stands in for the C library's.
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* req,
                           addrinfo** pai) {
  const auto real = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  const std::string_view asked = name != nullptr ? name : "";
  const bool ours = asked == leash::ops::kFallsSilent || asked == leash::ops::kTwoRelays;
  if (!ours || (req->ai_flags & AI_NUMERICHOST) != 0) return real(name, service, req, pai);
  if (asked == leash::ops::kFallsSilent && ++leash::ops::lookups > 1) {
    std::this_thread::sleep_for(std::chrono::seconds(60));
    leash::ops::gave_up = true;
    return EAI_AGAIN;
  }
  for (const char* host : {"127.0.0.3", "127.0.0.1"}) {
    if (real(host, service, req, pai) == 0) pai = &(*pai)->ai_next;
  }
  return 0;
}
