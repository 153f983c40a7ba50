// The GPUs behind one server's process, which may be just one, and the records of their work.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "lab/world/gpu.h"
#include "lab/world/recorded_model.h"

namespace leash::lab {

class Pod {
 public:
  // `scenario` and `records` must outlive it.
  Pod(const Scenario& scenario, NodeIndex server, records::Writer& records,
      const std::function<std::shared_ptr<Gpu>(NodeIndex)>& make_gpu) {
    for (NodeIndex gpu = server; gpu < scenario.pod_of(server).end; ++gpu) {
      recorded_.emplace_back(scenario, gpu, *gpus_.emplace_back(make_gpu(gpu)), records);
    }
  }

  [[nodiscard]] std::vector<server::Model*> models() {
    std::vector<server::Model*> models;
    models.reserve(recorded_.size());
    for (RecordedModel& model : recorded_) models.push_back(&model);
    return models;
  }

  // As a Gpu's.
  [[nodiscard]] Instant next_timer() const {
    Instant next = kNever;
    for (const auto& gpu : gpus_) next = std::min(next, gpu->next_timer());
    return next;
  }
  void on_timer(Instant now) {
    for (const auto& gpu : gpus_) gpu->on_timer(now);
  }

 private:
  std::vector<std::shared_ptr<Gpu>> gpus_;
  std::deque<RecordedModel> recorded_;
};

}  // namespace leash::lab
