// Asks the relays, every few seconds, which keys are withdrawn. An archive's own keyring cannot
// tell: it may have been restored from a backup, or missed by an install.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "io/net/secure_network.h"
#include "keys/region.h"

namespace leash::archive {

// It belongs to its loop's thread. The loop and the socket must outlive it.
class Voucher final : private wire::Node {
 public:
  static constexpr Duration kWordLasts = 60s;

  Voucher(io::Loop& loop, io::Socket& socket, std::vector<std::string> relays, io::Keyring keyring,
          io::Warn warn);

  // Refuses a key that a relay knows to be withdrawn, and every key while no relay's word lasts.
  [[nodiscard]] Result<> vouch_for(const io::Claim& claim) const;
  void set_keyring(io::Keyring keyring);
  void set_relays(std::vector<std::string> relays) { relays_ = std::move(relays); }

 private:
  void on_link_up(Instant now, LinkId link, const wire::Identity& peer) override;
  void on_link_down(Instant now, LinkId link) override;
  void on_datagram(Instant /*now*/, LinkId /*link*/, std::string_view /*datagram*/) override {}
  void on_timer(Instant now) override;
  [[nodiscard]] Instant next_timer() const override { return next_timer_; }

  const io::Clock& clock_;
  std::vector<std::string> relays_;
  const std::string name_;
  io::SecureNetwork network_;
  std::vector<LinkId> links_;  // Of this round.
  Instant round_began_ = Instant::min();
  Instant vouched_until_ = Instant::min();
  Instant next_timer_;
};

// One for each site of a region. A site's relays vouch only for its own robots.
class SiteVouchers {
 public:
  SiteVouchers(io::Loop& loop, io::Warn warn) : loop_(loop), warn_(std::move(warn)) {}

  Result<> set_region(io::Region region);
  [[nodiscard]] Result<> vouch_for(const io::Claim& claim) const;

 private:
  struct Site {
    std::unique_ptr<io::Socket> socket;
    std::unique_ptr<Voucher> voucher;
  };

  io::Loop& loop_;
  io::Warn warn_;
  io::Region region_;
  std::map<std::string, Site> sites_;  // One that has been removed stays, and asks nobody.
};

}  // namespace leash::archive
