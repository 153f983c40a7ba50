#include "io/net/address.h"

#include <arpa/inet.h>
#include <netdb.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <memory>

#include "base/try.h"
#include "io/net/socket_address.h"

namespace leash::io {
namespace {

Result<std::vector<Address>> look_up(std::string_view text, int flags) {
  const HostAndPort parts = TRY(split_address(text));
  const addrinfo hints{.ai_flags = flags, .ai_socktype = SOCK_DGRAM};
  addrinfo* first = nullptr;
  if (const int error = getaddrinfo(parts.host.c_str(), nullptr, &hints, &first); error != 0) {
    return fail("cannot find the host in \"{}\": {}", text, gai_strerror(error));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(first, freeaddrinfo);
  std::vector<Address> all;
  for (const addrinfo* entry = first; entry != nullptr; entry = entry->ai_next) {
    SocketAddress found{};
    std::memcpy(&found, entry->ai_addr, std::min<std::size_t>(entry->ai_addrlen, sizeof found));
    all.push_back({.ip = from_socket_address(found).ip, .port = parts.port});
  }
  return all;
}

// The resolver also takes "10.7", and reads "010" as 8.
bool is_name_or_plain_address(const std::string& host) {
  in6_addr parsed{};
  if (host.find(':') != std::string::npos) return inet_pton(AF_INET6, host.c_str(), &parsed) == 1;
  in_addr old_form{};
  const bool numeric = host.find_first_not_of("0123456789.") == std::string::npos ||
                       inet_aton(host.c_str(), &old_form) != 0;
  return !numeric || inet_pton(AF_INET, host.c_str(), &parsed) == 1;
}

Address prefer_ipv4(const std::vector<Address>& all) {
  const auto found = std::ranges::find_if(all, is_ipv4);
  return found != all.end() ? *found : all.front();
}

}  // namespace

std::string to_string(const Address& address) {
  std::array<char, INET6_ADDRSTRLEN> host{};
  if (is_ipv4(address)) {
    inet_ntop(AF_INET, &address.ip[kIpv4Prefix.size()], host.data(), host.size());
    return fmt::format("{}:{}", host.data(), address.port);
  }
  inet_ntop(AF_INET6, address.ip.data(), host.data(), host.size());
  return fmt::format("[{}]:{}", host.data(), address.port);
}

Result<HostAndPort> split_address(std::string_view text) {
  const auto malformed = [&] {
    return fail(
        "\"{}\" is not an address; write it like 10.0.0.7:7300, relay-1:7300 or "
        "[fd00::7]:7300",
        text);
  };
  const std::size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) return malformed();
  std::string_view host = text.substr(0, colon);
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  if (bracketed) host = host.substr(1, host.size() - 2);
  const auto allowed = [&](char c) {
    return std::isalnum(static_cast<unsigned char>(c)) != 0 || c == '.' || c == '-' || c == '_' ||
           (bracketed && c == ':');
  };
  if (host.empty() || !std::ranges::all_of(host, allowed)) return malformed();
  std::uint16_t port = 0;
  const auto [end, error] = std::from_chars(text.begin() + colon + 1, text.end(), port);
  if (error != std::errc() || end != text.end()) return malformed();
  if (!is_name_or_plain_address(std::string(host))) {
    return fail(
        "\"{}\" is not an address; write it like [fd00::7]:7300, or like 10.0.0.7:7300, with four "
        "numbers up to 255 and no leading zeros",
        text);
  }
  return HostAndPort{std::string(host), port};
}

Result<Address> parse_address(std::string_view text) {
  return look_up(text, AI_NUMERICHOST).map(prefer_ipv4);
}

Result<std::vector<Address>> resolve_addresses(std::string_view text) { return look_up(text, 0); }
Result<Address> resolve_address(std::string_view text) { return look_up(text, 0).map(prefer_ipv4); }

}  // namespace leash::io
