#include "ros/sockets.h"

#include <dds/ddsrt/sockets.h>
#include <dlfcn.h>
#include <linux/filter.h>
#include <linux/if_packet.h>
#include <net/if_arp.h>

#include <algorithm>
#include <iterator>
#include <map>
#include <mutex>
#include <span>
#include <string>

#include "io/disk/descriptor.h"

namespace leash::ros {
namespace {

thread_local OnlyThisComputer* confinement = nullptr;
thread_local const OnPackets* tap = nullptr;

// By socket. Each that is opened takes the place of the last with its number.
struct Taps {
  std::mutex mutex;
  std::map<int, const OnPackets*> all;
};

Taps& taps() {
  static auto& taps = *new Taps;  // DDS's threads may outlive static objects.
  return taps;
}

const OnPackets* tap_of(int socket) {
  const std::lock_guard lock(taps().mutex);
  return taps().all[socket];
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
Function* cyclones_own(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

}  // namespace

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

OnlyThisComputer::OnlyThisComputer() { confinement = this; }
OnlyThisComputer::~OnlyThisComputer() { confinement = nullptr; }

Tap::Tap(const OnPackets& on_packets) { tap = &on_packets; }
Tap::~Tap() { tap = nullptr; }

extern "C" dds_return_t ddsrt_socket(ddsrt_socket_t* sockptr, int domain, int type, int protocol) {
  static auto* const open = cyclones_own<decltype(ddsrt_socket)>("ddsrt_socket");
  const dds_return_t result = open(sockptr, domain, type, protocol);
  if (result != DDS_RETCODE_OK) return result;
  {
    const std::lock_guard lock(taps().mutex);
    taps().all[*sockptr] = tap;
  }
  if (confinement == nullptr) return result;
  ++confinement->sockets;
  if (drop_other_computers(*sockptr)) return result;
  ddsrt_close(*sockptr);
  return DDS_RETCODE_ERROR;
}

extern "C" dds_return_t ddsrt_recvmsg(ddsrt_socket_t sock, ddsrt_msghdr_t* msg, int flags,
                                      ssize_t* rcvd) {
  static auto* const receive = cyclones_own<decltype(ddsrt_recvmsg)>("ddsrt_recvmsg");
  const dds_return_t result = receive(sock, msg, flags, rcvd);
  if (result != DDS_RETCODE_OK) return result;
  const iovec& buffer = *msg->msg_iov;
  if (const OnPackets* const on_packets = tap_of(sock)) {
    on_packets->received({static_cast<const char*>(buffer.iov_base),
                          std::min(buffer.iov_len, static_cast<std::size_t>(*rcvd))},
                         address_of(*msg));
  }
  return result;
}

extern "C" dds_return_t ddsrt_sendmsg(ddsrt_socket_t sock, const ddsrt_msghdr_t* msg, int flags,
                                      ssize_t* sent) {
  static auto* const send = cyclones_own<decltype(ddsrt_sendmsg)>("ddsrt_sendmsg");
  const dds_return_t result = send(sock, msg, flags | MSG_DONTWAIT, sent);
  const OnPackets* const on_packets = tap_of(sock);
  if (on_packets != nullptr && on_packets->sent) on_packets->sent(bytes_of(*msg), address_of(*msg));
  if (result != DDS_RETCODE_TRY_AGAIN || !takes_datagrams(sock)) return result;
  const std::string bytes = bytes_of(*msg);
  send_apart(bytes, address_of(*msg));
  *sent = static_cast<ssize_t>(bytes.size());
  return DDS_RETCODE_OK;
}

}  // namespace leash::ros
