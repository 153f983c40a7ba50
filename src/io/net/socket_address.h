// Addresses as the kernel takes them.
#pragma once

#include <netinet/in.h>

#include <algorithm>
#include <cstring>

#include "io/net/address.h"

namespace leash::io {

union SocketAddress {
  sockaddr_in6 v6;
  sockaddr_in v4;
  sockaddr any;
};

inline constexpr std::array<std::uint8_t, 12> kIpv4Prefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 255, 255};

inline bool is_ipv4(const Address& address) {
  return std::equal(kIpv4Prefix.begin(), kIpv4Prefix.end(), address.ip.begin());
}

inline Address from_socket_address(const SocketAddress& from) {
  Address address{.port = ntohs(from.v6.sin6_port)};
  if (from.any.sa_family == AF_INET) {
    std::ranges::copy(kIpv4Prefix, address.ip.begin());
    std::memcpy(&address.ip[kIpv4Prefix.size()], &from.v4.sin_addr, sizeof from.v4.sin_addr);
  } else {
    std::memcpy(address.ip.data(), &from.v6.sin6_addr, address.ip.size());
  }
  return address;
}

// Linux lets an IPv6 socket send to an AF_INET address too.
inline SocketAddress to_socket_address(const Address& address) {
  SocketAddress to{};
  if (is_ipv4(address)) {
    to.v4 = {.sin_family = AF_INET, .sin_port = htons(address.port)};
    std::memcpy(&to.v4.sin_addr, &address.ip[kIpv4Prefix.size()], sizeof to.v4.sin_addr);
  } else {
    to.v6 = {.sin6_family = AF_INET6, .sin6_port = htons(address.port)};
    std::memcpy(&to.v6.sin6_addr, address.ip.data(), address.ip.size());
  }
  return to;
}

}  // namespace leash::io
