#include "ros/dds/introducer.h"

#include <utility>  // Asio 1.74 needs it first.

#include <gtest/gtest.h>
#include <unistd.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/multicast.hpp>
#include <boost/asio/ip/udp.hpp>

#include "base/time.h"

namespace leash::ros {
namespace {

namespace asio = boost::asio;
using asio::ip::udp;

// 127.0.0.2 is no interface's address, so it stands for another robot. Nothing leaves loopback.
TEST(Introducer, PassesOnOnlyWhatComesFromThisComputer) {
  const std::uint32_t domain = 101 + getpid() % 100;
  const udp::endpoint group(asio::ip::make_address_v4("239.255.0.1"), 7400 + 250 * domain);
  const auto loopback = asio::ip::address_v4::loopback();
  io::Loop loop;
  const Introducer introducer(loop, {.domain = domain});

  udp::socket participant(loop.context(), {loopback, 0});
  participant.send_to(asio::buffer("a call"), {loopback, introducer.port()});
  udp::socket ours(loop.context(), {loopback, 0});
  ours.set_option(asio::ip::multicast::join_group(group.address().to_v4(), loopback));
  udp::socket theirs(loop.context(), {asio::ip::make_address_v4("127.0.0.2"), 0});

  int rounds = 0;
  io::Timer timer(loop, [&] {
    theirs.send_to(asio::buffer("them", 4), group);
    ours.send_to(asio::buffer("ours", 4), group);
    timer.set(loop.clock().now() + 20ms);
    if (++rounds == 500) loop.stop();
  });
  timer.set(loop.clock().now());
  for (int i = 0; i < 4; ++i) {
    std::string heard(4, '-');
    participant.async_receive(asio::buffer(heard), [&](auto, std::size_t) { loop.stop(); });
    loop.run();
    ASSERT_EQ(heard, "ours");
  }
}

}  // namespace
}  // namespace leash::ros
