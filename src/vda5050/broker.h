// A connection to an MQTT broker, on a thread of its own. It is made again whenever it is lost.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "vda5050/reports.h"

namespace leash::vda5050 {

class Broker {
 public:
  // That thread calls these, and never after the destructor.
  struct Client {
    std::function<Report(Connection)> connection;
    std::function<void(bool has_mqtt_5)> on_subscribed;
    std::function<void(std::string_view topic, std::string_view text, Delivery)> on_message;
    std::function<void(const std::string& why)> on_lost;
  };

  static bool is_built();

  Broker(const Settings& settings, Client client);
  ~Broker() { close(); }

  // Sends what waits, and says that the vehicle is offline. It gives up after two seconds. The
  // Client hears no more.
  void close();
  // Never waits. It replaces any report on that topic that has not left.
  void publish(Report report);

 private:
  class Line;
  std::shared_ptr<Line> line_;
};

}  // namespace leash::vda5050
