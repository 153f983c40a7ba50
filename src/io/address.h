// Where datagrams come from and go to.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace leash::io {

struct Address {
  std::array<std::uint8_t, 16> ip{};  // IPv6, or IPv4 mapped into it.
  std::uint16_t port = 0;

  auto operator<=>(const Address&) const = default;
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

// Also takes a name, and then blocks while it is looked up. Prefers IPv4.
Result<Address> resolve_address(std::string_view text);

}  // namespace leash::io

template <>
struct std::hash<leash::io::Address> {
  std::size_t operator()(const leash::io::Address& address) const {
    const std::string_view ip(reinterpret_cast<const char*>(address.ip.data()), address.ip.size());
    return std::hash<std::string_view>()(ip) + address.port;
  }
};
