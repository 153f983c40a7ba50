// Whole messages over TCP, secured by TLS with a key that comes from the robot's node key.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "io/address.h"
#include "io/keys.h"
#include "io/loop.h"

namespace leash::retention {

// It does one thing at a time, and calls back once for each, with an error if the peer takes too
// long. Destroy it in such a callback, between things, or when its loop will not run again.
class TlsChannel {
 public:
  using Done = std::function<void(Result<>)>;
  // The node key that goes with a claim, if that is to be admitted.
  using KeyFor = std::function<Result<io::Secret>(std::string_view claim)>;

  explicit TlsChannel(io::Loop& loop);
  ~TlsChannel();

  // Takes the first of the addresses that answers.
  void dial(std::vector<io::Address> addresses, const io::NodeKey& key, Done done);
  // For a channel from a TlsListener.
  void answer(KeyFor key_for, Done done);
  void send(std::string_view message, Done done);
  void receive(std::function<void(Result<std::string>)> done);
  // What is under way fails, and so does all that follows.
  void close();

  [[nodiscard]] std::string peer_host() const;

 private:
  friend class TlsListener;
  struct State;
  std::unique_ptr<State> state_;
};

// Its loop must not run again once it is gone.
class TlsListener {
 public:
  using Accepted = std::function<void(std::unique_ptr<TlsChannel>)>;

  TlsListener(io::Loop& loop, Accepted accepted);
  ~TlsListener();

  // Returns the port, which is a free one if the address had 0.
  Result<std::uint16_t> listen(const io::Address& address);

 private:
  void accept();

  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace leash::retention
