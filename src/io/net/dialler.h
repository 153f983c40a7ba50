// A dialler's side of handshakes: it starts afresh, on the loop's clock, until a relay answers.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "base/backoff.h"
#include "io/net/session.h"

namespace leash::io {

class Dialler {
 public:
  explicit Dialler(Endpoint& endpoint) : endpoint_(endpoint) {}

  // The addresses of a name take turns. One interface may have only IPv4 and another only IPv6. So
  // once a relay has been met at an address, that relay is also sought at the address's twins.
  void dial(LinkId link, const std::string& site, const std::string& address,
            std::size_t interface);
  // Shakes hands anew for a link that is up, beside its session.
  void try_again(LinkId link);
  // Call this when a dialled link ends, whether or not it came up.
  void forget(LinkId link);
  [[nodiscard]] bool is_answering(LinkId link) const;
  std::optional<std::pair<LinkId, Session>> on_reply(const Address& from, PacketKind kind,
                                                     std::string_view reply);

 private:
  static constexpr Duration kLeastPatience = 150ms;
  static constexpr Duration kPatienceOfALongPath = 2500ms;

  struct Dial {
    Dial(Loop& loop, std::string to, std::function<void()> on_retry)
        : target(std::move(to)), retry(loop, std::move(on_retry)) {}

    std::string target;
    std::string site;
    std::size_t interface = 0;
    std::string way;  // The target, and the interface if it has a name.
    std::shared_ptr<const Outlet> outlet;
    Timer retry;
    // How long an attempt waits for each reply. It doubles once each address has been tried.
    Backoff patience{kLeastPatience, 1s};
    bool replies_are_late = false;  // One has come for an attempt that had all of its patience.
    std::size_t attempts = 0;
    bool expedited = false;  // Both of this attempt.
    bool at_twin = false;
    std::optional<Address> address;
    std::unique_ptr<Dtls> dtls;
    PacketKind awaited = PacketKind::kOther;
    Instant sent;
    Duration slowest_reply{};

    [[nodiscard]] Duration wait() const {
      return replies_are_late ? kPatienceOfALongPath : patience.wait();
    }
  };

  // Attempts in a row that came to nothing. They outlast a Dial, since nodes soon give one up.
  struct Failures {
    int silent = 0;
    int unwelcome = 0;
    Backoff rest{2s, 8s};
    Instant rests_until = Instant::min();
  };

  Outlet choose_outlet(Dial& dial);
  bool is_intended_relay(const Dial& dial);
  void note_failure(const Dial& dial);
  void rest_after(const Dial& dial);
  bool take_address(const Address& address, LinkId link);
  void release_address(Dial& dial);
  NodeKey next_key(const Dial& dial);

  Endpoint& endpoint_;
  std::map<LinkId, Dial> dials_;
  // One handshake at a time has an address: a second would get the first's replies.
  std::map<Address, LinkId> by_address_;
  std::map<Address, LinkId> next_in_line_;
  std::map<std::string, std::string> relays_met_;  // Their names, by target.
  std::map<std::string, Failures> failures_;       // By way.
  std::set<std::string> reached_;                  // Ways, by a customer.
};

}  // namespace leash::io
