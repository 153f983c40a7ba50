#include "ros/dds.h"

#include <cstdlib>
#include <memory>
#include <stdexcept>
#include <utility>

#include "ros/type_hashes.h"

namespace leash::ros {
namespace {

using Qos = std::unique_ptr<dds_qos_t, decltype(&dds_delete_qos)>;
using Listener = std::unique_ptr<dds_listener_t, decltype(&dds_delete_listener)>;

// Deep enough that a press and its release are both seen.
constexpr int kReaderDepth = 8;

// As in ROS, CYCLONEDDS_URI comes last.
std::string domain_config(Discovery discovery, const std::optional<Introducer>& introducer) {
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
        introducer->port());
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

std::optional<Introducer> introducer_for(io::Loop& loop, const Settings& settings) {
  if (settings.discovery == Discovery::kSubnet) return std::nullopt;
  return std::make_optional<Introducer>(loop, settings);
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
                           const dds_topic_descriptor_t& type, Duration lifespan) {
  const Qos qos = make_qos(type, Delivery::kReliable, 1);
  dds_qset_lifespan(qos.get(), DDS_USECS(lifespan.count()));
  dds_qset_writer_data_lifecycle(qos.get(), false);
  return dds_create_writer(participant.get(), open_topic(participant, topic, type), qos.get(),
                           nullptr);
}

}  // namespace

Entity::Entity(dds_entity_t handle, const std::string& what) : handle_(checked(handle, what)) {}

Participant::Participant(io::Loop& loop, const Settings& settings)
    : introducer_(introducer_for(loop, settings)),
      domain_(dds_create_domain(settings.domain,
                                domain_config(settings.discovery, introducer_).c_str()),
              fmt::format("domain {}", settings.domain)),
      participant_(dds_create_participant(settings.domain, nullptr, nullptr), "a participant") {}

Reader::Reader(const Participant& participant, const std::string& topic,
               const dds_topic_descriptor_t& type, Delivery delivery,
               std::function<void(const void*)> on_message)
    : on_message_(std::move(on_message)),
      reader_(create(participant, topic, type, delivery), topic) {}

dds_entity_t Reader::create(const Participant& participant, const std::string& topic,
                            const dds_topic_descriptor_t& type, Delivery delivery) {
  const Listener listener(dds_create_listener(this), dds_delete_listener);
  dds_lset_data_available(listener.get(), on_data);
  return dds_create_reader(participant.get(), open_topic(participant, topic, type),
                           make_qos(type, delivery, kReaderDepth).get(), listener.get());
}

void Reader::on_data(dds_entity_t reader, void* self) {
  dds_sample_info_t info;
  for (void* loan = nullptr; dds_take(reader, &loan, &info, 1, 1) > 0; loan = nullptr) {
    if (info.valid_data) static_cast<Reader*>(self)->on_message_(loan);
    dds_return_loan(reader, &loan, 1);
  }
}

Writer::Writer(const Participant& participant, const std::string& topic,
               const dds_topic_descriptor_t& type, Duration lifespan)
    : writer_(create_writer(participant, topic, type, lifespan), topic) {}

bool Writer::write(const void* message) const {
  return dds_write(writer_.get(), message) == DDS_RETCODE_OK;
}

bool Writer::has_subscriber() const {
  dds_publication_matched_status_t status{};
  dds_get_publication_matched_status(writer_.get(), &status);
  return status.current_count > 0;
}

bool Writer::has_met_other_qos() const {
  dds_offered_incompatible_qos_status_t status{};
  dds_get_offered_incompatible_qos_status(writer_.get(), &status);
  return status.total_count > 0;
}

}  // namespace leash::ros
