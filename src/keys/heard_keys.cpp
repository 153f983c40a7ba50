#include "keys/heard_keys.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/try.h"

namespace leash::io {

void HeardKeys::note(Instant now, const Claim& claim) {
  if (claim.identity.role == wire::Role::kRelay || !claim.identity.site.empty()) return;
  if (by_name_.size() == kMaxNames && !by_name_.contains(claim.identity.name)) {
    overflowed_ = true;
    return;
  }
  by_name_[claim.identity.name] = {claim, now};
}

KeysReport HeardKeys::report(Instant now) const {
  KeysReport report;
  for (const auto& [name, heard] : by_name_) {
    KeysReport::Key& key = *report.add_keys();
    key.set_claim(to_string(heard.claim));
    key.set_ago_ms((now - heard.at) / 1ms);
  }
  report.set_listened_s((now - since_) / 1s);
  report.set_overflowed(overflowed_);
  return report;
}

Result<> check_none_heard_behind(const Keyring& keyring,
                                 const std::map<std::string, KeysReport>& reports) {
  const std::uint32_t newest = secret_id(keyring.secrets.back());
  std::map<std::string, std::pair<std::uint64_t, Claim>> latest;
  for (const auto& [relay, report] : reports) {
    if (std::ranges::count(report.secret_ids(), newest) == 0) {
      return fail("the relay at {} lacks secret {:08x}; install this keyring there", relay, newest);
    }
    if (report.overflowed()) {
      return fail("the relay at {} has heard too many names to keep; add --force", relay);
    }
    for (const std::string& replica : report.linked_replicas()) {
      const Claim claim = TRY(parse_claim(replica));
      if (claim.secret_id != newest && admit(keyring, claim))
        latest[claim.node().name] = {0, claim};
    }
    for (const KeysReport::Key& key : report.keys()) {
      const Claim claim = TRY(parse_claim(key.claim()));
      if (!admit(keyring, claim)) continue;
      auto& last = latest.try_emplace(claim.identity.name, key.ago_ms(), claim).first->second;
      if (key.ago_ms() < last.first) last = {key.ago_ms(), claim};
    }
  }
  std::vector<std::string> behind;
  for (const auto& [name, last] : latest) {
    if (last.second.secret_id == newest) continue;
    behind.push_back(fmt::format(
        "{} {}{}", to_string(last.second.identity.role), name,
        keyring.nodes.contains(last.second.identity.name) ? "" : " (not in this keyring)"));
  }
  // A relay that has restarted since such a node was last on cannot speak for it.
  std::vector<std::string> unheard;
  for (const auto& [name, node] : keyring.nodes) {
    if (latest.contains(name) || node.revoked >= node.issued) continue;
    unheard.push_back(fmt::format("{} {}", to_string(node.role), name));
  }
  std::string doubts;
  if (!behind.empty()) {
    doubts += fmt::format(
        "the relays last heard these under an old secret, so they would be locked out: {}. Give "
        "each of yours a new key, and allow 30 s. ",
        fmt::join(behind, ", "));
  }
  if (!unheard.empty()) {
    doubts += fmt::format(
        "{} relay has heard these since it started, so they may still have an old key: {}. Switch "
        "each on, or revoke it. ",
        behind.empty() ? "no" : "No", fmt::join(unheard, ", "));
  }
  if (doubts.empty()) return {};
  return fail("{}To retire all the same, add --force", doubts);
}

}  // namespace leash::io
