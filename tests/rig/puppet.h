// A peer that says what a test tells it to.
#pragma once

#include <map>
#include <string>

#include "rig/switchboard.h"
#include "wire/transport/channel.h"

namespace leash::rig {

class Puppet : public wire::Node {
 public:
  Puppet(Switchboard& board, const std::string& name, wire::Role role)
      : port(board.add(name, role)) {
    port.plug(*this);
  }

  // To the peer of that name, over the newest link.
  void send(const std::string& peer, const wire::Envelope& message) {
    channels_.at(links_.at(peer)).send(message);
  }

  void on_link_up(Instant /*now*/, LinkId link, const wire::Identity& peer) override {
    channels_.emplace(link, wire::Channel(port, link));
    names_[link] = peer.name;
    links_[peer.name] = link;
  }
  void on_link_down(Instant /*now*/, LinkId /*link*/) override {}
  void on_datagram(Instant now, LinkId link, std::string_view datagram) override {
    wire::Envelope message;
    if (channels_.at(link).receive(now, datagram, message) != wire::Channel::Received::kMessage)
      return;
    hear(names_.at(link), message);
  }
  void on_timer(Instant /*now*/) override {}
  [[nodiscard]] Instant next_timer() const override { return kNever; }

  Port& port;

 private:
  virtual void hear(const std::string& peer, const wire::Envelope& message) = 0;

  std::map<LinkId, wire::Channel> channels_;
  std::map<LinkId, std::string> names_;
  std::map<std::string, LinkId> links_;
};

}  // namespace leash::rig
