#include "io/net/outlets.h"

#include <map>
#include <utility>

#include "base/try.h"

namespace leash::io {
namespace {

// A shared server may dial hundreds of relays that are down.
constexpr std::size_t kMostOutlets = 24;

class Outlets final : public Socket {
 public:
  Outlets(Loop& loop, const Address& address, std::vector<std::string> interfaces)
      : loop_(loop), address_(address), interfaces_(std::move(interfaces)) {}

  Result<Outlet> open(std::size_t interface, std::uint16_t port) {
    const int fd = TRY(bind_udp({.ip = address_.ip, .port = port}));
    const Outlet outlet = next_++;
    sockets_[outlet] =
        adopt_udp(loop_, fd, outlet, interfaces_.empty() ? "" : interfaces_[interface]);
    sockets_[outlet]->set_receiver(receiver_);
    return outlet;
  }

  void set_receiver(Receiver receiver) override {
    receiver_ = std::move(receiver);
    for (const auto& [outlet, socket] : sockets_) socket->set_receiver(receiver_);
  }
  void send(const Address& to, std::string_view burst) override {
    const auto socket = sockets_.find(to.outlet);
    if (socket != sockets_.end()) socket->second->send(to, burst);
  }
  [[nodiscard]] Address local_address() const override { return first().local_address(); }
  [[nodiscard]] std::uint64_t shed_packets() const override { return first().shed_packets(); }
  [[nodiscard]] std::uint64_t unsent_packets() const override { return first().unsent_packets(); }
  [[nodiscard]] Result<> check_buffer() const override { return first().check_buffer(); }
  [[nodiscard]] std::span<const std::string> interfaces() const override { return interfaces_; }

  std::shared_ptr<const Outlet> new_outlet(std::size_t interface) override {
    if (sockets_.size() >= kMostOutlets) return nullptr;
    const Result<Outlet> outlet = open(interface, 0);
    if (!outlet) return nullptr;
    return {new Outlet(*outlet), [this](const Outlet* done) {
              unused_.emplace_back(done);
              closing_.set(loop_.clock().now());
            }};
  }

 private:
  [[nodiscard]] const Socket& first() const { return *sockets_.begin()->second; }

  Loop& loop_;
  Address address_;
  std::vector<std::string> interfaces_;
  Receiver receiver_;
  std::map<Outlet, std::unique_ptr<Socket>> sockets_;
  Outlet next_ = 0;
  // A socket may be let go while it delivers a packet, so it is closed later.
  std::vector<std::unique_ptr<const Outlet>> unused_;
  Timer closing_{loop_, [this] {
                   for (const auto& outlet : std::exchange(unused_, {})) sockets_.erase(*outlet);
                 }};
};

}  // namespace

Result<std::unique_ptr<Socket>> open_outlets(Loop& loop, std::string_view address,
                                             std::vector<std::string> interfaces) {
  const Address resolved = TRY(resolve_address(address));
  const std::size_t count = std::max<std::size_t>(interfaces.size(), 1);
  auto outlets = std::make_unique<Outlets>(loop, resolved, std::move(interfaces));
  for (std::size_t interface = 0; interface < count; ++interface) {
    TRY(outlets->open(interface, resolved.port));
  }
  return outlets;
}

}  // namespace leash::io
