#include "io/net/secure_network.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cassert>
#include <deque>
#include <map>
#include <memory_resource>
#include <set>
#include <tuple>
#include <unordered_map>
#include <utility>
#include <vector>

#include "io/net/acceptor.h"
#include "io/net/dialler.h"
#include "io/net/key_renewal.h"
#include "io/net/list_exchange.h"
#include "io/net/queued_packets.h"
#include "keys/heard_keys.h"
#include "wire/routes/bundles.h"
#include "wire/routes/resequencer.h"

namespace leash::io {
namespace {

// Sessions of one node that have yet to carry a datagram. It may dial one relay by several names.
// An operator may run many commands at once.
std::size_t most_unused(const wire::Identity& node) {
  return node.role == wire::Role::kOperator ? 64 : 5;
}

// What one link may send. Full packets are the pieces of frames: the largest, with parity, 30 times
// a second. They have a budget of their own, so that heartbeats pass when it is spent.
constexpr Rate kFullPackets{.interval = 52us, .burst = 2500};
constexpr Rate kShortPacketsOfRobot{.interval = 2ms, .burst = 250};
constexpr Rate kShortPacketsOfServer{.interval = 100us, .burst = 5000};

}  // namespace

class SecureNetwork::Links final : public wire::Sessions {
 public:
  Links(Loop& loop, Socket& socket, Credentials credentials, Warn warn)
      : endpoint_{loop, socket, std::move(credentials), Warnings(std::move(warn))},
        timer_(loop, [this] { on_timer(); }),
        expiry_(loop, [this] { close_unused(); }) {
    const RelayKeys* relay = endpoint_.relay_keys();
    if (relay != nullptr && !is_archive({relay->name, wire::Role::kRelay})) {
      acceptor_ = std::make_unique<Acceptor>(endpoint_);
    }
  }
  ~Links() override { endpoint_.socket.set_receiver({}); }

  void drive(wire::Node& node) {
    node_ = &node;
    endpoint_.socket.set_receiver(
        [this](const Address& from, std::string_view packet) { on_packet(from, packet); });
    reschedule();
  }

  void reschedule() {
    if (node_ != nullptr) timer_.set(node_->next_timer());
  }

  void set_credentials(Credentials credentials, Duration within) {
    assert(credentials.index() == endpoint_.credentials.index());
    // Its note may be lost, or not yet written.
    if (auto* key = std::get_if<NodeKey>(&credentials))
      key->advance_to(endpoint_.own_key().claim.secret_id);
    endpoint_.credentials = std::move(credentials);
    if (endpoint_.relay_keys() == nullptr) return renewal_.begin(within);
    lists_.on_keyrings();
    end_refused_links();
  }

  void on_spare_taken(std::function<void(const NodeKey&)> listener) {
    on_spare_taken_ = std::move(listener);
  }

  wire::Bundles& bundles() { return bundles_; }
  KeyRenewal& renewal() { return renewal_; }
  ListExchange& lists() { return lists_; }
  [[nodiscard]] const HeardWithdrawals& withdrawn() const { return endpoint_.heard; }
  [[nodiscard]] KeysReport heard_keys() const {
    KeysReport report = heard_keys_.report(endpoint_.now());
    for (const auto& [id, link] : links_) {
      if (link.up && !link.dialler.replica.empty())
        report.add_linked_replicas(to_string(link.dialler));
    }
    return report;
  }

  [[nodiscard]] NetworkStats stats() const {
    NetworkStats stats = endpoint_.stats;
    stats.shed_packets = endpoint_.socket.shed_packets();
    stats.unsent_packets = endpoint_.socket.unsent_packets();
    return stats;
  }

  void count_incomplete() { ++endpoint_.stats.incomplete_messages; }

  std::vector<std::string> look_up(const std::string& host, Duration max_age) {
    std::vector<std::string> spelt;
    for (const Address& address : endpoint_.look_up(host, max_age)) {
      spelt.push_back(to_string(address));
    }
    return spelt;
  }

  [[nodiscard]] std::size_t interfaces() const override {
    return std::max<std::size_t>(endpoint_.socket.interfaces().size(), 1);
  }
  [[nodiscard]] Instant now() const override { return endpoint_.now(); }

  void wake_by(Instant time) override {
    if (time >= wakes_at_) return;
    wakes_at_ = time;
    wake_.set(time);
  }

  LinkId dial_session(const std::string& site, const std::string& address,
                      std::size_t interface) override {
    const LinkId id = new_id();
    dialler_.dial(id, site, address, interface);
    return id;
  }

  [[nodiscard]] bool is_answering(LinkId id) const {
    return std::ranges::any_of(bundles_.sessions_of(id),
                               [&](LinkId one) { return dialler_.is_answering(one); });
  }

  // An interface that is down shows nothing about the relay.
  [[nodiscard]] bool is_doubted(LinkId id) const {
    std::vector<LinkId> sessions = bundles_.sessions_of(id);
    std::erase_if(sessions, [&](LinkId one) { return !links_.contains(one); });
    return !sessions.empty() &&
           std::ranges::all_of(sessions, [&](LinkId one) { return renewal_.is_doubted(one); });
  }

  void close_session(LinkId id) override {
    dialler_.forget(id);
    renewal_.forget(id);
    const auto found = links_.find(id);
    if (found == links_.end()) return;
    Link& link = found->second;
    unlist(by_address_, link.address, link);
    unlist(accepted_, name_of(link), link);
    if (const auto entry = by_stream_.find(link.newest.stream);
        entry != by_stream_.end() && entry->second == &link) {
      by_stream_.erase(entry);
    }
    last_heard_ = nullptr;
    links_.erase(found);
  }

  void send_in(LinkId id, std::string_view bytes, wire::Mark mark) override {
    Link* const link = find(id);
    if (link == nullptr) return;
    // Only on links that the node uses, since a link's first datagram replaces its forerunner.
    if (link->lists && (!is_archive(link->peer) || node_->vouches_for_keys())) {
      const std::string offer = lists_.offer(*link->lists, *link);
      if (!offer.empty()) send_in(id, offer, wire::Mark::kNever);
    }
    sealed_.clear();
    for (std::size_t at = 0; at < bytes.size(); at += wire::kMaxDatagramBytes) {
      link->dtls->seal(bytes.substr(at, wire::kMaxDatagramBytes), sealed_);
    }
    // A robot marks all of its links alike, or its standby would seem the quicker.
    QueuedPackets& queued = acceptor_ ? link->queued : queued_;
    Address to = link->address;
    to.expedited = queued.marks(endpoint_.now(), bytes.size(), mark);
    endpoint_.send(to, sealed_);
  }

  bool is_cleared(LinkId id) {
    const Link* const link = find(id);
    return link != nullptr && link->lists && lists_.is_cleared(*link->lists);
  }

  bool has_told(LinkId id) {
    const Link* const link = find(id);
    return link != nullptr && link->lists && link->lists->transfer.has_receipt();
  }

  std::string key_at(LinkId id) {
    const Link* const link = find(id);
    return link == nullptr ? "" : to_string(link->dialler);
  }

  bool admits(const std::string& key) {
    const Result<Claim> claim = parse_claim(key);
    return claim && endpoint_.goes_by(*claim);
  }

  bool has_forgotten_withdrawal(const std::string& key) {
    const Result<Claim> claim = parse_claim(key);
    return claim && admit(endpoint_.relay_keys()->keyring, *claim) && !admits(key) &&
           !lists_.has_met_newer_keyring();
  }

 private:
  // One session. Most are links by themselves.
  struct Link : Session {
    LinkId id{};
    bool up = false;         // The node has been told of it, or of the link that it has joined.
    Link* joined = nullptr;  // An accepted one, which outlives it, and whose budgets it spends.
    TokenBucket full_packets;
    TokenBucket short_packets;
    QueuedPackets queued;
    RecordId newest;  // Of the packets that it has opened.
    wire::Resequencer order;
    std::unique_ptr<ListExchange::Party> lists;
  };
  using NodeName = std::tuple<wire::Role, std::string, std::string>;
  static NodeName name_of(const Link& link) {
    return {link.peer.role, link.peer.name, link.peer.site};
  }

  template <typename Index>
  static void unlist(Index& index, const typename Index::key_type& key, Link& link) {
    const auto list = index.find(key);
    if (list == index.end()) return;
    auto& links = list->second;
    links.erase(std::remove(links.begin(), links.end(), &link), links.end());
    if (links.empty()) index.erase(list);
  }

  // Most sends answer the last datagram, and in a large relay each look-up misses the cache.
  Link* find(LinkId id) {
    if (last_heard_ != nullptr && last_heard_->id == id) return last_heard_;
    const auto found = links_.find(id);
    return found == links_.end() ? nullptr : &found->second;
  }

  LinkId new_id() { return static_cast<LinkId>(++last_id_); }

  void on_timer() {
    node_->on_timer(endpoint_.now());
    reschedule();
  }

  void on_wake() {
    wakes_at_ = kNever;
    for (const LinkId id : std::exchange(holding_, {})) release(id);
    bundles_.on_timer(endpoint_.now());
    reschedule();
  }

  void on_packet(const Address& from, std::string_view packet) {
    ++endpoint_.stats.packets_in;
    endpoint_.stats.bytes_in += packet.size();
    const PacketKind kind = kind_of(packet);
    if (kind == PacketKind::kData) {
      on_data(from, packet);
    } else if (kind == PacketKind::kHello && acceptor_) {
      acceptor_->on_hello(from, packet);
    } else if (kind == PacketKind::kProof && acceptor_) {
      if (auto session = acceptor_->on_proof(from, packet)) on_accepted(std::move(*session));
    } else if (kind == PacketKind::kOther) {
      ++endpoint_.stats.refused_packets;
    } else if (auto dialled = dialler_.on_reply(from, kind, packet)) {
      on_dialled(dialled->first, std::move(dialled->second));
    }
    reschedule();
  }

  Link& add(LinkId id, Session session) {
    Link& link = links_.emplace(id, Link{std::move(session), id}).first->second;
    by_address_[link.address].push_back(&link);
    link.lists = ListExchange::join(link);
    return link;
  }

  void end_all(const std::vector<LinkId>& ids) {
    for (const LinkId id : ids) end(id);
    reschedule();
  }

  void end_refused_links() {
    std::vector<LinkId> refused;
    for (const auto& [id, link] : links_) {
      if (!endpoint_.goes_by(link.dialler)) refused.push_back(id);
    }
    end_all(refused);
  }

  void take_list_piece(Link& link, std::string_view datagram) {
    const ListExchange::Outcome outcome = lists_.take(*link.lists, link, datagram);
    for (const std::string& reply : outcome.replies) send_in(link.id, reply, wire::Mark::kNever);
    if (outcome.withdraws) end_refused_links();
  }

  bool is_too_old(const Session& session) {
    if (session.dtls->agreed_on_protocol()) return false;
    endpoint_.warnings.say(
        endpoint_.now(),
        fmt::format("refused {}, which runs a release from before 0.5.0: upgrade it",
                    session.peer.name));
    return true;
  }

  void on_dialled(LinkId id, Session session) {
    if (is_too_old(session)) return;
    if (auto* key = std::get_if<NodeKey>(&endpoint_.credentials);
        key != nullptr && key->advance_to(session.dialler.secret_id)) {
      renewal_.begin(kRenewalTakes);
      if (on_spare_taken_) on_spare_taken_(*key);
    }
    // The keys may have changed on the way.
    if (!endpoint_.goes_by(session.dialler)) return dialler_.try_again(id);
    if (endpoint_.relay_keys() == nullptr) renewal_.on_key_taken(session.dialler);
    // The relay takes the new key, so it is safe to end the link. The node then dials afresh.
    if (links_.contains(id)) return end(id);
    if (endpoint_.relay_keys() == nullptr) renewal_.add(id, session.dialler);
    Link& link = add(id, std::move(session));
    link.up = true;
    // A relay answers an archive with nothing but lists.
    const bool probes = !is_archive(link.dialler.identity);
    if (const auto whole = bundles_.on_dialled(id, link.peer.name, probes))
      bring_up(*whole, link.peer);
  }

  void on_accepted(Session session) {
    if (is_too_old(session)) return;
    Link& link = add(new_id(), std::move(session));
    std::vector<Link*>& same_node = accepted_[name_of(link)];
    same_node.push_back(&link);
    if (std::cmp_greater(std::ranges::count(same_node, false, &Link::up), most_unused(link.peer))) {
      close_session((*std::ranges::find(same_node, false, &Link::up))->id);
    }
    newest_.emplace_back(endpoint_.now() + kUnusedSessionLife, link.id);
    expiry_.set(newest_.front().first);
  }

  // The node has not been told of such a session, so it will never close it.
  void close_unused() {
    for (; !newest_.empty() && newest_.front().first <= endpoint_.now(); newest_.pop_front()) {
      const Link* link = find(newest_.front().second);
      if (link != nullptr && !link->up) close_session(link->id);
    }
    if (!newest_.empty()) expiry_.set(newest_.front().first);
  }

  void bring_up(LinkId link, const wire::Identity& peer) {
    ++endpoint_.stats.handshakes;
    node_->on_link_up(endpoint_.now(), link, wire::Identity(peer));
  }

  void end(LinkId id) {
    const auto link = links_.find(id);
    if (link == links_.end()) return;
    const bool was_up = link->second.up;
    const LinkId whole = bundles_.link_of(id);
    bundles_.close(whole);
    if (was_up) node_->on_link_down(endpoint_.now(), whole);
  }

  // The link that the same node has up, if any.
  Link* namesake_of(const Link& link) {
    const std::vector<Link*>& same_node = accepted_.at(name_of(link));
    const auto found = std::ranges::find_if(
        same_node, [](const Link* one) { return one->up && one->joined == nullptr; });
    return found != same_node.end() ? *found : nullptr;
  }

  // A session's first datagram has come. False if it is to be dropped.
  bool take_into_use(Link& link, std::string_view datagram) {
    if (link.peer.role == wire::Role::kOperator && !lists_.may_hear_operators()) return false;
    if (wire::Bundles::asks_to_join(datagram)) {
      Link* const whole = namesake_of(link);
      link.up = whole != nullptr && bundles_.join(link.id, whole->id, datagram);
      if (link.up) link.joined = whole;
      return link.up;
    }
    const LinkId id = link.id;
    heard_keys_.note(endpoint_.now(), link.dialler);
    replace_forerunner(link);
    link.up = true;
    bring_up(id, link.peer);
    return links_.contains(id);
  }

  // The link takes over its forerunner's budgets, so that a new handshake refills nothing.
  void replace_forerunner(Link& link) {
    const Link* const old = namesake_of(link);
    if (old == nullptr || link.peer.role == wire::Role::kOperator) return;
    link.full_packets = old->full_packets;
    link.short_packets = old->short_packets;
    end(old->id);
  }

  // An address has several sessions while a restarted peer shakes hands beside its old one, and
  // when two relays dial each other. Only a packet's own session can open it.
  void on_data(const Address& from, std::string_view packet) {
    const Instant now = endpoint_.now();
    const RecordId record = record_id(packet);
    bool over_rate = false;
    if (const auto found = by_address_.find(from); found != by_address_.end()) {
      for (Link*& link : found->second) {
        if (holds(now, *link, record, packet)) return;
        const std::string_view datagram = open(now, *link, packet, over_rate);
        if (datagram.empty()) continue;
        std::swap(link, found->second.front());
        const LinkId id = found->second.front()->id;
        deliver(now, *found->second.front(), datagram);
        if (!holding_.empty()) release(id);
        return;
      }
    }
    if (const auto known = by_stream_.find(record.stream);
        known != by_stream_.end() && known->second->address != from) {
      Link& link = *known->second;
      // As in RFC 9146, only a packet that is authentic and the newest moves a link.
      const bool newest = record.sequence > link.newest.sequence;
      if (const std::string_view datagram = open(now, link, packet, over_rate); !datagram.empty()) {
        if (newest) move(link, from);
        return deliver(now, link, datagram);
      }
    }
    count_refusal(over_rate);
  }

  bool holds(Instant now, Link& link, const RecordId& record, std::string_view packet) {
    if (record.stream != link.newest.stream || !link.order.holds(now, record.sequence, packet))
      return false;
    release(link.id);
    return true;
  }

  // Delivering a packet may close its link.
  void release(LinkId id) {
    const Instant now = endpoint_.now();
    for (Link* link = find(id); link != nullptr; link = find(id)) {
      const std::optional<wire::Resequencer::Held> held = link->order.release(now);
      if (!held) {
        if (link->order.next_timer() != kNever) holding_.insert(id);
        return wake_by(link->order.next_timer());
      }
      bool over_rate = false;
      const std::string_view datagram = open(now, *link, held->packet, over_rate);
      datagram.empty() ? count_refusal(over_rate) : deliver(now, *link, datagram);
    }
  }

  void count_refusal(bool over_rate) {
    ++(over_rate ? endpoint_.stats.over_rate_packets : endpoint_.stats.refused_packets);
  }

  // Empty if the packet is not this link's, or the link has spent its budget.
  std::string_view open(Instant now, Link& link, std::string_view packet, bool& over_rate) {
    const bool full = packet.size() == kMaxPacketBytes;
    const bool robot = link.peer.role == wire::Role::kRobot;
    const Rate& rate = full ? kFullPackets : robot ? kShortPacketsOfRobot : kShortPacketsOfServer;
    Link& payer = link.joined != nullptr ? *link.joined : link;
    TokenBucket& budget = full ? payer.full_packets : payer.short_packets;
    if (budget.empty(now, rate)) {
      over_rate = true;
      return {};
    }
    const std::string_view datagram = link.dtls->open(packet, opened_);
    if (datagram.empty()) return {};
    // Charged only now, so that a forger cannot spend it.
    if (link.peer.role != wire::Role::kRelay) budget.take(now, rate);
    const RecordId record = record_id(packet);
    if (link.newest.sequence == 0) {
      link.newest = record;
      if (!link.up) by_stream_.emplace(record.stream, &link);
    }
    link.newest.sequence = std::max(link.newest.sequence, record.sequence);
    link.order.on_opened(now, record.sequence);
    return datagram;
  }

  void move(Link& link, const Address& to) {
    unlist(by_address_, link.address, link);
    link.address = to;
    by_address_[to].push_back(&link);
  }

  void deliver(Instant now, Link& link, std::string_view datagram) {
    const LinkId id = link.id;
    // An archive only asks for the list. The node never hears of its link, which soon expires.
    if (is_archive(link.peer)) {
      if (ListTransfer::is_its(datagram)) take_list_piece(link, datagram);
      return;
    }
    if (!link.up) {
      if (!take_into_use(link, datagram)) return;
      now = endpoint_.now();
    }
    last_heard_ = &link;
    if (link.lists && ListTransfer::is_its(datagram)) return take_list_piece(link, datagram);
    if (const auto whole = bundles_.on_datagram(now, id, datagram))
      node_->on_datagram(now, *whole, datagram);
  }

  Endpoint endpoint_;
  Timer timer_;
  Timer expiry_;
  Timer wake_{endpoint_.loop, [this] { on_wake(); }};
  Instant wakes_at_ = kNever;
  std::set<LinkId> holding_;  // Sessions whose packets may wait for earlier ones.
  wire::Bundles bundles_{*this};
  Dialler dialler_{endpoint_};
  KeyRenewal renewal_{endpoint_, dialler_,
                      [this](const std::vector<LinkId>& due) { end_all(due); }};
  ListExchange lists_{endpoint_};
  HeardKeys heard_keys_{endpoint_.now()};
  std::unique_ptr<Acceptor> acceptor_;
  std::function<void(const NodeKey&)> on_spare_taken_;
  wire::Node* node_ = nullptr;
  std::underlying_type_t<LinkId> last_id_ = 0;
  std::pmr::unsynchronized_pool_resource side_by_side_;  // So that look-ups touch few pages.
  std::pmr::unordered_map<LinkId, Link> links_{&side_by_side_};
  // Last used first.
  std::pmr::unordered_map<Address, boost::container::small_vector<Link*, 2>> by_address_{
      &side_by_side_};
  std::map<std::uint64_t, Link*> by_stream_;         // Accepted links that are up.
  std::map<NodeName, std::vector<Link*>> accepted_;  // Oldest first.
  std::deque<std::pair<Instant, LinkId>> newest_;    // Accepted sessions, and when each must be up.
  Link* last_heard_ = nullptr;
  QueuedPackets queued_;
  std::array<char, kMaxPacketBytes> opened_{};
  std::string sealed_;
};

SecureNetwork::SecureNetwork(Loop& loop, Socket& socket, Credentials credentials, Warn warn)
    : links_(std::make_unique<Links>(loop, socket, std::move(credentials), std::move(warn))) {}
SecureNetwork::~SecureNetwork() = default;

void SecureNetwork::drive(wire::Node& node) { links_->drive(node); }
void SecureNetwork::reschedule() { links_->reschedule(); }
void SecureNetwork::set_credentials(Credentials credentials, Duration within) {
  links_->set_credentials(std::move(credentials), within);
}
std::uint32_t SecureNetwork::proven_generation() const {
  return links_->renewal().proven_generation();
}
void SecureNetwork::on_proven(OnProven listener) {
  links_->renewal().on_proven(std::move(listener));
}
void SecureNetwork::on_spare_taken(std::function<void(const NodeKey&)> listener) {
  links_->on_spare_taken(std::move(listener));
}
bool SecureNetwork::has_told(LinkId link) const { return links_->has_told(link); }
void SecureNetwork::keep_withdrawals_beside(std::filesystem::path key_file, Warn warn) {
  links_->lists().keep_beside(std::move(key_file), std::move(warn));
}
Result<> SecureNetwork::check_not_withdrawn(const Claim& claim) const {
  return links_->withdrawn().check(claim);
}
KeysReport SecureNetwork::heard_keys() const { return links_->heard_keys(); }
NetworkStats SecureNetwork::stats() const { return links_->stats(); }
bool SecureNetwork::is_name(const std::string& host) const { return !parse_address(host); }
std::vector<std::string> SecureNetwork::look_up(const std::string& host, Duration max_age) {
  return links_->look_up(host, max_age);
}
LinkId SecureNetwork::dial(const std::string& address) { return dial_at({}, address); }
LinkId SecureNetwork::dial_at(const std::string& site, const std::string& address) {
  return links_->bundles().dial(site, address);
}
bool SecureNetwork::is_answering(LinkId link) const { return links_->is_answering(link); }
void SecureNetwork::count_incomplete() { links_->count_incomplete(); }
void SecureNetwork::close(LinkId link) { links_->bundles().close(link); }
void SecureNetwork::send(LinkId link, std::string_view bytes) {
  links_->bundles().send(link, bytes);
}
wire::InterfaceUse SecureNetwork::interface_use(LinkId link) const {
  return links_->bundles().interface_use(link);
}
bool SecureNetwork::is_doubted(LinkId link) const { return links_->is_doubted(link); }
bool SecureNetwork::is_cleared(LinkId link) const { return links_->is_cleared(link); }
bool SecureNetwork::has_servers_list() const { return links_->lists().is_informed(); }
std::string SecureNetwork::key_at(LinkId link) const { return links_->key_at(link); }
bool SecureNetwork::admits(const std::string& key) const { return links_->admits(key); }
bool SecureNetwork::has_forgotten_withdrawal(const std::string& key) const {
  return links_->has_forgotten_withdrawal(key);
}

}  // namespace leash::io
