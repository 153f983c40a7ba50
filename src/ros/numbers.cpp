#include "ros/numbers.h"

#include <dds/dds.h>
#include <dds/ddsi/ddsi_serdata.h>
#include <dds/ddsi/ddsi_serdata_default.h>
#include <dds/ddsi/q_protocol.h>
#include <dds/ddsi/q_radmin.h>
#include <dlfcn.h>

#include <atomic>

namespace leash::ros {
namespace {

std::atomic<bool> numbered = false;
thread_local std::uint64_t last_taken = 0;

// The number rides in `twrite`, which only a writer uses.
ddsi_serdata* from_packets(const ddsi_sertype* type, ddsi_serdata_kind kind, const nn_rdata* parts,
                           std::size_t size) {
  ddsi_serdata* message = ddsi_serdata_ops_cdr_nokey.from_ser(type, kind, parts, size);
  if (message == nullptr) return nullptr;
  // Cyclone has put the header in this computer's byte order.
  const auto& header = *reinterpret_cast<const Data_DataFrag_common_t*>(
      NN_RMSG_PAYLOADOFF(parts->rmsg, NN_RDATA_SUBMSG_OFF(parts)));
  message->twrite.v = std::int64_t{header.writerSN.high} << 32 | header.writerSN.low;
  return message;
}

bool to_sample(const ddsi_serdata* message, void* sample, void** buffer, void* limit) {
  last_taken = static_cast<std::uint64_t>(message->twrite.v);
  return ddsi_serdata_ops_cdr_nokey.to_sample(message, sample, buffer, limit);
}

}  // namespace

bool messages_are_numbered() { return numbered; }
std::uint64_t number_of_last_taken() { return last_taken; }

extern "C" void ddsi_sertype_init(ddsi_sertype* tp, const char* type_name,
                                  const ddsi_sertype_ops* sertype_ops,
                                  const ddsi_serdata_ops* serdata_ops, bool topickind_no_key) {
  static auto* const init =
      reinterpret_cast<decltype(&ddsi_sertype_init)>(dlsym(RTLD_NEXT, "ddsi_sertype_init"));
  static const ddsi_serdata_ops with_numbers = [] {
    ddsi_serdata_ops ops = ddsi_serdata_ops_cdr_nokey;
    ops.from_ser = from_packets;
    ops.to_sample = to_sample;
    return ops;
  }();
  // Every ROS message is of this kind.
  const bool plain = serdata_ops == &ddsi_serdata_ops_cdr_nokey;
  if (plain) numbered = true;
  init(tp, type_name, sertype_ops, plain ? &with_numbers : serdata_ops, topickind_no_key);
}

}  // namespace leash::ros
