#include "ros/dds/sockets.h"

#include <dlfcn.h>
#include <linux/filter.h>
#include <linux/if_packet.h>
#include <linux/sock_diag.h>
#include <net/if_arp.h>
#include <poll.h>
#include <sys/select.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <iterator>
#include <map>
#include <mutex>
#include <span>
#include <string>
#include <utility>

#include "io/disk/descriptor.h"

namespace leash::ros {
namespace {

thread_local const Sockets* adopter = nullptr;

// By descriptor. Each socket that is opened takes the place of the last with its number. Leash's
// own links and the tick thread look here too, so there is no lock.
struct Slot {
  std::atomic<const Sockets*> owner;
  std::atomic<bool> has_messages;  // The others are for discovery, which makes up for its losses.
  std::atomic<Instant> empty_at;   // When it was last seen to have no packet waiting.
};
// Cyclone waits with select(), which can watch no higher one.
std::array<Slot, FD_SETSIZE> slots;

Slot* slot_of(int socket) {
  return socket >= 0 && socket < std::ssize(slots) ? &slots[socket] : nullptr;
}

const Sockets* owner_of(int socket) {
  const Slot* const slot = slot_of(socket);
  return slot == nullptr ? nullptr : slot->owner.load();
}

// All zeros unless it is of IPv4.
sockaddr_in address_of(const msghdr& message) {
  const auto* address = static_cast<const sockaddr_in*>(message.msg_name);
  return address != nullptr && address->sin_family == AF_INET ? *address : sockaddr_in{};
}

std::string bytes_of(const msghdr& message) {
  std::string bytes;
  for (const iovec& piece : std::span(message.msg_iov, message.msg_iovlen)) {
    bytes.append(static_cast<const char*>(piece.iov_base), piece.iov_len);
  }
  return bytes;
}

// What this computer sends to itself comes by the loopback device, whichever address it names, or
// is a multicast that the kernel has looped back.
bool drop_other_computers(int socket) {
  constexpr auto kAbout = static_cast<std::uint32_t>(SKF_AD_OFF);
  sock_filter steps[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kAbout + SKF_AD_HATYPE),
                         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ARPHRD_LOOPBACK, 3, 0),
                         BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kAbout + SKF_AD_PKTTYPE),
                         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, PACKET_LOOPBACK, 1, 0),
                         BPF_STMT(BPF_RET | BPF_K, 0),
                         BPF_STMT(BPF_RET | BPF_K, UINT32_MAX)};
  const sock_fprog filter{std::size(steps), steps};
  return setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter) == 0;
}

bool takes_datagrams(int socket) {
  int type = 0;
  socklen_t size = sizeof type;
  return getsockopt(socket, SOL_SOCKET, SO_TYPE, &type, &size) == 0 && type == SOCK_DGRAM;
}

template <typename Function>
Function* libcs_own(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

// With a socket for each address, a peer that cannot be reached fills only its own.
void send_apart(std::string_view packet, const sockaddr_in& to) {
  constexpr std::size_t kMaxSockets = 64;
  static std::mutex mutex;
  // DDS's threads may outlive static objects.
  static auto& sockets = *new std::map<in_addr_t, io::Descriptor>;
  if (to.sin_family != AF_INET || IN_MULTICAST(ntohl(to.sin_addr.s_addr))) return;
  const std::lock_guard lock(mutex);
  if (sockets.size() > kMaxSockets) sockets.clear();
  io::Descriptor& own = sockets[to.sin_addr.s_addr];
  if (!own.is_open()) own = io::Descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sendto(own.number(), packet.data(), packet.size(), MSG_DONTWAIT,
         reinterpret_cast<const sockaddr*>(&to), sizeof to);
}

}  // namespace

Sockets::Sockets(const io::Clock& clock, bool only_this_computer, OnPacket on_packet)
    : clock_(clock), only_this_computer_(only_this_computer), on_packet_(std::move(on_packet)) {}

Sockets::~Sockets() {
  for (Slot& slot : slots) {
    const Sockets* own = this;
    slot.owner.compare_exchange_strong(own, nullptr);
  }
}

bool Sockets::adopt(const std::function<void()>& open) {
  adopter = this;
  open();
  adopter = nullptr;
  return std::ranges::any_of(slots, [this](const Slot& slot) { return slot.owner == this; });
}

std::uint64_t Sockets::drops() const {
  std::uint64_t drops = 0;
  for (int socket = 0; socket < std::ssize(slots); ++socket) {
    if (slots[socket].owner != this || !slots[socket].has_messages) continue;
    std::array<std::uint32_t, SK_MEMINFO_VARS> counts{};
    socklen_t size = sizeof counts;
    getsockopt(socket, SOL_SOCKET, SO_MEMINFO, counts.data(), &size);
    drops += counts[SK_MEMINFO_DROPS];
  }
  return drops;
}

bool Sockets::on_open(int socket) const {
  if (slot_of(socket) == nullptr) return false;
  slots[socket].empty_at = clock_.now();
  return !only_this_computer_ || drop_other_computers(socket);
}

void Sockets::on_packet(int socket, std::string_view packet, const sockaddr_in& from) const {
  Slot& slot = slots[socket];
  if (on_packet_(packet, from, slot.empty_at)) slot.has_messages = true;
  const Instant now = clock_.now();
  if (pollfd more{socket, POLLIN, 0}; poll(&more, 1, 0) == 0) slot.empty_at = now;
}

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's are reserved.
#pragma GCC visibility push(default)

extern "C" int socket(int domain, int type, int protocol) noexcept {
  static auto* const open = libcs_own<int(int, int, int)>("socket");
  const int opened = open(domain, type, protocol);
  if (opened < 0) return opened;
  if (adopter != nullptr && !adopter->on_open(opened)) {
    close(opened);
    errno = EACCES;
    return -1;
  }
  if (Slot* const slot = slot_of(opened)) {
    slot->owner = adopter;
    slot->has_messages = false;
  }
  return opened;
}

extern "C" ssize_t recvmsg(int socket, msghdr* message, int flags) {
  static auto* const receive = libcs_own<decltype(recvmsg)>("recvmsg");
  const ssize_t size = receive(socket, message, flags);
  if (const Sockets* const owner = size > 0 ? owner_of(socket) : nullptr) {
    const iovec& buffer = *message->msg_iov;
    owner->on_packet(socket,
                     {static_cast<const char*>(buffer.iov_base),
                      std::min(buffer.iov_len, static_cast<std::size_t>(size))},
                     address_of(*message));
  }
  return size;
}

extern "C" ssize_t sendmsg(int socket, const msghdr* message, int flags) {
  static auto* const send = libcs_own<decltype(sendmsg)>("sendmsg");
  if (owner_of(socket) == nullptr) return send(socket, message, flags);
  const ssize_t sent = send(socket, message, flags | MSG_DONTWAIT);
  if (sent >= 0 || errno != EAGAIN || !takes_datagrams(socket)) return sent;
  const std::string bytes = bytes_of(*message);
  send_apart(bytes, address_of(*message));
  return static_cast<ssize_t>(bytes.size());
}

#pragma GCC visibility pop
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace leash::ros
