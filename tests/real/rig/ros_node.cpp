// One ROS 2 node, on Cyclone DDS or (with -DON_FAST_DDS) on Fast DDS, that obeys lines on its
// standard input.
//   pub TOPIC bool|string|limit|battery RELIABLE LATCHED DEPTH LEASE_MS    say TOPIC VALUE repeat
//   TOPIC HZ VALUE quiet TOPIC    match TOPIC    listen TOPIC LATCHED DEPTH    base STAMPED camera
//   FILE    raw FILE (rows of 1280 RGB pixels, of which each image has 720)    set NAME VALUE
//   parameters NODE (serves the knob cmd_vel_timeout)    base STAMPED NODE (on NODE/cmd_vel)
// A string's VALUE is in hex. It prints "TIME KIND ...", on CLOCK_BOOTTIME, and exits cleanly at
// the input's end.
#include <time.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cmath>
#include <cstring>
#include <fstream>
#include <functional>
#include <iostream>
#include <map>
#include <mutex>
#include <sstream>
#include <string>
#include <thread>
#include <vector>
using std::string;

std::map<string, std::atomic<double>> knobs;

double read_clock(clockid_t id) {
  timespec t;
  clock_gettime(id, &t);
  return t.tv_sec + t.tv_nsec / 1e9;
}
double now() { return read_clock(CLOCK_BOOTTIME); }
double wall() { return read_clock(CLOCK_REALTIME); }
void nap(double s) {
  if (s > 0) usleep(s * 1e6);
}
void print(const string& line) {
  static std::mutex m;
  std::lock_guard l(m);
  printf("%.6f %s\n", now(), line.c_str());
  fflush(stdout);
}
struct Qos {
  int reliable = 1, latched = 0, depth = 10, lease_ms = 0;
};
using OnTwist = std::function<void(double v, double w, double stamp)>;
using OnText = std::function<void(const string&)>;
// A name with no slash in front is a service's, as DDS has it.
string on_dds(const string& name) { return name[0] == '/' ? "rt" + name : name; }
// As rclcpp does, it answers with no values if any name is unknown.
size_t count_known(const std::vector<string>& names) {
  print("asked .");
  for (const string& name : names)
    if (name != "cmd_vel_timeout") return 0;
  return names.size();
}

#ifdef ON_FAST_DDS
#include <fastcdr/Cdr.h>
#include <fastdds/rtps/transport/UDPv4TransportDescriptor.h>
#include <fastrtps/utils/IPLocator.h>
#include <fastdds/dds/domain/DomainParticipant.hpp>
#include <fastdds/dds/domain/DomainParticipantFactory.hpp>
#include <fastdds/dds/publisher/DataWriter.hpp>
#include <fastdds/dds/publisher/Publisher.hpp>
#include <fastdds/dds/subscriber/DataReader.hpp>
#include <fastdds/dds/subscriber/DataReaderListener.hpp>
#include <fastdds/dds/subscriber/SampleInfo.hpp>
#include <fastdds/dds/subscriber/Subscriber.hpp>
namespace fast = eprosima::fastdds::dds;
namespace rtps = eprosima::fastrtps::rtps;
using eprosima::fastcdr::Cdr;
using eprosima::fastcdr::FastBuffer;
struct Raw : fast::TopicDataType {
  Raw(const string& name) {
    setName(name.c_str());
    m_typeSize = 1024;
  }
  static string& of(void* s) { return *static_cast<string*>(s); }
  bool serialize(void* s, rtps::SerializedPayload_t* p) override {
    p->length = of(s).copy((char*)p->data, p->max_size);
    p->encapsulation = CDR_LE;
    return true;
  }
  bool deserialize(rtps::SerializedPayload_t* p, void* s) override {
    of(s).assign((char*)p->data, p->length);
    return true;
  }
  std::function<uint32_t()> getSerializedSizeProvider(void* s) override {
    return [s] { return (uint32_t)of(s).size(); };
  }
  void* createData() override { return new string; }
  void deleteData(void* s) override { delete &of(s); }
  bool getKey(void*, rtps::InstanceHandle_t*, bool) override { return false; }
};
thread_local rtps::WriteParams reply_to;
struct Ear : fast::DataReaderListener {
  std::function<void(Cdr&)> decode;
  void on_data_available(fast::DataReader* r) override {
    string s;
    fast::SampleInfo info;
    while (r->take_next_sample(&s, &info) == ReturnCode_t::RETCODE_OK) {
      if (!info.valid_data) continue;
      FastBuffer b(s.data(), s.size());
      Cdr c(b, Cdr::DEFAULT_ENDIAN, Cdr::DDS_CDR);
      c.read_encapsulation();
      reply_to.related_sample_identity(info.sample_identity);
      decode(c);
    }
  }
};
fast::DomainParticipant* participant;
using Writer = fast::DataWriter*;
void start() {
  fast::DomainParticipantQos q;
  auto udp = std::make_shared<eprosima::fastdds::rtps::UDPv4TransportDescriptor>();
  q.transport().use_builtin_transports = false;
  q.transport().user_transports.push_back(udp);
  if (!getenv("NODE_SUBNET")) {
    udp->interfaceWhiteList = {"127.0.0.1"};
    rtps::Locator_t own;
    rtps::IPLocator::setIPv4(own, "127.0.0.1");
    q.wire_protocol().builtin.metatrafficUnicastLocatorList.push_back(own);
    q.wire_protocol().builtin.initialPeersList.push_back(own);
    udp->maxInitialPeersRange = 32;
  }
  participant = fast::DomainParticipantFactory::get_instance()->create_participant(0, q);
}
void finish() {
  participant->delete_contained_entities();
  fast::DomainParticipantFactory::get_instance()->delete_participant(participant);
}
fast::Topic* topic(const string& name, const string& kind) {
  static const std::map<string, string> types{
      {"bool", "std_msgs::msg::dds_::Bool_"},
      {"string", "std_msgs::msg::dds_::String_"},
      {"battery", "sensor_msgs::msg::dds_::BatteryState_"},
      {"limit", "nav2_msgs::msg::dds_::SpeedLimit_"},
      {"image", "sensor_msgs::msg::dds_::CompressedImage_"},
      {"raw", "sensor_msgs::msg::dds_::Image_"},
      {"odom", "nav_msgs::msg::dds_::Odometry_"},
      {"twist", "geometry_msgs::msg::dds_::Twist_"},
      {"stamped", "geometry_msgs::msg::dds_::TwistStamped_"},
      {"request", "rcl_interfaces::srv::dds_::GetParameters_Request_"},
      {"reply", "rcl_interfaces::srv::dds_::GetParameters_Response_"}};
  fast::TypeSupport(new Raw(types.at(kind))).register_type(participant);
  return participant->create_topic(on_dds(name), types.at(kind), fast::TOPIC_QOS_DEFAULT);
}
template <class Q>
Q make(Qos o) {
  Q q;
  q.reliability().kind =
      o.reliable ? fast::RELIABLE_RELIABILITY_QOS : fast::BEST_EFFORT_RELIABILITY_QOS;
  q.durability().kind =
      o.latched ? fast::TRANSIENT_LOCAL_DURABILITY_QOS : fast::VOLATILE_DURABILITY_QOS;
  q.history().depth = o.depth;
  q.resource_limits().max_samples = q.resource_limits().max_samples_per_instance =
      std::max(o.depth, 400);
  q.resource_limits().max_instances = 1;
  q.endpoint().history_memory_policy = rtps::PREALLOCATED_WITH_REALLOC_MEMORY_MODE;
  q.data_sharing().off();
  if (o.lease_ms) {
    q.liveliness().lease_duration = o.lease_ms / 1e3;
    q.liveliness().announcement_period = o.lease_ms / 1e3 * 2 / 3;
  }
  return q;
}
Writer writer(const string& name, const string& kind, Qos o) {
  return participant->create_publisher(fast::PUBLISHER_QOS_DEFAULT)
      ->create_datawriter(topic(name, kind), make<fast::DataWriterQos>(o));
}
int matched(Writer w) {
  fast::PublicationMatchedStatus s;
  w->get_publication_matched_status(s);
  return s.current_count;
}
void send(Writer w, std::function<void(Cdr&)> encode) {
  FastBuffer b;
  Cdr c(b, Cdr::LITTLE_ENDIANNESS, Cdr::DDS_CDR);
  c.serialize_encapsulation();
  encode(c);
  string s(b.getBuffer(), c.getSerializedDataLength());
  rtps::WriteParams params = reply_to;
  w->write(&s, params);
}
void header(Cdr& c, double t) {
  c << (int32_t)t << (uint32_t)((t - floor(t)) * 1e9) << string("frame");
}
void put_bool(Writer w, bool b) {
  send(w, [&](Cdr& c) { c << b; });
}
void put_string(Writer w, const string& s) {
  send(w, [&](Cdr& c) { c << s; });
}
void put_charging(Writer w, float share) {
  send(w, [&](Cdr& c) {
    header(c, wall());
    c << 24.F << 20.F << 1.F << 5.F << 10.F << 10.F << share << uint8_t{1} << uint8_t{0}
      << uint8_t{0} << true;
    c << std::vector{4.F} << std::vector<float>() << string("bay") << string();
  });
}
void put_limit(Writer w, bool percent, double x) {
  send(w, [&](Cdr& c) {
    header(c, wall());
    c << percent << x;
  });
}
void put_image(Writer w, double t, const string& format, const string& jpeg) {
  send(w, [&](Cdr& c) {
    header(c, t);
    c << format << std::vector<uint8_t>(jpeg.begin(), jpeg.end());
  });
}
void put_raw(Writer w, double t, const string& encoding, const char* rows, uint32_t height) {
  send(w, [&](Cdr& c) {
    header(c, t);
    c << height << 1280u << encoding << uint8_t(0) << 3840u << height * 3840;
    c.serializeArray(rows, height * 3840);
  });
}
void put_odom(Writer w, double t, double x, double v, double turn) {
  send(w, [&](Cdr& c) {
    std::array<double, 36> z{};
    header(c, t);
    c << string("base_link") << x << 0.0 << 0.0 << 0.0 << 0.0 << 0.0 << 1.0 << z << v << 0.0 << 0.0
      << 0.0 << 0.0 << turn << z;
  });
}
void reader(const string& name, const string& kind, Qos o, std::function<void(Cdr&)> decode) {
  auto* ear = new Ear;
  ear->decode = decode;
  participant->create_subscriber(fast::SUBSCRIBER_QOS_DEFAULT)
      ->create_datareader(topic(name, kind), make<fast::DataReaderQos>(o), ear);
}
void hear_text(const string& name, Qos o, OnText f) {
  reader(name, "string", o, [f](Cdr& c) {
    string s;
    c >> s;
    f(s);
  });
}
void hear_twist(const string& name, bool stamped, OnTwist f) {
  reader(name, stamped ? "stamped" : "twist", {}, [=](Cdr& c) {
    int32_t s = 0;
    uint32_t ns = 0;
    string frame;
    std::array<double, 6> a;
    if (stamped) c >> s >> ns >> frame;
    c >> a;
    f(a[0], a[5], s + ns / 1e9);
  });
}
void serve_parameters(const string& node) {
  const Writer w = writer("rr" + node + "/get_parametersReply", "reply", {});
  reader("rq" + node + "/get_parametersRequest", "request", {}, [w](Cdr& request) {
    std::vector<string> names;
    request >> names;
    send(w, [count = uint32_t(count_known(names))](Cdr& c) {
      c << count;
      for (uint32_t i = 0; i < count; ++i)
        c << uint8_t{3} << false << int64_t{0} << knobs.at("cmd_vel_timeout").load() << string()
          << 0u << 0u << 0u << 0u << 0u;
    });
  });
}
#else
#include <dds/dds.h>
#include "messages.h"
dds_entity_t participant;
using Writer = dds_entity_t;
void start() {
  if (!getenv("NODE_SUBNET"))
    dds_create_domain(
        0,
        "<General><Interfaces><NetworkInterface "
        "address=\"127.0.0.1\"/></Interfaces><AllowMulticast>false</AllowMulticast></General>,"
        "<Discovery><ParticipantIndex>auto</ParticipantIndex><MaxAutoParticipantIndex>32</"
        "MaxAutoParticipantIndex>"
        "<Peers><Peer address=\"127.0.0.1\"/></Peers></Discovery>");
  participant = dds_create_participant(0, nullptr, nullptr);
}
void finish() { dds_delete(DDS_CYCLONEDDS_HANDLE); }
dds_entity_t topic(const string& name, const string& kind) {
  static const std::map<string, const dds_topic_descriptor_t*> types{
      {"bool", &std_msgs_msg_dds__Bool__desc},
      {"string", &std_msgs_msg_dds__String__desc},
      {"battery", &sensor_msgs_msg_dds__BatteryState__desc},
      {"limit", &nav2_msgs_msg_dds__SpeedLimit__desc},
      {"image", &sensor_msgs_msg_dds__CompressedImage__desc},
      {"raw", &sensor_msgs_msg_dds__Image__desc},
      {"odom", &nav_msgs_msg_dds__Odometry__desc},
      {"twist", &geometry_msgs_msg_dds__Twist__desc},
      {"stamped", &geometry_msgs_msg_dds__TwistStamped__desc},
      {"request", &rcl_interfaces_srv_dds__HeadedRequest_desc},
      {"reply", &rcl_interfaces_srv_dds__HeadedResponse_desc}};
  dds_topic_descriptor_t type = *types.at(kind);
  if (kind == "request") type.m_typename = "rcl_interfaces::srv::dds_::GetParameters_Request_";
  if (kind == "reply") type.m_typename = "rcl_interfaces::srv::dds_::GetParameters_Response_";
  return dds_create_topic(participant, &type, on_dds(name).c_str(), nullptr, nullptr);
}
dds_qos_t* make(Qos o) {
  dds_qos_t* q = dds_create_qos();
  dds_qset_writer_data_lifecycle(q, false);
  dds_qset_history(q, DDS_HISTORY_KEEP_LAST, o.depth);
  dds_qset_reliability(q, o.reliable ? DDS_RELIABILITY_RELIABLE : DDS_RELIABILITY_BEST_EFFORT,
                       DDS_INFINITY);
  if (o.latched) {  // A latched ROS publisher keeps `depth` messages for those that come late.
    dds_qset_durability(q, DDS_DURABILITY_TRANSIENT_LOCAL);
    dds_qset_durability_service(q, 0, DDS_HISTORY_KEEP_LAST, o.depth, -1, -1, -1);
  }
  if (o.lease_ms) dds_qset_liveliness(q, DDS_LIVELINESS_AUTOMATIC, DDS_MSECS(o.lease_ms));
  return q;
}
Writer writer(const string& name, const string& kind, Qos o) {
  return dds_create_writer(participant, topic(name, kind), make(o), nullptr);
}
int matched(Writer w) {
  dds_publication_matched_status_t s{};
  dds_get_publication_matched_status(w, &s);
  return s.current_count;
}
std_msgs_msg_dds__Header_ header(double t) {
  return {{(int32_t)t, (uint32_t)((t - floor(t)) * 1e9)}, (char*)"frame"};
}
void put_bool(Writer w, bool b) {
  std_msgs_msg_dds__Bool_ m{b};
  dds_write(w, &m);
}
void put_string(Writer w, const string& s) {
  std_msgs_msg_dds__String_ m{(char*)s.c_str()};
  dds_write(w, &m);
}
void put_charging(Writer w, float share) {
  sensor_msgs_msg_dds__BatteryState_ m{header(wall())};
  m.percentage = share;
  m.power_supply_status = 1;
  m.location = m.serial_number = (char*)"";
  dds_write(w, &m);
}
void put_limit(Writer w, bool percent, double x) {
  nav2_msgs_msg_dds__SpeedLimit_ m{header(wall()), percent, x};
  dds_write(w, &m);
}
void put_image(Writer w, double t, const string& format, const string& jpeg) {
  sensor_msgs_msg_dds__CompressedImage_ m{
      header(t),
      (char*)format.c_str(),
      {(uint32_t)jpeg.size(), (uint32_t)jpeg.size(), (uint8_t*)jpeg.data(), false}};
  dds_write(w, &m);
}
void put_raw(Writer w, double t, const string& encoding, const char* rows, uint32_t height) {
  sensor_msgs_msg_dds__Image_ m{header(t),
                                height,
                                1280,
                                (char*)encoding.c_str(),
                                0,
                                3840,
                                {height * 3840, height * 3840, (uint8_t*)rows, false}};
  dds_write(w, &m);
}
void put_odom(Writer w, double t, double x, double v, double turn) {
  nav_msgs_msg_dds__Odometry_ m{header(t), (char*)"base_link"};
  m.pose.pose.position.x = x;
  m.pose.pose.orientation.w = knobs.at("null_turn") ? 0 : 1;
  m.pose.covariance[0] = knobs.at("pose_variance");
  m.twist.twist.linear.x = v;
  m.twist.twist.angular.z = turn;
  dds_write(w, &m);
}
void reader(const string& name, const string& kind, Qos o, std::function<void(void*)> decode) {
  dds_listener_t* ear = dds_create_listener(new std::function<void(void*)>(decode));
  dds_lset_data_available(ear, [](dds_entity_t r, void* f) {
    dds_sample_info_t info;
    for (void* loan = nullptr; dds_take(r, &loan, &info, 1, 1) > 0; loan = nullptr) {
      if (info.valid_data) (*static_cast<std::function<void(void*)>*>(f))(loan);
      dds_return_loan(r, &loan, 1);
    }
  });
  dds_create_reader(participant, topic(name, kind), make(o), ear);
}
void hear_text(const string& name, Qos o, OnText f) {
  reader(name, "string", o, [f](void* m) { f(((std_msgs_msg_dds__String_*)m)->data); });
}
void hear_twist(const string& name, bool stamped, OnTwist f) {
  reader(name, stamped ? "stamped" : "twist", {}, [=](void* m) {
    auto* s = (geometry_msgs_msg_dds__TwistStamped_*)m;
    auto* t = stamped ? &s->twist : (geometry_msgs_msg_dds__Twist_*)m;
    f(t->linear.x, t->angular.z, stamped ? s->header.stamp.sec + s->header.stamp.nanosec / 1e9 : 0);
  });
}
void serve_parameters(const string& node) {
  const Writer w = writer("rr" + node + "/get_parametersReply", "reply", {});
  reader("rq" + node + "/get_parametersRequest", "request", {}, [w](void* m) {
    const auto& [client, number, body] = *(rcl_interfaces_srv_dds__HeadedRequest*)m;
    const uint32_t count = count_known(
        std::vector<string>(body.names._buffer, body.names._buffer + body.names._length));
    std::vector<rcl_interfaces_msg_dds__ParameterValue_> values(
        count, {3, false, 0, knobs.at("cmd_vel_timeout"), (char*)""});
    rcl_interfaces_srv_dds__HeadedResponse reply{client, number, {{count, count, values.data()}}};
    dds_write(w, &reply);
  });
}
#endif

struct Publisher {
  Writer writer;
  string kind, value;
  double period = 0, next = 0;
};
std::mutex mutex;
std::map<string, Publisher> publishers;
std::atomic<bool> ending;
std::atomic<double> told_v, told_w, told_at;
string format = "rgb8; jpeg compressed bgr8", jpeg;

string unhex(const string& hex) {
  string text;
  const auto digit = [](char c) { return c <= '9' ? c - '0' : c - 'a' + 10; };
  for (size_t i = 0; i + 1 < hex.size(); i += 2)
    text += char(digit(hex[i]) * 16 + digit(hex[i + 1]));
  return text;
}
void say(Publisher& p, const string& value) {
  if (p.kind == "bool")
    put_bool(p.writer, value == "1");
  else if (p.kind == "battery")
    put_charging(p.writer, atof(value.c_str()));
  else if (p.kind == "limit")
    put_limit(p.writer, value.back() == '%', atof(value.c_str()));
  else
    put_string(p.writer, unhex(value));
}

int main() {
  for (auto name :
       {"image_delay", "image_lead", "odom_lead", "rolling", "camera_off", "odom_off", "backdate",
        "travels", "reads_stamps", "null_turn", "pose_variance", "cmd_vel_timeout"})
    knobs[name] = 0;
  knobs["raw_rows"] = 720;
  start();
  std::vector<std::thread> threads;
  threads.emplace_back([] {
    for (; !ending; nap(0.004)) {
      std::lock_guard l(mutex);
      for (auto& [name, p] : publishers)
        if (p.period > 0 && now() >= p.next) {
          say(p, p.value);
          p.next = std::max(p.next + p.period, now() + p.period / 2);
        }
    }
  });
  for (string line; getline(std::cin, line);) {
    std::istringstream in(line);
    string verb, name, value;
    in >> verb >> name;
    if (verb == "match") {
      while (!matched(publishers.at(name).writer)) nap(0.1);
      print("matched " + name);
      continue;
    }
    std::lock_guard l(mutex);
    if (verb == "pub") {
      Qos o;
      in >> value >> o.reliable >> o.latched >> o.depth >> o.lease_ms;
      publishers[name] = {writer(name, value, o), value};
    }
    if (verb == "say") {
      in >> value;
      say(publishers.at(name), value);
      print("said " + name + " " + value.substr(0, 20));
    }
    if (verb == "repeat") {
      auto& p = publishers.at(name);
      double hz;
      in >> hz >> p.value;
      p.period = 1 / hz;
      p.next = now();
    }
    if (verb == "quiet") publishers.at(name).period = 0;
    if (verb == "set") {
      in >> value;
      if (name == "format")
        format = unhex(value);
      else if (name == "jpeg")
        jpeg = unhex(value);
      else
        knobs.at(name) = atof(value.c_str());
    }
    if (verb == "listen") {
      Qos o;
      in >> o.latched >> o.depth;
      hear_text(name, o, [name](const string& s) { print("heard " + name + " " + s); });
    }
    if (verb == "parameters") serve_parameters(name);
    if (verb == "base") {
      in >> value;
      // Ideal wheels that keep to a command for 50 ms. Odometry's x is the time, unless it
      // `travels`.
      hear_twist(value + "/cmd_vel", name == "1", [](double v, double w, double stamp) {
        told_v = v;
        told_w = w;
        told_at = now() - (knobs.at("reads_stamps") ? wall() - stamp : 0);
        char text[99];
        snprintf(text, sizeof text, "cmd %.6f %.6f %.6f", v, w, stamp ? wall() - stamp : 0);
        print(text);
      });
      threads.emplace_back([w = writer("/odom", "odom", {})] {
        for (double x = 0; !ending; nap(0.02)) {
          const bool told = now() < told_at + 0.05;
          x += told * told_v * 0.02;
          if (!knobs.at("odom_off"))
            put_odom(w, wall() + knobs.at("odom_lead"), knobs.at("travels") ? x : fmod(now(), 1000),
                     told * told_v + knobs.at("rolling"), told * told_w);
        }
      });
    }
    if (verb == "raw") {
      std::ostringstream file;
      file << std::ifstream(name).rdbuf();
      format = "rgb8";
      threads.emplace_back([rows = file.str(), w = writer("/image_raw", "raw", {0, 0, 5})] {
        size_t top = 0;
        for (double next = now(); !ending;
             next = std::max(next + 1 / 15.0, now()), nap(next - now())) {
          std::lock_guard l(mutex);
          put_raw(w, wall(), format, &rows[top++ % (rows.size() / 3840 - 719) * 3840],
                  knobs.at("raw_rows"));
        }
      });
    }
    if (verb == "camera") {
      std::ostringstream file;
      file << std::ifstream(name).rdbuf();
      jpeg = file.str();
      threads.emplace_back([w = writer("/image_raw/compressed", "image", {0, 0, 5})] {
        for (double next = now(); !ending;
             next = std::max(next + 1 / 15.0, now()), nap(next - now())) {
          const double exposed = now();
          double stamp = wall() + knobs.at("image_lead");
          if (knobs.at("image_delay")) print("exposed .");
          nap(knobs.at("image_delay"));
          if (knobs.at("backdate")) stamp = wall() - (now() - exposed);
          std::lock_guard l(mutex);
          if (!knobs.at("camera_off")) put_image(w, stamp, format, jpeg);
        }
      });
    }
  }
  ending = true;
  for (auto& t : threads) t.join();
  finish();
}
