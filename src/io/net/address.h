// Where datagrams come from and go to.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "base/result.h"

namespace leash::io {

using Ip = std::array<std::uint8_t, 16>;  // IPv6, or IPv4 mapped into it.

// The payload of UDP that holds wire::kMaxDatagramBytes.
inline constexpr std::size_t kMaxPacketBytes = 1232;

// One of a node's own sockets. Those of its interfaces are numbered from 0, and others follow.
using Outlet = std::uint32_t;

struct Address {
  Ip ip{};
  std::uint16_t port = 0;
  Outlet outlet = 0;  // By which it is reached.

  // The rest say how to send there, and play no part in comparisons.

  // In a packet's sender: which of this machine's addresses it was sent to. A reply must leave from
  // that one, or the peer will not know it.
  Ip via{};
  bool expedited = false;  // Marked with the DSCP that Wi-Fi sends ahead of other traffic.

  [[nodiscard]] Address expedited_if(bool marked) const { return {ip, port, outlet, via, marked}; }

  bool operator==(const Address& other) const {
    return ip == other.ip && port == other.port && outlet == other.outlet;
  }
  auto operator<=>(const Address& other) const {
    return std::tie(ip, port, outlet) <=> std::tie(other.ip, other.port, other.outlet);
  }
};

// "10.0.0.7:7400" or "[fd00::7]:7400".
std::string to_string(const Address& address);

struct HostAndPort {
  std::string host;
  std::uint16_t port = 0;
};

// Checks the form of "host:port" or "[IPv6]:port". Looks nothing up.
Result<HostAndPort> split_address(std::string_view text);

// Fails if the host is a name. Never blocks.
Result<Address> parse_address(std::string_view text);

// Also takes a name, and then blocks while it is looked up. Never empty; the likeliest is first.
Result<std::vector<Address>> resolve_addresses(std::string_view text);
// One of those, to listen on. Prefers IPv4.
Result<Address> resolve_address(std::string_view text);

}  // namespace leash::io

template <>
struct std::hash<leash::io::Address> {
  std::size_t operator()(const leash::io::Address& address) const {
    const std::string_view ip(reinterpret_cast<const char*>(address.ip.data()), address.ip.size());
    return std::hash<std::string_view>()(ip) + address.port;
  }
};
