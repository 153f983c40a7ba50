// The sites that a server may lend to, and its links to a few of them.
//
// Each server ranks the sites by a hash that favours the larger ones, and links to the first few.
// So its links do not grow with the region, and each site hears several times the slots that it is
// planned to need. It stays with those until it restarts, since a site would take its silence for a
// death. A cluster with no sites is one site with no name.
#pragma once

#include <cstddef>
#include <list>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "server/borrower.h"
#include "wire/roster.h"
#include "wire/site.h"

namespace leash::server {

struct LinkedSite : wire::Site {
  std::optional<wire::Roster> roster;  // Once it has been chosen.
  double lately_lent = 0;  // This server's slots, in a fading mean. No relay has a say in that.
  Instant bereaved = Instant::min();  // When a slot last passed to it from a relay that had gone.

  struct Part {
    std::int64_t borrowed = 0;
    std::int64_t useless = 0;
    bool wants = false;
  };
  std::map<std::uint32_t, Part> parts;  // By SiteNeed.part. There are several while it is split.
};

class Sites {
 public:
  // It always links to the site that is its `home`, and to more sites the more `gpus` it has.
  // `network` must outlive it.
  Sites(std::string own_name, std::string home, wire::Network& network, int gpus = 1);

  // Both give the links that they have closed.
  std::vector<LinkId> set(Instant now, const std::vector<wire::Site>& sites);
  std::vector<LinkId> maintain(Instant now, std::span<const Borrower> borrowers, LinkId in_use);

  void set_version(const std::string& version);

  // Null unless the link is one to use.
  LinkedSite* on_link_up(Instant now, LinkId link, const wire::Identity& peer);
  void on_link_down(LinkId link);

  [[nodiscard]] bool shared() const { return !sites_.front().name.empty(); }
  [[nodiscard]] auto begin() { return sites_.begin(); }
  [[nodiscard]] auto end() { return sites_.end(); }

 private:
  void choose();
  void review_breadth(Instant now, std::span<const Borrower> borrowers);

  std::string own_name_;
  std::string home_;
  std::string version_;
  wire::Network& network_;
  std::list<LinkedSite> sites_;   // That it links to, best first.
  std::list<LinkedSite> others_;  // Kept apart, so that its work does not grow with the region.
  std::size_t gpus_;
  std::size_t breadth_;  // How many of the best it links to.
  Instant too_narrow_since_ = kNever;
};

}  // namespace leash::server
