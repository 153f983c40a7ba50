#include "lab/sim/relay_machine.h"

#include <algorithm>

#include "host/relay/load_period.h"

namespace leash::sim {
namespace {

constexpr Duration kMischiefPeriod = 17ms;

}  // namespace

void RelayMachine::boot() {
  const lab::RelayGroup& group = shard_.scenario.relays;
  relay::Options options{.name = node_.name,
                         .address = node_.name,
                         .relays = first_relays(),
                         .max_wait = group.max_wait,
                         .uplink = group.uplink_all ? relay::Uplink::kAll : relay::Uplink::kPaced};
  options.on_plan = [this](const wire::Plan& plan) { record(plan); };
  drive(relay_.emplace(now(), std::move(options), misbehaviour_, random_()));
  port_.processor().take_busy_share(time());
  load_timer_.set(time() + host::kLoadPeriod);
}

void RelayMachine::report_load() {
  relay_->on_load(now(), port_.processor().take_busy_share(time()));
  load_timer_.set(time() + host::kLoadPeriod);
}

void RelayMachine::halt() {
  relay_.reset();
  misbehaviour_.forget();
}

void RelayMachine::settle() {
  Machine::settle();
  double share = 0;
  for (const lab::Fault& fault : shard_.scenario.faults) {
    if (fault.kind == lab::FaultKind::kMisbehave && fault.strikes(index_) &&
        fault.in_force(time()) > 0) {
      share = std::max(share, fault.share);
    }
  }
  misbehaviour_.set_share(share);
  mischief_timer_.set(relay_ && share > 0 ? time() : kNoTime);
}

void RelayMachine::make_mischief() {
  misbehaviour_.send_old_plans();
  mischief_timer_.set(time() + kMischiefPeriod);
}

void RelayMachine::record(const wire::Plan& plan) {
  shard_.records.write(plan.robot(),
                       records::Plan{time(), node_.name, BootId{plan.frame().boot()},
                                     Epoch{plan.epoch()}, FrameNumber{plan.frame().number()}});
}

}  // namespace leash::sim
