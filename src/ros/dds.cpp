#include "ros/dds.h"

#include <cstdlib>
#include <memory>
#include <mutex>
#include <stdexcept>
#include <utility>

#include "host/console.h"
#include "io/warnings.h"
#include "ros/introducer.h"
#include "ros/type_hashes.h"

namespace leash::ros {
namespace {

using Qos = std::unique_ptr<dds_qos_t, decltype(&dds_delete_qos)>;
using Listener = std::unique_ptr<dds_listener_t, decltype(&dds_delete_listener)>;

// Deep enough that a press and its release are both seen, and every task of a route.
constexpr int kReaderDepth = 1024;

// As in ROS, CYCLONEDDS_URI comes last.
std::string domain_config(Discovery discovery, std::optional<std::uint16_t> introducer) {
  // Nodes without multicast look for each other on the well-known ports, so it takes one.
  std::string config =
      "<Discovery><ParticipantIndex>auto</ParticipantIndex>"
      "<MaxAutoParticipantIndex>119</MaxAutoParticipantIndex></Discovery>,";
  if (introducer) {
    // A node that takes no part in multicast is found when it is next called.
    config += fmt::format(
        R"(<General><Interfaces><NetworkInterface address="127.0.0.1" priority="20"/></Interfaces>)"
        R"(<AllowMulticast>false</AllowMulticast></General>,)"
        R"(<Discovery><Peers><Peer address="127.0.0.1"/><Peer address="127.0.0.1:{}"/></Peers>)"
        R"(<SPDPInterval>3 s</SPDPInterval></Discovery>,)",
        *introducer);
  }
  // Many nodes on this computer give only its network address, and answer no one who lacks one.
  // With no network, Cyclone would pick loopback a second time, and refuse to start.
  if (discovery == Discovery::kLocalhost && !network_addresses().empty()) {
    config +=
        R"(<General><Interfaces><NetworkInterface autodetermine="true"/></Interfaces></General>,)";
  }
  const char* users = std::getenv("CYCLONEDDS_URI");
  return config + (users != nullptr ? users : "");
}

// Cyclone would write to standard error itself, for each packet that it cannot send, and wait
// there.
void pass_on(void* /*unused*/, const dds_log_data_t* line) {
  static std::mutex mutex;
  static io::Warnings warnings(host::warn);
  std::string_view text(line->message, line->size);
  if (text.ends_with('\n')) text.remove_suffix(1);
  const std::lock_guard lock(mutex);
  warnings.say(io::system_clock().now(), fmt::format("DDS: {}", text));
}

dds_entity_t create_domain(const Settings& settings, std::optional<std::uint16_t> introducer) {
  dds_set_log_sink(pass_on, nullptr);
  return dds_create_domain(settings.domain, domain_config(settings.discovery, introducer).c_str());
}

dds_entity_t checked(dds_entity_t handle, const std::string& what) {
  if (handle >= 0) return handle;
  throw std::runtime_error(fmt::format("DDS cannot open {}: {}", what, dds_strretcode(handle)));
}

// The participant owns it.
dds_entity_t open_topic(const Participant& participant, const std::string& name,
                        const dds_topic_descriptor_t& type) {
  return checked(
      dds_create_topic(participant.get(), &type, ("rt" + name).c_str(), nullptr, nullptr), name);
}

Qos make_qos(const dds_topic_descriptor_t& type, Delivery delivery, int depth) {
  Qos qos(dds_create_qos(), dds_delete_qos);
  const std::string hash = type_hash_of(type);
  dds_qset_userdata(qos.get(), hash.data(), hash.size());
  dds_qset_history(qos.get(), DDS_HISTORY_KEEP_LAST, depth);
  const bool reliable = delivery != Delivery::kBestEffort;
  dds_qset_reliability(qos.get(), reliable ? DDS_RELIABILITY_RELIABLE : DDS_RELIABILITY_BEST_EFFORT,
                       0);
  if (delivery == Delivery::kLatched)
    dds_qset_durability(qos.get(), DDS_DURABILITY_TRANSIENT_LOCAL);
  return qos;
}

dds_entity_t create_writer(const Participant& participant, const std::string& topic,
                           const dds_topic_descriptor_t& type, WriterQos offer) {
  const Qos qos = make_qos(type, offer.delivery, offer.depth);
  if (offer.lifespan) dds_qset_lifespan(qos.get(), DDS_USECS(offer.lifespan->count()));
  // This is where Cyclone looks for how much a latched writer keeps.
  dds_qset_durability_service(qos.get(), 0, DDS_HISTORY_KEEP_LAST, offer.depth,
                              DDS_LENGTH_UNLIMITED, DDS_LENGTH_UNLIMITED, DDS_LENGTH_UNLIMITED);
  dds_qset_writer_data_lifecycle(qos.get(), false);
  return dds_create_writer(participant.get(), open_topic(participant, topic, type), qos.get(),
                           nullptr);
}

bool has_short_lease(dds_entity_t reader, dds_instance_handle_t publisher) {
  const std::unique_ptr<dds_builtintopic_endpoint_t, decltype(&dds_builtintopic_free_endpoint)>
      offer(dds_get_matched_publication_data(reader, publisher), dds_builtintopic_free_endpoint);
  dds_duration_t lease = 0;
  return offer && dds_qget_liveliness(offer->qos, nullptr, &lease) &&
         lease <= DDS_USECS(kShortLease.count());
}

}  // namespace

Entity::Entity(dds_entity_t handle, const std::string& what) : handle_(checked(handle, what)) {}

Participant::Participant(const Settings& settings, std::optional<std::uint16_t> introducer)
    : domain_(create_domain(settings, introducer), fmt::format("domain {}", settings.domain)),
      participant_(dds_create_participant(settings.domain, nullptr, nullptr), "a participant") {}

Reader::Reader(const Participant& participant, const std::string& topic,
               const dds_topic_descriptor_t& type, Delivery delivery, OnMessage on_message,
               OnPresence on_presence)
    : delivery_(delivery),
      on_message_(std::move(on_message)),
      on_presence_(std::move(on_presence)),
      reader_(create(participant, topic, type), topic) {}

dds_entity_t Reader::create(const Participant& participant, const std::string& topic,
                            const dds_topic_descriptor_t& type) {
  const Listener listener(dds_create_listener(this), dds_delete_listener);
  dds_lset_data_available(listener.get(), on_data);
  if (on_presence_) dds_lset_liveliness_changed(listener.get(), on_liveliness);
  return dds_create_reader(participant.get(), open_topic(participant, topic, type),
                           make_qos(type, delivery_, kReaderDepth).get(), listener.get());
}

void Reader::on_data(dds_entity_t reader, void* self) {
  const auto& own = *static_cast<Reader*>(self);
  dds_sample_info_t info;
  for (void* loan = nullptr; dds_take(reader, &loan, &info, 1, 1) > 0; loan = nullptr) {
    if (info.valid_data) {
      own.on_message_(loan,
                      {PublisherId{info.publication_handle}, own.delivery_, info.source_timestamp});
    }
    dds_return_loan(reader, &loan, 1);
  }
}

// Cyclone calls once for each change of one publisher.
void Reader::on_liveliness(dds_entity_t reader, dds_liveliness_changed_status_t status,
                           void* self) {
  Presence presence = status.not_alive_count_change > 0 ? Presence::kUnresponsive : Presence::kLeft;
  if (status.alive_count_change > 0) {
    presence = has_short_lease(reader, status.last_publication_handle)
                   ? Presence::kAliveOnShortLease
                   : Presence::kAlive;
  }
  static_cast<Reader*>(self)->on_presence_(PublisherId{status.last_publication_handle}, presence);
}

Writer::Writer(const Participant& participant, const std::string& topic,
               const dds_topic_descriptor_t& type, WriterQos qos)
    : writer_(create_writer(participant, topic, type, qos), topic) {}

bool Writer::write(const void* message) const {
  return dds_write(writer_.get(), message) == DDS_RETCODE_OK;
}

void Writer::say(const std::string& text) const {
  const String message{const_cast<char*>(text.c_str())};
  dds_write(writer_.get(), &message);
}

bool Writer::has_subscriber() const { return matches().current_count > 0; }

std::uint32_t Writer::subscribers_met() const { return matches().total_count; }

dds_publication_matched_status_t Writer::matches() const {
  dds_publication_matched_status_t status{};
  dds_get_publication_matched_status(writer_.get(), &status);
  return status;
}

bool Writer::has_met_other_qos() const {
  dds_offered_incompatible_qos_status_t status{};
  dds_get_offered_incompatible_qos_status(writer_.get(), &status);
  return status.total_count > 0;
}

}  // namespace leash::ros
