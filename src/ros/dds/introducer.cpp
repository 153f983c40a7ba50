#include "ros/dds/introducer.h"

#include <utility>  // Asio 1.74 needs it first.

#include <ifaddrs.h>
#include <net/if.h>

#include <algorithm>
#include <array>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <optional>

#include "base/time.h"

namespace leash::ros {
namespace {

namespace ip = boost::asio::ip;
using ip::udp;

// Both are fixed by the RTPS standard.
udp::endpoint announcements(std::uint32_t domain) {
  return {ip::make_address_v4("239.255.0.1"), static_cast<std::uint16_t>(7400 + 250 * domain)};
}

}  // namespace

std::vector<in_addr_t> network_addresses() {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return {};
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(first, freeifaddrs);
  std::vector<in_addr_t> addresses;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    const bool ipv4 = entry->ifa_addr != nullptr && entry->ifa_addr->sa_family == AF_INET;
    if (ipv4 && (entry->ifa_flags & (IFF_UP | IFF_LOOPBACK)) == IFF_UP) {
      addresses.push_back(reinterpret_cast<const sockaddr_in*>(entry->ifa_addr)->sin_addr.s_addr);
    }
  }
  std::ranges::sort(addresses);
  return addresses;
}

class Introducer::Impl {
 public:
  Impl(io::Loop& loop, const Reach& reach)
      : clock_(loop.clock()),
        only_loopback_(reach.discovery == Discovery::kLoopback),
        unicast_(loop.context(), {ip::address_v4::loopback(), 0}),
        multicast_(loop.context(), udp::v4()) {
    // It joins no group. Linux hands it what comes to one that any node here has joined.
    multicast_.set_option(udp::socket::reuse_address(true));
    multicast_.bind(announcements(reach.domain));
    unicast_.non_blocking(true);
    take_call();
    take_announcement();
  }

  [[nodiscard]] std::uint16_t port() const { return unicast_.local_endpoint().port(); }

 private:
  void take_call() {
    unicast_.async_receive_from(boost::asio::buffer(call_), caller_,
                                [this](auto error, std::size_t) {
                                  if (!error) participant_ = caller_;
                                  take_call();
                                });
  }

  void take_announcement() {
    multicast_.async_receive_from(
        boost::asio::buffer(announcement_), announcer_, [this](auto error, std::size_t size) {
          // Nodes repeat themselves, so one that is lost here does no harm.
          if (!error && participant_ && is_here(announcer_.address().to_v4())) {
            unicast_.send_to(boost::asio::buffer(announcement_, size), *participant_, 0, error);
          }
          take_announcement();
        });
  }

  // The kernel drops a packet from the network that claims one of these addresses.
  bool is_here(const ip::address_v4& address) {
    if (address == ip::address_v4::loopback()) return true;
    if (only_loopback_) return false;
    if (const Instant now = clock_.now(); now >= list_again_at_) {
      addresses_ = network_addresses();
      list_again_at_ = now + 100ms;
    }
    return std::ranges::count(addresses_, htonl(address.to_uint())) > 0;
  }

  const io::Clock& clock_;
  const bool only_loopback_;
  udp::socket unicast_;
  udp::socket multicast_;
  std::array<char, 1> call_{};  // Only its sender matters.
  std::array<char, 65536> announcement_{};
  udp::endpoint caller_;
  udp::endpoint announcer_;
  std::optional<udp::endpoint> participant_;
  std::vector<in_addr_t> addresses_;
  Instant list_again_at_ = Instant::min();
};

Introducer::Introducer(io::Loop& loop, const Reach& reach)
    : impl_(std::make_unique<Impl>(loop, reach)) {}

Introducer::~Introducer() = default;

std::uint16_t Introducer::port() const { return impl_->port(); }

}  // namespace leash::ros
