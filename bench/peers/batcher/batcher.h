// Triton's part, in each server's place: one queue, from which every idle GPU of the pod takes a
// batch. No batch has a known row.
#pragma once

#include <algorithm>
#include <deque>
#include <list>
#include <utility>
#include <vector>

#include "../answer.h"
#include "endpoint.h"
#include "lab/world/pod.h"

namespace leash::peers {

class Batcher final : public Endpoint {
 public:
  Batcher(Instant now, const Setup& setup, records::Writer& records, Random& random)
      : Endpoint(setup, kWiredWindowBytes, {}),
        pod_(setup.scenario, setup.node, records,
             [&](lab::NodeIndex gpu) {
               return std::make_shared<lab::Gpu>(setup.scenario, gpu, random());
             }),
        largest_(std::min(setup.settings.batch, setup.scenario.server_group(setup.node).batch)) {
    for (server::Model* model : pod_.models()) model->open(now, gpus_.emplace_back(*this, *model));
  }

 private:
  struct Job {
    LinkId caller;
    std::uint64_t id;
    wire::Request request;
    Instant came;
    Instant refused_at;
  };

  struct Instance final : server::ModelListener {
    Instance(Batcher& of, server::Model& its) : batcher(of), model(its) {}

    void on_model_ready(Instant /*now*/, const std::string& /*version*/) override { ready = true; }
    void on_model_lost(Instant /*now*/) override { ready = false; }
    void on_model_done(Instant now, server::CallId /*call*/,
                       server::ModelOutputs outputs) override {
      const std::vector<Job> jobs = std::exchange(batch, {});
      for (std::size_t row = 0; row < jobs.size(); ++row) {
        batcher.answer(now, jobs[row], std::move(outputs[row]));
      }
    }
    [[nodiscard]] bool is_idle() const { return ready && batch.empty(); }

    Batcher& batcher;
    server::Model& model;
    bool ready = false;
    std::vector<Job> batch;
  };

  void on_call(Instant now, LinkId link, Call call) override {
    const Settings& settings = setup_.settings;
    const Instant refused_at =
        std::min(now + settings.timeout_ms * 1ms, clock().read(call.header.stale_at));
    const bool is_urgent = settings.priority && call.header.is_moving;
    const auto job = queue_.insert(is_urgent ? std::next(queue_.begin(), urgent_) : queue_.end(),
                                   {{link, call.header.id, {}, now, refused_at}, is_urgent});
    job->request.ParseFromString(call.body);
    urgent_ += is_urgent ? 1 : 0;
  }

  void work(Instant now) override {
    pod_.on_timer(now);
    for (auto job = queue_.begin(); job != queue_.end();) {
      const auto current = job++;
      if (current->refused_at <= now) answer(now, dequeue(current), fail("it waited too long"));
    }
    for (Instance& gpu : gpus_) {
      if (gpu.is_idle() && batch_due() <= now) start(now, gpu);
    }
  }

  [[nodiscard]] int preferred() const {
    const int size = setup_.settings.preferred;
    return size > 0 ? std::min(size, largest_) : largest_;
  }

  // For a GPU that is idle.
  [[nodiscard]] Instant batch_due() const {
    if (queue_.empty()) return kNever;
    if (std::ssize(queue_) >= preferred()) return Instant::min();
    return std::ranges::min_element(queue_, {}, &Job::came)->came + setup_.settings.delay_ms * 1ms;
  }

  // Every size from the preferred one to the largest counts as preferred.
  void start(Instant now, Instance& gpu) {
    while (!queue_.empty() && std::ssize(gpu.batch) < largest_) {
      gpu.batch.push_back(dequeue(queue_.begin()));
    }
    std::deque<wire::Observation> observations;
    std::vector<server::ModelRow> rows;
    for (const Job& job : gpu.batch) {
      observations.emplace_back().ParseFromString(job.request.observation());
      const wire::FrameId& frame = job.request.frame();
      rows.push_back({job.request.robot(), BootId{frame.boot()}, FrameNumber{frame.number()},
                      observations.back()});
    }
    gpu.model.start(now, {server::CallId{++calls_}, rows});
  }

  void answer(Instant now, const Job& job, server::RowOutput output) {
    if (!output) return reply(now, job.caller, {{job.id}});
    const std::string& name = setup_.scenario.nodes[setup_.node].name;
    reply(now, job.caller, {{job.id}, answer_to(job.request, name, std::move(output))});
  }

  [[nodiscard]] Instant next_work() const override {
    Instant next = pod_.next_timer();
    for (const Job& job : queue_) next = std::min(next, job.refused_at);
    return std::ranges::any_of(gpus_, &Instance::is_idle) ? std::min(next, batch_due()) : next;
  }
  [[nodiscard]] bool owes_replies() const override {
    return !queue_.empty() ||
           std::ranges::any_of(gpus_, [](const Instance& gpu) { return !gpu.batch.empty(); });
  }

  struct Queued : Job {
    bool is_urgent;
  };
  Job dequeue(std::list<Queued>::iterator place) {
    urgent_ -= place->is_urgent ? 1 : 0;
    Job job = std::move(static_cast<Job&>(*place));
    queue_.erase(place);
    return job;
  }

  lab::Pod pod_;
  int largest_;
  std::deque<Instance> gpus_;
  std::list<Queued> queue_;  // The urgent jobs come first.
  int urgent_ = 0;
  std::uint64_t calls_ = 0;
};

}  // namespace leash::peers
