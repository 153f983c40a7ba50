// What the TCP services share. Asio is slow to compile, so few files include this.
#pragma once

#include <utility>  // Asio 1.74 needs it first.

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/v6_only.hpp>
#include <boost/asio/steady_timer.hpp>

#include "io/net/socket_address.h"
#include "units/units.h"

namespace leash::io {

using boost::asio::ip::tcp;

inline tcp::endpoint endpoint_of(const Address& address) {
  const boost::asio::ip::address_v6 ip(address.ip);
  if (!is_ipv4(address)) return {ip, address.port};
  return {make_address_v4(boost::asio::ip::v4_mapped, ip), address.port};
}

// Throws boost::system::system_error.
inline void listen(tcp::acceptor& acceptor, const Address& address) {
  boost::system::error_code error;
  acceptor.open(endpoint_of(address).protocol(), error);
  // As for UDP, "[::]" stands for every address, also on a kernel that has only IPv4.
  if (error == boost::asio::error::address_family_not_supported && address.ip == Ip{}) {
    return listen(acceptor, from_socket_address({.v4 = {AF_INET, htons(address.port)}}));
  }
  if (error) throw boost::system::system_error(error);
  acceptor.set_option(tcp::acceptor::reuse_address(true));
  if (!is_ipv4(address)) acceptor.set_option(boost::asio::ip::v6_only(false));
  acceptor.bind(endpoint_of(address));
  acceptor.listen();
}

// The acceptor's context must not run again once the acceptor is gone.
inline void accept_each(tcp::acceptor& acceptor, const std::function<void(tcp::socket)>& serve) {
  acceptor.async_accept([&acceptor, serve](boost::system::error_code error, tcp::socket socket) {
    if (!error) {
      serve(std::move(socket));
      return accept_each(acceptor, serve);
    }
    // Out of descriptors, most likely, which trying again at once would not mend.
    const auto pause = std::make_shared<boost::asio::steady_timer>(acceptor.get_executor(), 100ms);
    pause->async_wait([&acceptor, serve, pause](auto) { accept_each(acceptor, serve); });
  });
}

}  // namespace leash::io
