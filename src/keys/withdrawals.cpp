#include "keys/withdrawals.h"

#include <fmt/format.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <utility>
#include <vector>

#include "keys/withdrawals.pb.h"

namespace leash::io {
namespace {

Secret hash_of(const SealedList& list) {
  std::string text;
  for (const SealedList::Seal& seal : list.seals()) text += fmt::format("{:08x}", seal.secret_id());
  return keyed_hash({}, text + "\n" + list.revocations());
}

std::string mac_of(const Secret& secret, const Secret& hash) {
  const Secret mac =
      keyed_hash(secret, fmt::format("leash withdrawals {:02x}", fmt::join(hash, "")));
  return {mac.begin(), mac.end()};
}

const SealedList::Seal* seal_by(const SealedList& list, const Secret& secret) {
  const auto seal =
      std::ranges::find(list.seals(), secret_id(secret), &SealedList::Seal::secret_id);
  return seal == list.seals().end() ? nullptr : &*seal;
}

// A new secret lowers it, and that loses nothing: a server forgets ranks when its key gets one.
// Never 0, which is that of a server with no list.
std::uint64_t rank_of(const SealedList& list, const Revocations& revocations) {
  std::uint64_t generations = 0;
  for (const Revocations::Node& node : revocations.nodes()) generations += node.generation();
  return std::max<std::uint64_t>(1, (generations + 1) * kMaxSecrets - list.seals_size());
}

bool covers(const Revocations& revocations, const Keyring& keyring) {
  const auto is_revoked = [](const auto& entry) { return entry.second.revoked > 0; };
  const auto covers_one = [&](const Revocations::Node& node) {
    const auto own = keyring.nodes.find(node.name());
    return own != keyring.nodes.end() && is_revoked(*own) &&
           node.generation() >= own->second.revoked;
  };
  return std::ranges::count_if(revocations.nodes(), covers_one) ==
         std::ranges::count_if(keyring.nodes, is_revoked);
}

}  // namespace

WithdrawalList seal_withdrawals(const Keyring& keyring) {
  Revocations revocations;
  for (const auto& [name, node] : keyring.nodes) {
    if (node.revoked == 0) continue;
    Revocations::Node& entry = *revocations.add_nodes();
    entry.set_name(name);
    entry.set_generation(node.revoked);
  }
  SealedList list;
  list.set_revocations(revocations.SerializeAsString());
  for (const Secret& secret : keyring.secrets) list.add_seals()->set_secret_id(secret_id(secret));
  const Secret hash = hash_of(list);
  for (int i = 0; i < list.seals_size(); ++i) {
    list.mutable_seals(i)->set_mac(mac_of(keyring.secrets[i], hash));
  }
  return {boost::endian::load_big_u64(hash.data()), rank_of(list, revocations),
          list.SerializeAsString()};
}

void HeardWithdrawals::set_keyring(const Keyring& keyring) {
  const WithdrawalList last = std::exchange(latest_, seal_withdrawals(keyring));
  taken_ = {latest_.id};
  if (last.rank > latest_.rank || keyring.is_estate()) take(keyring, last.sealed);
}

bool HeardWithdrawals::take(const Keyring& keyring, const std::string& sealed) {
  SealedList list;
  const bool news = list.ParseFromString(sealed) && take_alone(keyring, list.later());
  return take_alone(keyring, sealed) || news;
}

bool HeardWithdrawals::take_alone(const Keyring& keyring, const std::string& sealed) {
  SealedList list;
  if (!list.ParseFromString(sealed) || list.seals_size() > int{kMaxSecrets}) return false;
  std::vector<Secret> secrets = keyring.secrets;
  while (!secrets.empty() && seal_by(list, secrets.back()) == nullptr) secrets.pop_back();
  if (secrets.empty()) return false;
  const Secret hash = hash_of(list);
  const std::string right = mac_of(secrets.back(), hash);
  const std::string& given = seal_by(list, secrets.back())->mac();
  Revocations revocations;
  if (given.size() != right.size() ||
      CRYPTO_memcmp(given.data(), right.data(), right.size()) != 0 ||
      !taken_.insert(boost::endian::load_big_u64(hash.data())).second ||
      !revocations.ParseFromString(list.revocations())) {
    return false;
  }
  bool news = false;
  for (const Secret& secret : secrets) {
    const std::uint32_t id = secret_id(secret);
    if (seal_by(list, secret) == nullptr) {
      news |= retired_.insert(id).second;
      continue;
    }
    for (const Revocations::Node& node : revocations.nodes()) {
      if (is_retired_secret(node.name())) continue;
      if (node.name() == kVotersEntry && !keyring.nodes.contains(kVotersEntry)) continue;
      std::uint32_t& heard = revoked_[id][node.name()];
      const auto own = keyring.nodes.find(node.name());
      news |=
          node.generation() > std::max(heard, own == keyring.nodes.end() ? 0 : own->second.revoked);
      heard = std::max(heard, node.generation());
    }
  }
  if (secrets.size() < keyring.secrets.size()) return news;
  // Nobody installs an estate's keyring to revoke a key, so its list must lose nothing that was
  // heard, as from a master that has since been restored.
  const Keyring known = keyring.is_estate() ? with_heard(keyring) : Keyring{};
  if (covers(revocations, keyring.is_estate() ? known : keyring)) {
    const std::uint64_t rank = rank_of(list, revocations);
    if (rank > latest_.rank) latest_ = {boost::endian::load_big_u64(hash.data()), rank, sealed};
  } else if (keyring.is_estate() && news) {
    const bool is_later = list.seals().rbegin()->secret_id() != secret_id(secrets.back());
    if (is_later && list.later().empty()) later_ = sealed;
    SealedList enclosure;
    enclosure.set_later(later_);
    latest_ = seal_withdrawals(known);
    enclosure.AppendToString(&latest_.sealed);
    taken_.insert(latest_.id);
  }
  return news;
}

Keyring HeardWithdrawals::with_heard(Keyring keyring) {
  for (const auto& [name, generation] : revoked_[secret_id(keyring.secrets.back())])
    keyring.nodes[name].revoked = std::max(keyring.nodes[name].revoked, generation);
  std::erase_if(keyring.secrets,
                [&](const Secret& one) { return retired_.contains(secret_id(one)); });
  return keyring;
}

bool HeardWithdrawals::revokes(const Keyring& keyring, const std::string& name,
                               std::uint32_t generation) const {
  const auto names = revoked_.find(secret_id(keyring.secrets.back()));
  return names != revoked_.end() && names->second.contains(name) &&
         names->second.at(name) >= generation;
}

Result<> HeardWithdrawals::check(const Claim& claim) const {
  if (retired_.contains(claim.secret_id)) {
    return fail("its key comes from secret {:08x}, which another relay's keyring has retired",
                claim.secret_id);
  }
  const auto names = revoked_.find(claim.secret_id);
  if (names == revoked_.end()) return {};
  for (const std::string& name : entries_for(claim.identity)) {
    const auto node = names->second.find(name);
    if (node == names->second.end() || claim.identity.generation > node->second) continue;
    return fail("{} revokes generation {} of its key",
                claim.identity.site.empty() ? "another relay's keyring" : "the estate",
                claim.identity.generation);
  }
  return {};
}

}  // namespace leash::io
