// Runs a relay's or a server's logic on a real loop and socket.
#pragma once

#include <future>
#include <memory>
#include <utility>

#include "io/net/secure_network.h"

namespace leash::host {

// It works while its loop runs, and belongs to that loop's thread unless a call says otherwise. The
// loop and the socket must outlive it, and the loop must not run again once it is gone.
template <typename Node>
class NodeHost {
 public:
  // Has the node hand its work over, and then stops the loop.
  void drain() {
    node_.drain(now());
    network_.reschedule();
    stop_once_drained();
  }

  // Any thread may ask.
  [[nodiscard]] std::uint32_t proven_generation() const { return network_.proven_generation(); }
  void on_proven(io::SecureNetwork::OnProven listener) { network_.on_proven(std::move(listener)); }
  void keep_withdrawals_beside(std::filesystem::path key_file, io::Warn warn) {
    network_.keep_withdrawals_beside(std::move(key_file), std::move(warn));
  }

 protected:
  // `make` is given the network, and returns the node.
  NodeHost(io::Loop& loop, io::Socket& socket, io::Credentials credentials, io::Warn warn,
           const auto& make)
      : loop_(loop),
        network_(loop, socket, std::move(credentials), std::move(warn)),
        node_(make(network_)) {
    network_.drive(node_);
  }

  [[nodiscard]] Instant now() const { return loop_.clock().now(); }

  // Any thread may ask. Wait with a timeout: a loop that has stopped never answers.
  auto ask(auto question) {
    auto task = std::make_shared<std::packaged_task<decltype(question())()>>(std::move(question));
    auto answer = task->get_future();
    loop_.post([task] { (*task)(); });
    return answer;
  }

  io::Loop& loop_;
  io::SecureNetwork network_;
  Node node_;

 private:
  void stop_once_drained() { node_.drained() ? loop_.stop() : drain_timer_.set(now() + 10ms); }

  io::Timer drain_timer_{loop_, [this] { stop_once_drained(); }};
};

}  // namespace leash::host
