#include "server/pod/rack.h"

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <tuple>

#include "base/random.h"
#include "base/time.h"
#include "wire/stamp.h"

namespace leash::server {

Rack::Rack(std::span<Model* const> models, Gpu::Owner& owner, const Options& options,
           std::uint64_t seed) {
  Random random(seed);
  for (Model* model : models) {
    const std::size_t place = gpus_.size();
    const bool is_named = place < options.gpu_names.size();
    gpus_.emplace_back(is_named ? options.gpu_names[place] : std::to_string(place), *model, owner,
                       options, static_cast<double>(place) / static_cast<double>(models.size()),
                       random());
  }
}

void Rack::survey(Instant now) {
  using State = GpuView::State;
  take_medians(now);
  for (Gpu& gpu : gpus_) gpu.standing = gpu.state(now, usual_call());
  // With no better GPU, the relays must see how these fail.
  const bool any_well = std::ranges::count(gpus_, State::kServing, &Gpu::standing) > 0;
  best_ = any_well ? State::kServing : State::kFailing;
  worth_ = slots_ = hung_slots_ = may_return_ = 0;
  for (const Gpu& gpu : gpus_) {
    const int slots = gpu.model().capacity().slots;
    if (gpu.standing == State::kHung) hung_slots_ += slots;
    if (gpu.may_return(now)) may_return_ += slots;
    if (!takes_rows(gpu)) continue;
    slots_ += slots;
    worth_ += slots * worth_of(gpu.model());
  }
  choose_version();
}

// Of two GPUs, the quicker is the usual one. It takes as many rows as any, since relays sort pods
// by that, and single GPUs often lose their proofs for a moment.
void Rack::take_medians(Instant now) {
  std::vector<const MeasuredModel*> timed;
  std::size_t rows = 1;
  for (const Gpu& gpu : gpus_) {
    const GpuView::State state = gpu.state(now, 0s);
    const bool is_well = state == GpuView::State::kServing || state == GpuView::State::kHung;
    if (!is_well || gpu.model().timed() == 0) continue;
    timed.push_back(&gpu.model());
    rows = std::max(rows, gpu.model().call_times().size());
  }
  if (timed.empty()) return;
  // Zero stands for no value.
  const auto median = [&](auto of) {
    std::vector<decltype(of(*timed.front()))> values;
    values.reserve(timed.size());
    for (const MeasuredModel* model : timed) values.push_back(of(*model));
    std::erase(values, typename decltype(values)::value_type{});
    std::ranges::sort(values);
    return values.at((values.size() - 1) / 2);
  };
  using Each = const MeasuredModel&;
  timed_ = median([](Each model) { return model.timed(); });
  copies_ = median([](Each model) { return model.copies(); });
  usual_.resize(rows);
  for (std::size_t i = 0; i < usual_.size(); ++i) {
    usual_[i] = median([&](Each model) {
      return i < model.call_times().size() ? std::max<Duration>(model.call_times()[i], 1us) : 0s;
    });
  }
}

void Rack::choose_version() {
  const auto support = [&](const std::string& version) {
    const auto has_it = [&](const Gpu& gpu) { return gpu.version == version; };
    const auto serves_it = [&](const Gpu& gpu) { return has_it(gpu) && takes_rows(gpu); };
    return std::tuple(!version.empty(), std::ranges::count_if(gpus_, serves_it),
                      std::ranges::count_if(gpus_, has_it));
  };
  for (const Gpu& gpu : gpus_) {
    if (gpu.version != version_ && support(gpu.version) > support(version_)) version_ = gpu.version;
  }
}

// A relay that lies needs a large share of the pod's rows for this, and costs it one GPU at most.
void Rack::on_wrong_plan(Instant now, LinkId asker, std::uint64_t request) {
  constexpr double kMostWrongShare = 0.35;
  const auto author =
      std::ranges::find_if(gpus_, [&](Gpu& gpu) { return gpu.on_wrong_plan(asker, request); });
  if (author == gpus_.end() || author->wrong_share() < kMostWrongShare) return;
  const auto is_better = [&](const Gpu& gpu) {
    return takes_rows(gpu) && gpu.wrong_share() < author->wrong_share() / 4;
  };
  if (std::ranges::none_of(gpus_, [&](const Gpu& gpu) { return gpu.is_aside(now); }) &&
      std::ranges::any_of(gpus_, is_better)) {
    author->set_aside(now);
  }
}

int Rack::free_slots(Instant now) const {
  int free = 0;
  for (const Gpu& gpu : gpus_) free += takes_rows(gpu) ? gpu.free_slots(now) : 0;
  return free;
}

Instant Rack::foresee_start(Instant now, int ahead) const {
  std::vector<Instant> frees;
  for (const Gpu& gpu : gpus_) {
    if (takes_rows(gpu)) gpu.foresee_free_slots(now, frees);
  }
  if (frees.empty()) return kNever;
  const auto [rounds, nth] = std::div(ahead / usual_rows(), static_cast<int>(frees.size()));
  std::ranges::nth_element(frees, frees.begin() + nth);
  return frees[static_cast<std::size_t>(nth)] + rounds * usual_call();
}

int Rack::usual_rows() const {
  return std::clamp(static_cast<int>(std::lround(planned_.get())), 1,
                    static_cast<int>(usual_.size()));
}

Duration Rack::price_of(int rows) const { return time_of(usual_, rows) / rows; }

double Rack::worth_of(const MeasuredModel& model) const {
  const CallTimes own = model.call_times();
  if (own.front() == 0s || usual_call() == 0s) return 1;
  const int rows = rows_in_step(own, usual_, usual_rows());
  return to_seconds(price_of(usual_rows())) * rows /
         to_seconds(model.period_of(time_of(own, rows)));
}

void Rack::describe(wire::Offer& offer) const {
  for (const Duration time : usual_) offer.add_call_us(wire::to_wire(time));
  offer.set_timed(timed_);
  offer.set_batches_cheapen(usual_.size() > 1 && copies_ > 1);
  offer.set_gpus(gpus_.size());
  offer.set_gpus_serving(std::ranges::count(gpus_, GpuView::State::kServing, &Gpu::standing));
}

void Rack::describe(View& view) const {
  view.slots = slots_;
  view.call_times = usual_;
  view.copies = copies_;
  for (const Gpu& gpu : gpus_) {
    const GpuView& one = view.gpus.emplace_back(gpu.view());
    if (!takes_rows(gpu)) continue;
    view.busy_slots += one.busy_slots;
    view.known_rows = std::max(view.known_rows, one.known_rows);
  }
}

}  // namespace leash::server
