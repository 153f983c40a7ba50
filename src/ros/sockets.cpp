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

#include "io/disk/descriptor.h"

namespace leash::ros {
namespace {

thread_local OnlyThisComputer* confinement = nullptr;
thread_local const OnPacket* tap = nullptr;

// By socket. Each that is opened takes the place of the last with its number.
struct Taps {
  std::mutex mutex;
  std::map<int, const OnPacket*> all;
};

Taps& taps() {
  static auto& taps = *new Taps;  // DDS's threads may outlive static objects.
  return taps;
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

// With a socket for each address, a peer that cannot be reached fills only its own.
void send_apart(const msghdr& message, int flags) {
  constexpr std::size_t kMaxSockets = 64;
  static std::mutex mutex;
  // DDS's threads may outlive static objects.
  static auto& sockets = *new std::map<in_addr_t, io::Descriptor>;
  const auto& to = *static_cast<const sockaddr_in*>(message.msg_name);
  if (to.sin_family != AF_INET || IN_MULTICAST(ntohl(to.sin_addr.s_addr))) return;
  const std::lock_guard lock(mutex);
  if (sockets.size() > kMaxSockets) sockets.clear();
  io::Descriptor& own = sockets[to.sin_addr.s_addr];
  if (!own.is_open()) own = io::Descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sendmsg(own.number(), &message, flags);
}

template <typename Function>
Function* cyclones_own(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

}  // namespace

OnlyThisComputer::OnlyThisComputer() { confinement = this; }
OnlyThisComputer::~OnlyThisComputer() { confinement = nullptr; }

Tap::Tap(const OnPacket& on_packet) { tap = &on_packet; }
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
  std::unique_lock lock(taps().mutex);
  const OnPacket* const on_packet = taps().all[sock];
  lock.unlock();
  const iovec& buffer = *msg->msg_iov;
  if (on_packet != nullptr) {
    (*on_packet)({static_cast<const char*>(buffer.iov_base),
                  std::min(buffer.iov_len, static_cast<std::size_t>(*rcvd))});
  }
  return result;
}

extern "C" dds_return_t ddsrt_sendmsg(ddsrt_socket_t sock, const ddsrt_msghdr_t* msg, int flags,
                                      ssize_t* sent) {
  static auto* const send = cyclones_own<decltype(ddsrt_sendmsg)>("ddsrt_sendmsg");
  const dds_return_t result = send(sock, msg, flags | MSG_DONTWAIT, sent);
  if (result != DDS_RETCODE_TRY_AGAIN || !takes_datagrams(sock)) return result;
  // If that fails too, the packet is lost, as any may be.
  send_apart(*msg, flags | MSG_DONTWAIT);
  *sent = 0;
  for (std::size_t i = 0; i < msg->msg_iovlen; ++i) {
    *sent += static_cast<ssize_t>(msg->msg_iov[i].iov_len);
  }
  return DDS_RETCODE_OK;
}

}  // namespace leash::ros
