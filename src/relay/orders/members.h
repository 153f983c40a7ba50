// The relays that hold a site's orders: all that were ever listed or heard. Only the operator
// retires one, since a quorum that shrinks by itself proves nothing.
//
// A member is known by its name. An entry of `relays` stands for one relay at least, and for no
// more than that: what a name server says of the entry today proves nothing about the next start.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "relay/orders/options.h"
#include "wire/roster.h"

namespace leash::relay {

// As OrderMark::must_hear, for a relay that promises nothing by its release or its `catch_up`.
inline constexpr std::uint32_t kUnbound = wire::kMaxRelays;

class Members {
 public:
  Members(std::string own_name, std::string own_address, const OrderOptions& options,
          const wire::Network& network);

  // These three are hearsay, which a relay's own word outranks.
  void add(const std::string& name) { find_or_add(name); }
  void merge(const wire::Members& told);
  void set_seeds(std::vector<wire::Roster::Seed> seeds);
  // From a copy of the orders that knows more than this relay did.
  void add_forgotten(const std::string& name);
  // A server's. The first that lists only known relays shows that no restore has lost one.
  void on_listing(const wire::Listing& listing);
  void on_greeting(const std::string& name, const std::string& address, std::uint32_t must_hear);
  // A retired relay has to save orders for as long as it is heard, since it may steer.
  void on_silence(const std::string& name);
  // Every address at which a relay runs has had time to answer.
  void on_all_dialled();
  // Since the last call.
  [[nodiscard]] bool take_change() { return std::exchange(changed_, false); }

  // But for this relay, each with its OrderMark::must_hear. A seed that has never answered goes by
  // its address.
  [[nodiscard]] const std::map<std::string, std::uint32_t>& others() const { return others_; }
  [[nodiscard]] std::size_t size() const { return others_.size() + 1; }
  // Relays that only robots or servers know of, by name or address. Each may have orders.
  [[nodiscard]] const std::set<std::string>& strangers() const { return strangers_; }
  // Some server's list has had no strangers.
  [[nodiscard]] bool are_listed() const { return listing_ && listing_->seeds().empty(); }
  [[nodiscard]] bool is_retired(const std::string& name) const;
  // With this relay's own.
  [[nodiscard]] std::set<std::string> names() const;
  // Even with an empty disk, this relay would know from its config whether it is alone.
  [[nodiscard]] bool config_tells() const { return config_tells_; }
  // No relay answers at the keyring's addresses from here, but as many relays are known.
  [[nodiscard]] bool are_seeds_for_outsiders() const { return are_seeds_for_outsiders_; }

  // For other relays, which have this relay's own word from its greetings.
  [[nodiscard]] wire::Members news(std::uint32_t own_must_hear) const;
  [[nodiscard]] wire::Members kept() const;

 private:
  struct Member {
    std::string address;
    std::set<std::string> seeds;
    std::uint32_t must_hear = 0;
    bool has_spoken = false;  // In this boot.
    bool is_here = false;
    bool was_forgotten = false;

    [[nodiscard]] bool is_forgotten() const {
      return was_forgotten && address.empty() && must_hear == 0;
    }
    [[nodiscard]] bool was_at(const std::string& host) const {
      return address == host || seeds.contains(host);
    }
    bool operator==(const Member&) const = default;
  };

  Member* find_or_add(const std::string& name);
  [[nodiscard]] std::vector<std::string> unexplained_hosts() const;
  void add_unmet_relays();
  [[nodiscard]] bool leads_to_another(const std::string& host) const;
  [[nodiscard]] std::string name_at(const std::string& host) const;
  [[nodiscard]] std::set<std::string> strangers_in(const wire::Listing& listing,
                                                   std::set<std::string> unlisted) const;
  [[nodiscard]] std::set<std::string> strangers_under_names(const wire::Listing& listing) const;
  void find_strangers();
  void count();

  const std::string own_name_;
  const std::string own_address_;
  const std::vector<std::string> retired_;
  const bool is_alone_;
  const bool keyring_lists_relays_;
  const wire::Network& network_;
  std::map<std::string, Member> known_;  // The retired too, to know their seeds.
  std::vector<wire::Roster::Seed> seeds_;
  std::set<std::string> hosts_;                    // Of those seeds.
  std::set<std::string> own_hosts_{own_address_};  // They have led to this relay in this boot.
  std::map<std::string, std::uint32_t> others_;
  std::set<std::string> strangers_;
  std::optional<wire::Listing> listing_;  // The last, until one has had no strangers. Then empty.
  bool has_dialled_all_ = false;
  bool config_tells_ = false;
  bool are_seeds_for_outsiders_ = false;
  bool changed_ = false;
};

}  // namespace leash::relay
