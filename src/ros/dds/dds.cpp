#include "ros/dds/dds.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "ros/dds/domain.h"
#include "ros/dds/introducer.h"
#include "ros/dds/packet.h"
#include "ros/dds/qos.h"

namespace leash::ros {
namespace {

using Listener = std::unique_ptr<dds_listener_t, decltype(&dds_delete_listener)>;
using Offer =
    std::unique_ptr<dds_builtintopic_endpoint_t, decltype(&dds_builtintopic_free_endpoint)>;

// Deep enough that a press and its release are both seen, and every task of a route.
constexpr int kReaderDepth = 1024;

// The participant owns it.
dds_entity_t open_topic(dds_entity_t participant, const std::string& name, MessageType type) {
  return checked(
      dds_create_topic(participant, type.descriptor, ("rt" + name).c_str(), nullptr, nullptr),
      name);
}

Offer offer_of(dds_entity_t reader, dds_instance_handle_t publisher) {
  return {dds_get_matched_publication_data(reader, publisher), dds_builtintopic_free_endpoint};
}

}  // namespace

Participant::Participant(const io::Clock& clock, const Reach& reach, Options options)
    : clock_(clock),
      options_(std::move(options)),
      on_subnet_(reach.discovery == Discovery::kSubnet),
      own_addresses_(network_addresses()),
      // Its ports are open on every address, and it would drive any base that calls there.
      sockets_(clock, !on_subnet_, std::bind_front(&Participant::on_received, this)),
      domain_(std::make_unique<Domain>(reach, options_.instance, options_.introducer, sockets_)),
      handle_(domain_->participant()) {
  nodes_ = watch(DDS_BUILTIN_TOPIC_DCPSPARTICIPANT, on_node);
  watch(DDS_BUILTIN_TOPIC_DCPSPUBLICATION, on_publisher);
}

dds_entity_t Participant::watch(dds_entity_t list, dds_on_data_available_fn on_change) {
  const Listener listener(dds_create_listener(this), dds_delete_listener);
  dds_lset_data_available(listener.get(), on_change);
  const dds_entity_t reader = dds_create_reader(handle_, list, nullptr, listener.get());
  if (reader < 0) domain_.reset();
  checked(reader, "the lists of nodes and publishers");
  return reader;
}

Participant::~Participant() { domain_.reset(); }

TopicWriter Participant::open_writer(const std::string& topic, MessageType type, WriterQos offer) {
  const Qos qos = make_qos(type, offer.delivery, offer.depth);
  if (offer.lifespan) dds_qset_lifespan(qos.get(), DDS_USECS(offer.lifespan->count()));
  // This is where Cyclone looks for how much a latched writer keeps.
  dds_qset_durability_service(qos.get(), 0, DDS_HISTORY_KEEP_LAST, offer.latched,
                              DDS_LENGTH_UNLIMITED, DDS_LENGTH_UNLIMITED, DDS_LENGTH_UNLIMITED);
  dds_qset_writer_data_lifecycle(qos.get(), false);
  return {writers_.emplace_back(checked(
      dds_create_writer(handle_, open_topic(handle_, topic, type), qos.get(), nullptr), topic))};
}

void Participant::open(Reader& reader) {
  const Listener listener(dds_create_listener(&reader), dds_delete_listener);
  dds_lset_data_available(listener.get(), on_data);
  dds_lset_liveliness_changed(listener.get(), on_liveliness);
  const Qos qos = make_qos(reader.type, reader.delivery, kReaderDepth);
  const dds_entity_t topic = open_topic(handle_, reader.topic, reader.type);
  reader.handle =
      checked(dds_create_reader(handle_, topic, qos.get(), listener.get()), reader.topic);
}

// A reader that cannot be opened brings no count, and so the robot goes on standing.
void Participant::ask_for_counts(const std::set<std::string>& topics) {
  for (const dds_entity_t asker : std::exchange(askers_, {})) dds_delete(asker);
  for (const Reader& reader : readers_) {
    if (!topics.contains(reader.topic)) continue;
    const Qos qos = make_qos(reader.type, QosLevel::kReliable, 1);
    askers_.push_back(dds_create_reader(handle_, dds_get_topic(reader.handle), qos.get(), nullptr));
  }
}

void Participant::only_read(const std::set<std::string>& topics) {
  retiring_ = true;
  dds_delete(nodes_);
  for (const Reader& reader : readers_) {
    if (!topics.contains(reader.topic)) dds_delete(reader.handle);
  }
  for (const dds_entity_t writer : std::exchange(writers_, {})) dds_delete(writer);
}

// Announcing a participant wakes the timers, and deleting one the thread that checks leases. Every
// node on Cyclone wakes to answer it too, and so is not taken for dead.
void Participant::nudge() const {
  dds_domainid_t domain = 0;
  dds_get_domainid(handle_, &domain);
  dds_delete(dds_create_participant(domain, nullptr, nullptr));
}

// A publisher's GUID can be had only while it is there, and a last word may come after that.
Participant::Reader::Match& Participant::Reader::find(dds_entity_t own,
                                                      dds_instance_handle_t publisher) {
  if (const auto known = matches.find(publisher); known != matches.end()) return known->second;
  if (matches.size() > kReaderDepth) {
    std::erase_if(matches, [](const auto& entry) { return entry.second.left; });
  }
  const Offer offer = offer_of(own, publisher);
  if (!offer) return matches[publisher] = {{0, publisher}};
  const auto id = std::bit_cast<PublisherId>(offer->key);
  const std::lock_guard lock(owner.mutex_);
  const auto birth = owner.births_.find(id);
  return matches[publisher] = {id,
                               birth == owner.births_.end() ? LocalStamps::Birth{} : birth->second};
}

Origin Participant::trace(const Reader& reader, Reader::Match& match, std::int64_t written_ns) {
  const std::lock_guard lock(mutex_);
  Origin origin = arrivals_.trace(
      {.publisher = match.publisher, .delivery = reader.delivery, .written_ns = written_ns},
      match.last_number);
  match.last_number = origin.number;
  if (origin.other_computer) {
    origin.written_ns = 0;
    return origin;
  }
  // A publisher of restraints may latch them, and DDS lets it send that history to any reliable
  // reader.
  const bool live =
      reader.delivery == QosLevel::kBestEffort ||
      (reader.delivery == QosLevel::kReliable && !options_.restraints.contains(reader.topic));
  return stamps_.read({clock_.now(), clock_.wall()}, origin, match.birth, live);
}

void Participant::on_data(dds_entity_t handle, void* reader) {
  auto& own = *static_cast<Reader*>(reader);
  dds_sample_info_t info;
  for (void* loan = nullptr; dds_take(handle, &loan, &info, 1, 1) > 0; loan = nullptr) {
    if (info.valid_data) {
      Reader::Match& match = own.find(handle, info.publication_handle);
      const Origin origin = own.owner.trace(own, match, info.source_timestamp);
      own.on_message(loan, origin);
      own.owner.options_.on_known(origin.publisher, origin.number);
    }
    dds_return_loan(handle, &loan, 1);
  }
}

// Cyclone calls once for each change of one publisher.
void Participant::on_liveliness(dds_entity_t handle, dds_liveliness_changed_status_t status,
                                void* reader) {
  auto& own = *static_cast<Reader*>(reader);
  Reader::Match& match = own.find(handle, status.last_publication_handle);
  // A liveliness lease that lapses changes nothing.
  if (status.not_alive_count_change > 0) return;
  match.left = status.alive_count_change <= 0;
  if (own.on_presence && !own.owner.retiring_)
    own.on_presence(match.publisher, own.delivery, !match.left);
}

void Participant::on_node(dds_entity_t handle, void* participant) {
  auto& own = *static_cast<Participant*>(participant);
  dds_sample_info_t info;
  for (void* loan = nullptr; dds_take(handle, &loan, &info, 1, 1) > 0; loan = nullptr) {
    const dds_guid_t guid = static_cast<dds_builtintopic_participant_t*>(loan)->key;
    const auto id = std::bit_cast<PublisherId>(guid);
    const bool there = info.instance_state == DDS_IST_ALIVE;
    if (there) {
      own.options_.on_node();
      const std::lock_guard lock(own.mutex_);
      own.stamps_.on_node({own.clock_.now(), own.clock_.wall()}, id);
    }
    // Cyclone's nodes do list their topics again.
    if (!there && !is_on_cyclone(id)) {
      own.lost_nodes_.push_back(id);
    } else if (std::ranges::count(own.lost_nodes_, id) > 0) {
      own.options_.on_return();
    }
    dds_return_loan(handle, &loan, 1);
  }
}

void Participant::on_publisher(dds_entity_t handle, void* participant) {
  auto& own = *static_cast<Participant*>(participant);
  dds_sample_info_t info;
  for (void* loan = nullptr; dds_take(handle, &loan, &info, 1, 1) > 0; loan = nullptr) {
    const auto& endpoint = *static_cast<dds_builtintopic_endpoint_t*>(loan);
    const auto id = std::bit_cast<PublisherId>(endpoint.key);
    const std::string topic = info.valid_data ? endpoint.topic_name : "";
    dds_return_loan(handle, &loan, 1);
    std::unique_lock lock(own.mutex_);
    if (info.instance_state != DDS_IST_ALIVE) {
      own.births_.erase(id);
      own.bystanders_.erase(id);
      continue;
    }
    own.births_.emplace(id, LocalStamps::Birth{info.source_timestamp, own.clock_.now()});
    // Packets that were meant for the last user of a port come here too.
    if (!info.valid_data) continue;
    if (topic.starts_with("rt") && own.options_.restraints.contains(topic.substr(2))) continue;
    own.bystanders_.insert(id);
    lock.unlock();
    own.options_.on_known(id, UINT64_MAX);
  }
}

bool Participant::on_received(std::string_view packet, const sockaddr_in& from,
                              Instant came_after) {
  const in_addr_t address = from.sin_addr.s_addr;
  // The kernel drops a packet from the network that claims one of these addresses.
  const bool local = !on_subnet_ || ntohl(address) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET ||
                     std::ranges::count(own_addresses_, address) > 0;
  const std::vector<Part> parts = parts_of(packet);
  for (const Part& part : parts) {
    std::unique_lock lock(mutex_);
    if (!part.is_heartbeat) arrivals_.add(part, local ? std::nullopt : std::optional(address));
    const bool found = births_.contains(part.from);
    const bool counts = !bystanders_.contains(part.from);
    lock.unlock();
    if (part.restrains) options_.on_restraint(part.from, part.number, found);
    // Readers that are about to go cannot show that the next word will be heard.
    const bool is_last = (part.is_heartbeat || options_.best_effort) && !retiring_;
    if (counts) options_.on_count(part.from, part.number, is_last ? came_after : kLongAgo);
  }
  return !parts.empty();
}

void TopicWriter::say(const std::string& text) const {
  const String message{const_cast<char*>(text.c_str())};
  dds_write(handle, &message);
}

dds_publication_matched_status_t TopicWriter::subscribers() const {
  dds_publication_matched_status_t status{};
  dds_get_publication_matched_status(handle, &status);
  return status;
}

bool TopicWriter::has_met_other_qos() const {
  dds_offered_incompatible_qos_status_t status{};
  dds_get_offered_incompatible_qos_status(handle, &status);
  return status.total_count > 0;
}

}  // namespace leash::ros
