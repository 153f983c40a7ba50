#include "ros/peer/peer.h"

#include <fastcdr/Cdr.h>
#include <fastdds/rtps/transport/UDPv4TransportDescriptor.h>
#include <fastrtps/types/TypeObjectFactory.h>
#include <fastrtps/utils/IPLocator.h>

#include <array>
#include <cmath>
#include <fastdds/dds/domain/DomainParticipant.hpp>
#include <fastdds/dds/domain/DomainParticipantFactory.hpp>
#include <fastdds/dds/publisher/DataWriter.hpp>
#include <fastdds/dds/publisher/Publisher.hpp>
#include <fastdds/dds/subscriber/DataReader.hpp>
#include <fastdds/dds/subscriber/DataReaderListener.hpp>
#include <fastdds/dds/subscriber/SampleInfo.hpp>
#include <fastdds/dds/subscriber/Subscriber.hpp>
#include <list>
#include <map>
#include <mutex>

namespace leash::test {
namespace {

namespace dds = eprosima::fastdds::dds;
namespace rtps = eprosima::fastrtps::rtps;
using eprosima::fastcdr::Cdr;
using eprosima::fastcdr::FastBuffer;

// A sample is a std::string that already holds its CDR.
class EncodedType final : public dds::TopicDataType {
 public:
  explicit EncodedType(const std::string& name) {
    setName(name.c_str());
    m_typeSize = 1024;
  }

  bool serialize(void* sample, rtps::SerializedPayload_t* payload) override {
    payload->length = bytes(sample).copy(reinterpret_cast<char*>(payload->data), payload->max_size);
    payload->encapsulation = CDR_LE;
    return true;
  }
  bool deserialize(rtps::SerializedPayload_t* payload, void* sample) override {
    bytes(sample).assign(reinterpret_cast<char*>(payload->data), payload->length);
    return true;
  }
  std::function<std::uint32_t()> getSerializedSizeProvider(void* sample) override {
    return [sample] { return static_cast<std::uint32_t>(bytes(sample).size()); };
  }
  void* createData() override { return new std::string; }
  void deleteData(void* sample) override { delete &bytes(sample); }
  bool getKey(void* /*sample*/, rtps::InstanceHandle_t* /*key*/, bool /*md5*/) override {
    return false;
  }

 private:
  static std::string& bytes(void* sample) { return *static_cast<std::string*>(sample); }
};

class Listener final : public dds::DataReaderListener {
 public:
  explicit Listener(std::function<void(Cdr&)> decode) : decode_(std::move(decode)) {}

  void on_data_available(dds::DataReader* reader) override {
    std::string sample;
    dds::SampleInfo info;
    while (reader->take_next_sample(&sample, &info) == ReturnCode_t::RETCODE_OK) {
      if (!info.valid_data) continue;
      FastBuffer buffer(sample.data(), sample.size());
      Cdr cdr(buffer, Cdr::DEFAULT_ENDIAN, Cdr::DDS_CDR);
      cdr.read_encapsulation();
      decode_(cdr);
    }
  }

 private:
  std::function<void(Cdr&)> decode_;
};

Twist take_twist(Cdr& cdr, bool stamped) {
  Twist twist;
  if (stamped) {
    std::int32_t sec = 0;
    std::uint32_t nanosec = 0;
    cdr >> sec >> nanosec >> twist.frame_id;
    twist.stamp = WallTime(sec * 1s + nanosec / 1000 * 1us);
  }
  std::array<double, 6> axes{};
  cdr >> axes;
  twist.v = axes[0];
  twist.w = axes[5];
  return twist;
}

void put_header(Cdr& cdr, WallTime stamp) {
  cdr << static_cast<std::int32_t>(stamp.time_since_epoch() / 1s)
      << static_cast<std::uint32_t>(stamp.time_since_epoch() % 1s / 1ns) << std::string("frame");
}

template <typename Qos>
Qos qos_of(Offer offer) {
  Qos qos;
  qos.reliability().kind = offer == Offer::kBestEffort ? dds::BEST_EFFORT_RELIABILITY_QOS
                                                       : dds::RELIABLE_RELIABILITY_QOS;
  qos.durability().kind =
      offer == Offer::kLatched ? dds::TRANSIENT_LOCAL_DURABILITY_QOS : dds::VOLATILE_DURABILITY_QOS;
  qos.history().depth = offer == Offer::kLatched ? 1 : 10;
  qos.endpoint().history_memory_policy = rtps::PREALLOCATED_WITH_REALLOC_MEMORY_MODE;
  qos.data_sharing().off();
  return qos;
}

dds::DomainParticipantQos on_address(const std::string& address, Presence presence,
                                     Duration lease) {
  const auto transport = std::make_shared<eprosima::fastdds::rtps::UDPv4TransportDescriptor>();
  transport->interfaceWhiteList = {address};
  rtps::Locator_t own;
  rtps::IPLocator::setIPv4(own, address);
  dds::DomainParticipantQos qos;
  qos.wire_protocol().builtin.discovery_config.leaseDuration = to_seconds(lease);
  qos.wire_protocol().builtin.discovery_config.leaseDuration_announcementperiod =
      to_seconds(std::min<Duration>(lease / 4, 3s));
  qos.transport().use_builtin_transports = false;
  qos.transport().user_transports.push_back(transport);
  if (presence == Presence::kOnlyMulticast) {
    rtps::Locator_t group;
    rtps::IPLocator::setIPv4(group, "239.255.0.1");
    own.port = 61'000;  // Nobody calls there. If it is taken, Fast DDS tries further ones.
    qos.wire_protocol().builtin.metatrafficMulticastLocatorList.push_back(group);
    qos.wire_protocol().builtin.metatrafficUnicastLocatorList.push_back(own);
    return qos;
  }
  // Naming both turns multicast off.
  qos.wire_protocol().builtin.metatrafficUnicastLocatorList.push_back(own);
  qos.wire_protocol().builtin.initialPeersList.push_back(own);
  return qos;
}

}  // namespace

class Peer::Node {
 public:
  Node(std::uint32_t domain, const std::string& address, Presence presence, Duration lease)
      : participant_(factory().create_participant(domain, on_address(address, presence, lease))),
        publisher_(participant_->create_publisher(dds::PUBLISHER_QOS_DEFAULT)),
        subscriber_(participant_->create_subscriber(dds::SUBSCRIBER_QOS_DEFAULT)) {}

  ~Node() {
    participant_->delete_contained_entities();
    factory().delete_participant(participant_);
  }

  void publish(const std::string& topic, const std::string& type, Offer offer,
               const std::function<void(Cdr&)>& encode) {
    FastBuffer buffer;
    Cdr cdr(buffer, Cdr::LITTLE_ENDIANNESS, Cdr::DDS_CDR);
    cdr.serialize_encapsulation();
    encode(cdr);
    std::string sample(buffer.getBuffer(), cdr.getSerializedDataLength());
    const std::lock_guard lock(mutex_);
    dds::DataWriter*& writer = writers_[topic];
    if (writer == nullptr) {
      auto qos = qos_of<dds::DataWriterQos>(offer);
      if (const auto lease = leases_.find(topic); lease != leases_.end()) {
        qos.liveliness() = lease->second;
      }
      writer = publisher_->create_datawriter(open(topic, type), qos);
    }
    writer->write(&sample);
  }

  bool delivered(const std::string& topic, int readers) {
    const std::lock_guard lock(mutex_);
    dds::DataWriter& writer = *writers_.at(topic);
    dds::PublicationMatchedStatus matches;
    writer.get_publication_matched_status(matches);
    return matches.current_count >= readers &&
           writer.wait_for_acknowledgments({0, 0}) == ReturnCode_t::RETCODE_OK;
  }

  void promise_liveliness(const std::string& topic, Duration lease, bool automatic) {
    const std::lock_guard lock(mutex_);
    dds::LivelinessQosPolicy& policy = leases_[topic];
    policy.kind = automatic ? dds::AUTOMATIC_LIVELINESS_QOS : dds::MANUAL_BY_TOPIC_LIVELINESS_QOS;
    policy.lease_duration = to_seconds(lease);
    if (automatic) policy.announcement_period = to_seconds(lease / 4);
  }

  void subscribe(const std::string& topic, const std::string& type, Offer offer,
                 const std::function<void(Cdr&)>& decode) {
    const std::lock_guard lock(mutex_);
    auto qos = qos_of<dds::DataReaderQos>(offer);
    // What comes after a lost message waits here, so a whole route's statuses must fit.
    qos.history().depth = 20'000;
    qos.resource_limits().max_samples = qos.resource_limits().max_samples_per_instance = 20'000;
    qos.resource_limits().max_instances = 1;
    subscriber_->create_datareader(open(topic, type), qos, &listeners_.emplace_back(decode));
  }

  void unsubscribe() { subscriber_->delete_contained_entities(); }

 private:
  static dds::DomainParticipantFactory& factory() {
    // Fast DDS makes this with no lock, and leaks one if discovery's thread asks at the same time.
    eprosima::fastrtps::types::TypeObjectFactory::get_instance();
    return *dds::DomainParticipantFactory::get_instance();
  }

  dds::Topic* open(const std::string& topic, const std::string& type) {
    dds::TypeSupport(new EncodedType(type)).register_type(participant_);
    return participant_->create_topic("rt" + topic, type, dds::TOPIC_QOS_DEFAULT);
  }

  std::mutex mutex_;
  dds::DomainParticipant* participant_;
  dds::Publisher* publisher_;
  dds::Subscriber* subscriber_;
  std::map<std::string, dds::DataWriter*> writers_;
  std::map<std::string, dds::LivelinessQosPolicy> leases_;
  std::list<Listener> listeners_;
};

Peer::Peer(std::uint32_t domain, Presence presence)
    : node_(std::make_unique<Node>(domain, "127.0.0.1", presence, 20s)) {}
Peer::Peer(std::uint32_t domain, const std::string& address, Duration lease)
    : node_(std::make_unique<Node>(domain, address, Presence::kOnlyMulticast, lease)) {}
Peer::~Peer() = default;

void Peer::image(const std::string& topic, WallTime stamp, const std::string& bytes,
                 const std::string& format) {
  node_->publish(topic, "sensor_msgs::msg::dds_::CompressedImage_", Offer::kBestEffort,
                 [&](Cdr& cdr) {
                   put_header(cdr, stamp);
                   cdr << format << std::vector<std::uint8_t>(bytes.begin(), bytes.end());
                 });
}

void Peer::odometry(const std::string& topic, WallTime stamp, const Odometry& odometry) {
  node_->publish(topic, "nav_msgs::msg::dds_::Odometry_", Offer::kReliable, [&](Cdr& cdr) {
    const std::array<double, 36> covariance{};
    put_header(cdr, stamp);
    cdr << std::string("base_link") << odometry.x << odometry.y << 0.0;
    cdr << 0.0 << 0.0 << std::sin(odometry.yaw / 2) << std::cos(odometry.yaw / 2) << covariance;
    cdr << odometry.v << 0.0 << 0.0 << 0.0 << 0.0 << odometry.w << covariance;
  });
}

void Peer::text(const std::string& topic, const std::string& text, Offer offer) {
  node_->publish(topic, "std_msgs::msg::dds_::String_", offer, [&](Cdr& cdr) { cdr << text; });
}

void Peer::flag(const std::string& topic, bool flag, Offer offer) {
  node_->publish(topic, "std_msgs::msg::dds_::Bool_", offer, [&](Cdr& cdr) { cdr << flag; });
}

void Peer::speed_limit(const std::string& topic, bool percentage, double limit) {
  node_->publish(topic, "nav2_msgs::msg::dds_::SpeedLimit_", Offer::kReliable, [&](Cdr& cdr) {
    put_header(cdr, {});
    cdr << percentage << limit;
  });
}

bool Peer::delivered(const std::string& topic, int readers) {
  return node_->delivered(topic, readers);
}

void Peer::promise_liveliness(const std::string& topic, Duration lease, bool automatic) {
  node_->promise_liveliness(topic, lease, automatic);
}

void Peer::subscribe(const std::string& topic, bool stamped, Offer offer,
                     const std::function<void(const Twist&)>& on_twist) {
  const std::string type = stamped ? "TwistStamped_" : "Twist_";
  node_->subscribe(topic, "geometry_msgs::msg::dds_::" + type, offer,
                   [stamped, on_twist](Cdr& cdr) { on_twist(take_twist(cdr, stamped)); });
}

void Peer::subscribe_to_text(const std::string& topic, Offer offer,
                             const std::function<void(const std::string&)>& on_text) {
  node_->subscribe(topic, "std_msgs::msg::dds_::String_", offer, [on_text](Cdr& cdr) {
    std::string text;
    cdr >> text;
    on_text(text);
  });
}

void Peer::unsubscribe() { node_->unsubscribe(); }

}  // namespace leash::test
