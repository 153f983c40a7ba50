#include "lab/run/hardware/carriers.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>

#include "base/try.h"
#include "io/net/socket.h"
#include "io/net/socket_address.h"

namespace leash::lab {
namespace {

constexpr std::size_t kMostPackets = 48;  // So many fit in one datagram.
constexpr std::size_t kNumberAt = 13;  // Stand-ins differ in the last three bytes of the address.

void post(const Carriers& carriers, std::size_t carrier, Envelope envelope,
          std::string_view bytes) {
  io::SocketAddress to = io::to_socket_address(carriers.addresses[carrier]);
  std::array parts{iovec{&envelope, sizeof envelope},
                   iovec{const_cast<char*>(bytes.data()), bytes.size()}};
  const msghdr message{.msg_name = &to,
                       .msg_namelen = sizeof to,
                       .msg_iov = parts.data(),
                       .msg_iovlen = parts.size()};
  ::sendmsg(carriers.sockets.begin()->second.number(), &message, MSG_DONTWAIT);
}

std::uint32_t number_in(const io::Address& address) {
  return boost::endian::load_big_u24(&address.ip[kNumberAt]);
}

}  // namespace

Result<> Carriers::bind(std::size_t first, std::size_t end) {
  for (std::size_t carrier = first; carrier < end; ++carrier) {
    if (!io::is_ipv4(addresses[carrier])) {
      return fail("--machines: radios and places need IPv4; give each machine's IPv4 address");
    }
    const int socket = TRY(io::bind_udp(addresses[carrier]));
    sockets.emplace(carrier, socket);
    addresses[carrier] = io::bound_address(socket);
  }
  delivery = io::Descriptor(TRY(io::parse_address("127.64.0.0:0").and_then(io::bind_udp)));
  first_stand_in = io::bound_address(delivery.number());
  return {};
}

void Carriers::send(std::size_t carrier, Waybill burst, std::string_view bytes) const {
  const std::size_t most = kMostPackets * burst.stride;
  for (std::size_t start = 0; start < bytes.size(); start += most) {
    post(*this, carrier, {run, burst}, bytes.substr(start, most));
  }
}

void Carriers::send(Drive drive) const {
  post(*this, of_medium[drive.radio].value_or(0), {run, drive}, {});
}

void Carriers::send(Joined joined) const { post(*this, of_node[joined.robot], {run, joined}, {}); }

std::size_t Carriers::next_for(const Scenario& scenario, const Waybill& burst) const {
  if (burst.leg == Leg::kArrived) return of_node[burst.to];
  return of_medium[medium_of(scenario, burst)].value_or(of_node[near_end_of(burst)]);
}

io::Address Carriers::stand_in_for(LinkEnd end) const {
  io::Address address = first_stand_in;
  boost::endian::store_big_u24(
      &address.ip[kNumberAt],
      number_in(first_stand_in) + end.node * kMaxInterfaces + end.interface);
  return address;
}

std::optional<LinkEnd> Carriers::behind(const io::Address& stand_in) const {
  const std::uint32_t number = number_in(stand_in) - number_in(first_stand_in);
  const LinkEnd end{static_cast<NodeIndex>(number / kMaxInterfaces),
                    static_cast<std::uint8_t>(number % kMaxInterfaces)};
  if (sockets.empty() || end.node >= of_node.size() || stand_in_for(end) != stand_in) return {};
  return end;
}

}  // namespace leash::lab
