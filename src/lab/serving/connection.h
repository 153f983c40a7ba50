// One client of a Listener.
#pragma once

#include <utility>  // Asio 1.74 needs it first.

#include <boost/asio/ip/tcp.hpp>
#include <stop_token>

namespace leash::lab {

struct Connection {
  boost::asio::ip::tcp::socket& socket;
  std::stop_token stop;  // The Listener is closing. Calls on the socket then fail by themselves.
};

}  // namespace leash::lab
