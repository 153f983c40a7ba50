// What the peer's robots, balancers and batchers share: requests and replies on kept-alive
// connections, and the health of the nodes that each one calls.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "connection.h"
#include "lab/scenario/scenario.h"
#include "settings.h"

namespace leash::peers {

// Between machines in data centres, no window is the limit.
inline constexpr std::size_t kWiredWindowBytes = std::size_t{1} << 30;

struct Call {
  struct Header {
    std::uint64_t id = 0;
    Duration stale_at{};  // On the run's clock, as if all clocks agreed.
    bool is_moving = false;
    bool lacks_batcher = false;  // In a balancer's reply.
  };

  Header header;
  std::string body;  // A wire::Request, or in a reply a wire::Answer. Empty: a refusal.
};

struct Setup {
  // One way between this node's place and another's, if a path joins them.
  [[nodiscard]] std::optional<Duration> delay_to(lab::NodeIndex other) const;

  const Settings& settings;
  const lab::Scenario& scenario;
  lab::NodeIndex node;
  wire::Network& network;
};

class Endpoint : public wire::Node {
 public:
  void on_link_up(Instant now, LinkId link, const wire::Identity& peer) final;
  void on_link_down(Instant now, LinkId link) final;
  void on_datagram(Instant now, LinkId link, std::string_view datagram) final;
  void on_timer(Instant now) final;
  [[nodiscard]] Instant next_timer() const final;

  // Tells its callers to go elsewhere.
  void drain();
  [[nodiscard]] bool drained() const { return draining_ && links_.empty(); }
  // As the kernel does for a process that has ended.
  void reset_connections();

 protected:
  // A node that this one calls.
  struct Backend {
    lab::NodeIndex node;
    LinkId link{};
    bool leaving = false;
    bool well = false;
  };

  // A backend is down once it has been silent for `down_after`.
  Endpoint(const Setup& setup, std::size_t window_bytes, Duration down_after)
      : setup_(setup), window_bytes_(window_bytes), down_after_(down_after) {}

  virtual void on_call(Instant now, LinkId link, Call call) = 0;
  virtual void on_backend_down(Instant /*now*/, const Backend& /*backend*/) {}
  // Comes after every event.
  virtual void work(Instant /*now*/) {}
  [[nodiscard]] virtual Instant next_work() const { return kNever; }
  [[nodiscard]] virtual bool owes_replies() const { return false; }

  void add_backend(lab::NodeIndex node);
  [[nodiscard]] const std::vector<Backend>& backends() const { return backends_; }
  // Null unless the link is up.
  [[nodiscard]] const Connection* connection(LinkId link) const;
  void send(Instant now, LinkId link, const Call& call, Instant useless_at);
  void reply(Instant now, LinkId link, const Call& call);
  [[nodiscard]] const lab::SkewedClock& clock() const {
    return setup_.scenario.nodes[setup_.node].clock;
  }

  const Setup setup_;

 private:
  struct Link {
    Connection connection;
    Instant due = kNever;
  };

  void follow_timer(LinkId id, Link& link);
  void forget(LinkId link);
  void redial(Backend& backend);
  void check(Instant now, Backend& backend);
  void settle(Instant now);
  void tell_all(Connection::Tag tag);

  std::size_t window_bytes_;
  Duration down_after_;
  std::map<LinkId, Link> links_;
  std::set<std::pair<Instant, LinkId>> timers_;
  std::vector<Backend> backends_;
  bool draining_ = false;
  bool unsettled_ = false;
};

}  // namespace leash::peers
