// Whole messages over TCP, secured by TLS with a key that comes from the robot's node key.
#pragma once

#include "io/net/tcp.h"

#include <boost/asio/ssl/stream.hpp>
#include <boost/endian/buffers.hpp>
#include <cmath>

#include "io/loop.h"
#include "keys/keys.h"
#include "retention/transfer.h"

namespace leash::retention {

// Keeps a TCP socket's packets within 1,280 bytes both ways, as those of frames are.
void fit_tunnels(int socket);

// How a robot's packets leave.
struct Way {
  std::string interface;  // Empty: the routes choose.
  bool is_marked = true;  // As background traffic, which Wi-Fi sends after all else.
  double bytes_per_s = HUGE_VAL;
};

// It does one thing at a time, and calls back once for each, with an error if the peer takes too
// long. Destroy it in such a callback, between things, or when its loop will not run again.
class TlsChannel {
 public:
  using Done = std::function<void(Result<>)>;
  // The node key that goes with a claim, if that is to be admitted.
  using KeyOfClaim = std::function<Result<io::Secret>(std::string_view claim)>;

  TlsChannel(io::Loop& loop, io::tcp::socket socket, Duration message_within = kMessageWithin);

  // The robot's side. After a failure to connect, another address or way may be tried.
  void connect(const io::Address& address, Done done, const Way& way = {});
  void prove(const io::NodeKey& key, Done done);
  // The archive's side.
  void answer(KeyOfClaim key_of, Done done);

  void send(std::string_view message, Done done);
  void receive(std::function<void(Result<std::string>)> done);
  // What is under way fails, and so does all that follows.
  void close();

 private:
  static boost::asio::ssl::context& context();
  auto within(Duration limit, Done done);
  void shake_hands(boost::asio::ssl::stream_base::handshake_type side, Done done);

  io::Loop& loop_;
  Duration message_within_;
  boost::asio::ssl::stream<io::tcp::socket> stream_;
  io::Timer deadline_;
  io::NodeKey key_;
  KeyOfClaim key_of_;
  std::string why_;  // A better reason than the socket's, if there is one.
  boost::endian::big_uint32_buf_t length_{};
  std::string buffer_;
};

}  // namespace leash::retention
