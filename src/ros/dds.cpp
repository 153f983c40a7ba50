#include "ros/dds.h"

#include <cstdlib>
#include <memory>
#include <mutex>
#include <stdexcept>

#include "host/console.h"
#include "io/warnings.h"
#include "ros/introducer.h"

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

dds_entity_t checked(dds_entity_t handle, const std::string& what) {
  if (handle >= 0) return handle;
  throw std::runtime_error(fmt::format("DDS cannot open {}: {}", what, dds_strretcode(handle)));
}

// The participant owns it.
dds_entity_t open_topic(dds_entity_t participant, const std::string& name, MessageType type) {
  return checked(
      dds_create_topic(participant, type.descriptor, ("rt" + name).c_str(), nullptr, nullptr),
      name);
}

Qos make_qos(MessageType type, QosLevel delivery, int depth) {
  Qos qos(dds_create_qos(), dds_delete_qos);
  const std::string hash = fmt::format("typehash=RIHS01_{};", type.sha256);
  dds_qset_userdata(qos.get(), hash.data(), hash.size());
  dds_qset_history(qos.get(), DDS_HISTORY_KEEP_LAST, depth);
  const bool reliable = delivery != QosLevel::kBestEffort;
  dds_qset_reliability(qos.get(), reliable ? DDS_RELIABILITY_RELIABLE : DDS_RELIABILITY_BEST_EFFORT,
                       0);
  if (delivery == QosLevel::kLatched)
    dds_qset_durability(qos.get(), DDS_DURABILITY_TRANSIENT_LOCAL);
  return qos;
}

bool has_short_lease(dds_entity_t reader, dds_instance_handle_t publisher) {
  const std::unique_ptr<dds_builtintopic_endpoint_t, decltype(&dds_builtintopic_free_endpoint)>
      offer(dds_get_matched_publication_data(reader, publisher), dds_builtintopic_free_endpoint);
  dds_duration_t lease = 0;
  return offer && dds_qget_liveliness(offer->qos, nullptr, &lease) &&
         lease <= DDS_USECS(kShortLease.count());
}

}  // namespace

Participant::Participant(const Settings& settings, std::optional<std::uint16_t> introducer) {
  dds_set_log_sink(pass_on, nullptr);
  const std::string config = domain_config(settings.discovery, introducer);
  domain_ = checked(dds_create_domain(settings.domain, config.c_str()),
                    fmt::format("domain {}", settings.domain));
  handle_ = dds_create_participant(settings.domain, nullptr, nullptr);
  if (handle_ < 0) dds_delete(domain_);
  checked(handle_, "a participant");
}

TopicWriter Participant::open_writer(const std::string& topic, MessageType type,
                                     WriterQos offer) const {
  const Qos qos = make_qos(type, offer.delivery, offer.depth);
  if (offer.lifespan) dds_qset_lifespan(qos.get(), DDS_USECS(offer.lifespan->count()));
  // This is where Cyclone looks for how much a latched writer keeps.
  dds_qset_durability_service(qos.get(), 0, DDS_HISTORY_KEEP_LAST, offer.depth,
                              DDS_LENGTH_UNLIMITED, DDS_LENGTH_UNLIMITED, DDS_LENGTH_UNLIMITED);
  dds_qset_writer_data_lifecycle(qos.get(), false);
  return {checked(dds_create_writer(handle_, open_topic(handle_, topic, type), qos.get(), nullptr),
                  topic)};
}

void Participant::open_reader(const std::string& topic, MessageType type, Callbacks& callbacks) {
  const Listener listener(dds_create_listener(&callbacks), dds_delete_listener);
  dds_lset_data_available(listener.get(), on_data);
  if (callbacks.on_presence) dds_lset_liveliness_changed(listener.get(), on_liveliness);
  const Qos qos = make_qos(type, callbacks.delivery, kReaderDepth);
  checked(dds_create_reader(handle_, open_topic(handle_, topic, type), qos.get(), listener.get()),
          topic);
}

void Participant::on_data(dds_entity_t reader, void* callbacks) {
  const auto& own = *static_cast<Callbacks*>(callbacks);
  dds_sample_info_t info;
  for (void* loan = nullptr; dds_take(reader, &loan, &info, 1, 1) > 0; loan = nullptr) {
    const Origin origin{PublisherId{info.publication_handle}, own.delivery, info.source_timestamp};
    if (info.valid_data) own.on_message(loan, origin);
    dds_return_loan(reader, &loan, 1);
  }
}

// Cyclone calls once for each change of one publisher.
void Participant::on_liveliness(dds_entity_t reader, dds_liveliness_changed_status_t status,
                                void* callbacks) {
  Presence presence = status.not_alive_count_change > 0 ? Presence::kUnresponsive : Presence::kLeft;
  if (status.alive_count_change > 0) {
    presence = has_short_lease(reader, status.last_publication_handle)
                   ? Presence::kAliveOnShortLease
                   : Presence::kAlive;
  }
  static_cast<Callbacks*>(callbacks)->on_presence(PublisherId{status.last_publication_handle},
                                                  presence);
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
