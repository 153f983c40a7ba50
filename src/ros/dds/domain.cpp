#include "ros/dds/domain.h"

#include <fmt/format.h>

#include <cstdlib>
#include <fstream>
#include <mutex>
#include <regex>
#include <sstream>
#include <stdexcept>

#include "host/console.h"
#include "io/warnings.h"
#include "ros/dds/introducer.h"

namespace leash::ros {
namespace {

constexpr const char* kLargeSockets =
    R"(<Internal><SocketReceiveBufferSize max="8 MiB"/></Internal>,)";

// Empty if that part of CYCLONEDDS_URI names no file.
std::string file_of(const std::string& part) {
  std::ostringstream file;
  file << std::ifstream(part.substr(part.starts_with("file://") ? 7 : 0)).rdbuf();
  return file.str();
}

// Cyclone adds the user's interfaces to the bridge's, and refuses one that is chosen twice.
struct Chosen {
  bool any = false;
  bool loopback = false;
};

Chosen interfaces_in(const std::string& uri) {
  std::string text = uri;
  std::istringstream parts(uri);
  for (std::string part; std::getline(parts, part, ',');) text += file_of(part);
  for (std::size_t at = text.find("<!--"); at != std::string::npos; at = text.find("<!--", at)) {
    text.erase(at, text.find("-->", at) - at);
  }
  const auto has = [&](const std::string& how) {
    return std::regex_search(text, std::regex("<NetworkInterface" + how, std::regex::icase));
  };
  return {has(""), has(R"([^<]*["'>](lo|127\.0\.0\.1)["'<])") ||
                       (has(R"([^<]*autodetermine=["']true)") && network_addresses().empty())};
}

std::string own_config(Discovery discovery, std::optional<std::uint16_t> introducer, Chosen users) {
  // Nodes without multicast look for each other on the well-known ports, so it takes one. A node
  // that misses the bridge's first call is found at the next.
  std::string config =
      "<Discovery><ParticipantIndex>auto</ParticipantIndex>"
      "<MaxAutoParticipantIndex>119</MaxAutoParticipantIndex>"
      "<SPDPInterval>3 s</SPDPInterval></Discovery>,"
      "<Internal><WriterLingerDuration>50 ms</WriterLingerDuration></Internal>,";
  if (introducer && !users.loopback) {
    config += R"(<General><Interfaces><NetworkInterface address="127.0.0.1" priority="20"/>)"
              R"(</Interfaces></General>,)";
  }
  if (introducer) {
    config += fmt::format(
        R"(<General><AllowMulticast>false</AllowMulticast></General>,)"
        R"(<Discovery><Peers><Peer address="127.0.0.1"/><Peer address="127.0.0.1:{}"/></Peers>)"
        R"(</Discovery>,)",
        *introducer);
  } else {
    // A writer would reach the two instances by multicast, which radios send slowly and only once.
    config += "<General><AllowMulticast>spdp</AllowMulticast></General>,";
  }
  // Many nodes on this computer give only its network address, and answer no one who lacks one.
  // With no network, Cyclone would pick loopback a second time, and refuse to start.
  if (discovery == Discovery::kLocalhost && !users.any && !network_addresses().empty()) {
    config +=
        R"(<General><Interfaces><NetworkInterface autodetermine="true"/></Interfaces></General>,)";
  }
  return config;
}

// Cyclone would write to standard error itself, for each packet that it cannot send, and wait
// there.
void pass_on(void* /*unused*/, const dds_log_data_t* line) {
  static std::mutex mutex;
  // DDS's threads may outlive static objects.
  static auto& warnings = *new io::Warnings(host::warn);
  std::string_view text(line->message, line->size);
  if (text.ends_with('\n')) text.remove_suffix(1);
  const std::lock_guard lock(mutex);
  warnings.say(io::system_clock().now(), fmt::format("DDS: {}", text));
}

}  // namespace

dds_entity_t checked(dds_entity_t handle, const std::string& what) {
  if (handle >= 0) return handle;
  throw std::runtime_error(fmt::format("DDS cannot open {}: {}", what, dds_strretcode(handle)));
}

// It is a list of files and texts. Their parts that name the domain must hold for each instance.
std::string config_for_instance(const std::string& uri, std::uint32_t domain, dds_domainid_t id) {
  const std::regex names(fmt::format(R"((<Domain\s+id\s*=\s*["']|<Id>\s*){}\b)", domain),
                         std::regex::icase);
  std::string config;
  std::istringstream parts(uri);
  for (std::string part; std::getline(parts, part, ',');) {
    const std::string file = file_of(part);
    const bool named = std::regex_search(file, names);
    config += std::regex_replace(named ? file : part, names, fmt::format("$01{}", id)) + ",";
  }
  return config + fmt::format(
                      "<Discovery><ExternalDomainId>{}</ExternalDomainId>"
                      "<ParticipantIndex>auto</ParticipantIndex></Discovery>",
                      domain);
}

Domain::Domain(const Reach& reach, std::uint32_t instance, std::optional<std::uint16_t> introducer,
               Sockets& sockets) {
  dds_set_log_sink(pass_on, nullptr);
  const dds_domainid_t id = reach.domain + 1000 * instance;
  const char* variable = std::getenv("CYCLONEDDS_URI");
  const std::string uri = variable != nullptr ? variable : "";
  // As in ROS, the user's comes last.
  const std::string config = own_config(reach.discovery, introducer, interfaces_in(uri)) +
                             (reach.takes_raw_images ? kLargeSockets : "") +
                             (instance == 0 ? uri : config_for_instance(uri, reach.domain, id));
  // With some settings, a participant has sockets of its own.
  const bool adopted = sockets.adopt([&] {
    handle_ = dds_create_domain(id, config.c_str());
    if (handle_ >= 0) participant_ = dds_create_participant(id, nullptr, nullptr);
  });
  checked(handle_, fmt::format("domain {}", reach.domain));
  if (!adopted) participant_ = DDS_RETCODE_UNSUPPORTED;
  if (participant_ < 0) dds_delete(handle_);
  checked(participant_, "a participant");
}

Domain::~Domain() { dds_delete(handle_); }

}  // namespace leash::ros
