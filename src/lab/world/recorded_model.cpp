#include "lab/world/recorded_model.h"

#include "lab/world/fake_policy.h"

namespace leash::lab {

RecordedModel::RecordedModel(const Scenario& scenario, NodeIndex server, server::Model& model,
                             records::Writer& records)
    : node_(scenario.nodes[server]), limits_(scenario.limits), model_(model), records_(records) {}

void RecordedModel::open(Instant now, server::ModelListener& listener) {
  listener_ = &listener;
  model_.open(now, *this);
}

void RecordedModel::start(Instant now, const server::ModelCall& call) {
  calls_[call.id] = {std::string(call.robot), call.boot, call.frame};
  records_.write(call.robot,
                 records::Work{node_.clock.reaches(now), node_.name, call.boot, call.frame, false});
  model_.start(now, call);
}

void RecordedModel::cancel(Instant now, server::CallId call) { model_.cancel(now, call); }

void RecordedModel::on_model_ready(Instant now, const std::string& version) {
  listener_->on_model_ready(now, version);
}

void RecordedModel::on_model_lost(Instant now) { listener_->on_model_lost(now); }

void RecordedModel::on_model_done(Instant now, server::CallId id,
                                  Result<wire::ModelOutput> output) {
  const Call call = std::move(calls_.extract(id).mapped());
  const Duration at = node_.clock.reaches(now);
  records_.write(call.robot, records::Work{at, node_.name, call.boot, call.frame, true});
  if (output) {
    records_.write(call.robot, records::Answer{at,
                                               node_.name,
                                               call.boot,
                                               call.frame,
                                               output->version().name(),
                                               is_spoilt(*output, limits_),
                                               Duration(output->step_us()),
                                               {output->values().begin(), output->values().end()}});
  }
  listener_->on_model_done(now, id, std::move(output));
}

}  // namespace leash::lab
