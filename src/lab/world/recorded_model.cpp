#include "lab/world/recorded_model.h"

#include <cmath>

#include "base/time.h"
#include "lab/world/fake_policy.h"

namespace leash::lab {

RecordedModel::RecordedModel(const Scenario& scenario, NodeIndex server, server::Model& model,
                             records::Writer& records)
    : node_(scenario.nodes[server]),
      limits_(scenario.limits),
      group_(scenario.server_group(server)),
      model_(model),
      records_(records) {}

void RecordedModel::open(Instant now, server::ModelListener& listener) {
  listener_ = &listener;
  model_.open(now, *this);
}

void RecordedModel::start(Instant now, const server::ModelCall& call) {
  if (call.trial) return model_.start(now, call);
  share_time(now);
  Call& recorded = calls_[call.id] = {.started = now};
  // This stands if the call never ends. It may then have shared the model with a call in each slot.
  const auto share_ppm = static_cast<std::uint32_t>(1'000'000 * group_.real_slots() / group_.slots /
                                                    std::ssize(call.rows));
  for (const server::ModelRow& row : call.rows) {
    recorded.rows.push_back({std::string(row.robot), row.boot, row.frame});
    records_.write(row.robot, records::Work{node_.clock.reaches(now), node_.name, row.boot,
                                            row.frame, false, share_ppm});
  }
  model_.start(now, call);
}

void RecordedModel::cancel(Instant now, server::CallId call) { model_.cancel(now, call); }

void RecordedModel::on_model_ready(Instant now, const std::string& version) {
  listener_->on_model_ready(now, version);
}

void RecordedModel::on_model_lost(Instant now) { listener_->on_model_lost(now); }

void RecordedModel::on_model_done(Instant now, server::CallId id, server::ModelOutputs outputs) {
  share_time(now);
  if (const auto ended = calls_.extract(id)) {
    const Call& call = ended.mapped();
    const Duration at = node_.clock.reaches(now);
    const double share = now > call.started ? call.slot_s / to_seconds(now - call.started) : 1;
    const auto share_ppm =
        static_cast<std::uint32_t>(std::lround(1e6 * share / static_cast<double>(outputs.size())));
    for (std::size_t i = 0; i < outputs.size(); ++i) {
      const auto& [robot, boot, frame] = call.rows.at(i);
      records_.write(robot, records::Work{at, node_.name, boot, frame, true, share_ppm});
      const server::RowOutput& output = outputs[i];
      if (!output) continue;
      const bool is_wrong = group_.flaws.wrongs(
          node_.clock.reaches(call.started), static_cast<int>(i), static_cast<int>(outputs.size()));
      records_.write(robot, records::Answer{at,
                                            node_.name,
                                            boot,
                                            frame,
                                            output->version().name(),
                                            is_spoilt(*output, limits_) || is_wrong,
                                            Duration(output->step_us()),
                                            {output->values().begin(), output->values().end()}});
    }
  }
  listener_->on_model_done(now, id, std::move(outputs));
}

void RecordedModel::share_time(Instant now) {
  const Instant since = std::exchange(shared_until_, now);
  for (auto& [id, call] : calls_) {
    call.slot_s += to_seconds(now - since) *
                   std::min(1.0, group_.real_slots() / static_cast<double>(calls_.size()));
  }
}

}  // namespace leash::lab
