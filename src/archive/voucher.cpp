#include "archive/voucher.h"

#include <fmt/format.h>

#include <utility>

#include "base/try.h"
#include "host/common_config.h"
#include "host/entropy.h"
#include "io/net/list_transfer.h"
#include "io/net/outlets.h"

namespace leash::archive {
namespace {

// Each round dials afresh, so a relay that has restarted needs no finding out.
constexpr Duration kRound = io::SecureNetwork::kUnusedSessionLife;
constexpr Duration kKnockPeriod = 50ms;

}  // namespace

// A relay keeps one link for each name, and a site may have several archives.
Voucher::Voucher(io::Loop& loop, io::Socket& socket, std::vector<std::string> relays,
                 io::Keyring keyring, io::Warn warn)
    : clock_(loop.clock()),
      relays_(std::move(relays)),
      name_(fmt::format("{}{:016x}", io::kArchivePrefix, host::entropy())),
      network_(loop, socket, io::RelayKeys{name_, std::move(keyring)}, std::move(warn)),
      next_timer_(clock_.now()) {
  network_.drive(*this);
}

Result<> Voucher::vouch_for(const io::Claim& claim) const {
  TRY(network_.check_not_withdrawn(claim));
  if (clock_.now() < vouched_until_) return {};
  return fail(
      "no relay has told the archive in the last minute which keys are withdrawn, so it takes "
      "nothing. Check that the archive can reach {} by UDP, that it has the newest keyring, and "
      "that a server has reached the relay since the relay started",
      fmt::join(relays_, " or "));
}

void Voucher::set_keyring(io::Keyring keyring) {
  network_.set_credentials(io::RelayKeys{name_, std::move(keyring)});
}

void Voucher::on_link_up(Instant /*now*/, LinkId link, const wire::Identity& /*peer*/) {
  network_.send(link, io::ListTransfer::knock());
}

void Voucher::on_link_down(Instant /*now*/, LinkId link) { std::erase(links_, link); }

void Voucher::on_timer(Instant now) {
  for (const LinkId link : links_) {
    if (network_.is_cleared(link)) {
      // Not from now: the archive may have been paused since the relay spoke.
      vouched_until_ = round_began_ + kWordLasts;
    } else {
      network_.send(link, io::ListTransfer::knock());
    }
  }
  if (now >= round_began_ + kRound) {
    round_began_ = now;
    for (const LinkId link : std::exchange(links_, {})) network_.close(link);
    for (const std::string& relay : relays_) links_.push_back(network_.dial(relay));
  }
  next_timer_ = now + kKnockPeriod;
}

Result<> SiteVouchers::set_region(io::Region region) {
  region_ = std::move(region);
  for (auto& [name, site] : sites_) site.voucher->set_relays({});
  for (const auto& [file, keyring] : region_) {
    if (const auto known = sites_.find(keyring.site.name); known != sites_.end()) {
      known->second.voucher->set_keyring(keyring);
      known->second.voucher->set_relays(keyring.site.relays);
    }
  }
  for (const auto& [file, keyring] : region_) {
    if (sites_.contains(keyring.site.name)) continue;
    Site site{TRY(io::open_outlets(loop_, host::kAnyPort))};
    site.voucher =
        std::make_unique<Voucher>(loop_, *site.socket, keyring.site.relays, keyring, warn_);
    sites_.emplace(keyring.site.name, std::move(site));
  }
  return {};
}

Result<> SiteVouchers::vouch_for(const io::Claim& claim) const {
  const io::Keyring* keyring = io::find_site(region_, claim);
  const auto site = keyring == nullptr ? sites_.end() : sites_.find(keyring->site.name);
  if (site == sites_.end()) return fail("the archive has no keyring of its site");
  return site->second.voucher->vouch_for(claim);
}

}  // namespace leash::archive
