#include "ros/dds/parameter.h"

#include <algorithm>
#include <array>
#include <bit>
#include <span>
#include <utility>

#include "ros/dds/domain.h"
#include "ros/dds/qos.h"

namespace leash::ros {
namespace {

using HeadedRequest = rcl_interfaces_srv_dds__HeadedRequest;
using HeadedResponse = rcl_interfaces_srv_dds__HeadedResponse;
using Response = rcl_interfaces_srv_dds__GetParameters_Response_;

constexpr MessageType kRequest{&rcl_interfaces_srv_dds__GetParameters_Request__desc,
                               "135a9e1c3d7cebef792f6687d7ddf99949b21a0bd9a320d863a9110a3f5cf4d6"};
constexpr MessageType kResponse{&rcl_interfaces_srv_dds__GetParameters_Response__desc,
                                "9fa773b46e39cc5d02db6224d8fd520bb9caeeffc2b27c96c1e59431baba9f2a"};

constexpr Duration kAskPeriod = 1s;
// Every client hears every reply, and Cyclone hides whose request a reply of Fast DDS's answers. So
// a request names the parameter this many times, and its reply is told by that.
constexpr std::uint32_t kCopies = 13;

std::optional<double> answer_in(const Response& response) {
  constexpr int kDouble = 3;
  const std::span values(response.values._buffer, response.values._length);
  const auto is_copy = [&](const auto& value) {
    return value.type == kDouble && value.double_value == values[0].double_value;
  };
  if (values.size() != kCopies || !std::ranges::all_of(values, is_copy)) return std::nullopt;
  return values[0].double_value;
}

}  // namespace

RemoteParameter::RemoteParameter(dds_entity_t participant, const std::string& node,
                                 std::string name)
    : participant_(participant),
      request_topic_("rq" + node + "/get_parametersRequest"),
      reply_topic_("rr" + node + "/get_parametersReply"),
      name_(std::move(name)),
      publishers_(checked(
          dds_create_reader(participant, DDS_BUILTIN_TOPIC_DCPSPUBLICATION, nullptr, nullptr),
          "the list of publishers")) {}

std::optional<double> RemoteParameter::poll(Instant now) {
  look_for_node();
  if (requests_ <= 0 || replies_ <= 0) return std::nullopt;
  if (now >= ask_at_) {
    ask_at_ = now + kAskPeriod;
    ask();
  }
  return take_answer();
}

void RemoteParameter::look_for_node() {
  dds_sample_info_t info;
  for (void* loan = nullptr; dds_take(publishers_, &loan, &info, 1, 1) > 0; loan = nullptr) {
    const auto& endpoint = *static_cast<dds_builtintopic_endpoint_t*>(loan);
    if (info.valid_data && info.instance_state == DDS_IST_ALIVE &&
        endpoint.topic_name == reply_topic_) {
      open(std::bit_cast<PublisherId>(endpoint.key));
    }
    dds_return_loan(publishers_, &loan, 1);
  }
}

// A node that starts again may be on the other middleware.
void RemoteParameter::open(PublisherId server) {
  if (std::exchange(maker_, maker_of(server)) == maker_of(server)) return;
  dds_delete(std::exchange(requests_, 0));
  dds_delete(std::exchange(replies_, 0));
  for (const dds_entity_t topic : std::exchange(topics_, {})) dds_delete(topic);
  headed_ = is_on_cyclone(server);
  if (!headed_ && !is_on_fast_dds(server)) return;
  const auto topic = [&](const std::string& name, MessageType type,
                         const dds_topic_descriptor_t& headed) {
    const dds_topic_descriptor_t& layout = headed_ ? headed : *type.descriptor;
    const dds_topic_descriptor_t named{.m_size = layout.m_size,
                                       .m_align = layout.m_align,
                                       .m_flagset = layout.m_flagset,
                                       .m_typename = type.descriptor->m_typename,
                                       .m_nops = layout.m_nops,
                                       .m_ops = layout.m_ops,
                                       .m_meta = layout.m_meta};
    return topics_.emplace_back(
        dds_create_topic(participant_, &named, name.c_str(), nullptr, nullptr));
  };
  replies_ = dds_create_reader(
      participant_, topic(reply_topic_, kResponse, rcl_interfaces_srv_dds__HeadedResponse_desc),
      make_qos(kResponse, QosLevel::kBestEffort, 64).get(), nullptr);
  requests_ = dds_create_writer(
      participant_, topic(request_topic_, kRequest, rcl_interfaces_srv_dds__HeadedRequest_desc),
      make_qos(kRequest, QosLevel::kReliable, 1).get(), nullptr);
}

// No client has the id zero. To a node that expects no header, that is a request for nothing.
void RemoteParameter::ask() {
  std::array<char*, kCopies> names{};
  names.fill(name_.data());
  const HeadedRequest request{.body = {{kCopies, kCopies, names.data(), false}}};
  dds_write(requests_, headed_ ? static_cast<const void*>(&request) : &request.body);
}

std::optional<double> RemoteParameter::take_answer() const {
  std::optional<double> newest;
  dds_sample_info_t info;
  for (void* loan = nullptr; dds_take(replies_, &loan, &info, 1, 1) > 0; loan = nullptr) {
    const Response& response =
        headed_ ? static_cast<HeadedResponse*>(loan)->body : *static_cast<Response*>(loan);
    if (const auto answer = info.valid_data ? answer_in(response) : std::nullopt) newest = answer;
    dds_return_loan(replies_, &loan, 1);
  }
  return newest;
}

}  // namespace leash::ros
