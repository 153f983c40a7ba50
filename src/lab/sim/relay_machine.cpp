#include "lab/sim/relay_machine.h"

namespace leash::sim {

void RelayMachine::boot() {
  const lab::RelayGroup& group = site_.scenario.relays;
  relay::Options options{.name = node_.name,
                         .address = node_.name,
                         .relays = first_relays(),
                         .max_wait = group.max_wait,
                         .uplink = group.uplink_all ? relay::Uplink::kAll : relay::Uplink::kPaced};
  options.on_plan = [this](const wire::Plan& plan) {
    site_.records.write(plan.robot(),
                        records::Plan{time(), node_.name, BootId{plan.frame().boot()},
                                      Epoch{plan.epoch()}, FrameNumber{plan.frame().number()}});
  };
  drive(relay_.emplace(now(), std::move(options), port_, random_()));
}

}  // namespace leash::sim
