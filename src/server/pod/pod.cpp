// A server of several GPUs. Relays send single frames on credit, which wait in one queue, and each
// GPU takes a batch as it falls idle. docs/pods.md explains it.
#include <algorithm>
#include <map>
#include <optional>
#include <ranges>
#include <utility>

#include "server/logic.h"
#include "server/pod/governor.h"
#include "server/pod/queue.h"
#include "server/pod/rack.h"
#include "server/pod/whole_slots.h"
#include "wire/stamp.h"

namespace leash::server {
namespace {

// While more than one slot in so many is idle, no batch waits to fill and rows beyond a
// relay's credit may run.
constexpr int kOneIdleIn = 4;
constexpr Duration kInUseFor = 1s;  // After a request.

// Any relay may send any number.
double believable(float number) { return number > 0 ? std::clamp<double>(number, 1e-6, 1e6) : 0; }

std::optional<Instant> vouched_since(Instant now, const wire::Request& request) {
  if (!request.has_suspect_us()) return std::nullopt;
  return request.suspect_us() == 0 ? Instant::min() : now - Duration(request.suspect_us());
}

class Pod final : public Logic, private Gpu::Owner {
 public:
  Pod(Instant now, const Options& options, wire::Network& network, std::span<Model* const> models,
      std::uint64_t seed)
      : Logic(now, options, network, models.front()->sensors(), static_cast<int>(models.size()),
              seed),
        rack_(models, *this, options, ~seed),
        divided_(now),
        counted_(now) {
    if (options.max_batch < kLeastBatch && options.sites.empty())
      whole_.emplace(borrowers_, options.slots * static_cast<int>(models.size()), seed);
  }

  ModelListener& model(std::size_t gpu) override { return rack_.gpus()[gpu].model(); }

  void on_version(Instant now, std::size_t gpu, const std::string& version) override {
    rack_.gpus()[gpu].version = version;
    survey(now);
  }

  void on_timer(Instant now) override {
    count_waits(now);
    for (Gpu& gpu : rack_.gpus()) gpu.on_timer(now);
    if (borrowers_.is_due(now)) {
      borrowers_.maintain(now, whole_ ? whole_->loans.begin()->lent_to : LinkId{});
      std::erase_if(tabs_, [&](const auto& tab) { return borrowers_.find(tab.first) == nullptr; });
      survey(now);
      whole_ ? whole_->lender.lend(now) : give_credit(now);
      for (Gpu& gpu : rack_.gpus()) offer_trial(now, gpu);
    }
    serve(now);
    Logic::on_timer(now);
  }

  [[nodiscard]] Instant next_timer() const override {
    Instant next = std::min(borrowers_.next_timer(), serve_at_);
    for (const Gpu& gpu : rack_.gpus()) next = std::min(next, gpu.next_timer());
    return next;
  }

 private:
  [[nodiscard]] bool has_slack() const { return idle_ > std::max(1, rack_.slots() / kOneIdleIn); }

  // A hung call holds a whole slot for its own relay alone. Credit is for all, and must shrink.
  [[nodiscard]] int slots() const { return rack_.slots() + (whole_ ? rack_.hung_slots() : 0); }

  void survey(Instant now) {
    rack_.survey(now);
    if (rack_.version() != borrowers_.version()) borrowers_.set_version(rack_.version());
    if (whole_) whole_->loans.resize(slots());
    if ((slots() > 0) == borrowers_.has_model()) return;
    slots() > 0 ? borrowers_.on_model_ready(now) : borrowers_.on_model_lost(now);
  }

  void give_credit(Instant now) {
    const Duration elapsed = std::max<Duration>(now - std::exchange(divided_, now), 1ms);
    governor_.review(elapsed, rack_.worth());
    std::vector<Claim> claims;
    double asked = 0;
    for (const Borrower& relay : borrowers_.all()) {
      const wire::Need& need = relay.need;
      // A site whose line blinks keeps its credit, for as long as its links last.
      const auto stands_in = [&](const Borrower& other) {
        return other.site == relay.site && other.can_borrow(now) && other.need.ask().slots() > 0;
      };
      const bool counts = relay.can_borrow(now) ||
                          (!need.closed() && std::ranges::none_of(borrowers_.all(), stands_in));
      const bool asks = counts && borrowers_.serving() && !borrowers_.is_shadow();
      claims.push_back({.site = relay.site,
                        .slots = asks ? believable(need.ask().slots()) : 0,
                        .weight = std::max(1e-6, believable(need.ask().weight())),
                        .site_wants = believable(need.site().wanted() - need.site().own())});
      asked += claims.back().slots;
    }
    divide(governor_.lend(rack_.worth(), rack_.slots_that_may_return(), asked), claims);
    for (auto claim = claims.begin(); const Borrower& relay : borrowers_.all()) {
      Tab& tab = tabs_[relay.link()];
      tab.claim = *claim++;
      tab.meter.earn(elapsed, tab.claim.credit, tab.claim.site_credit, rack_.price_of(1));
    }
  }

  void on_need(Instant now, Borrower& from, bool is_news) override {
    if (whole_ && is_news) whole_->lender.lend(now, &from);
    if (!from.starves()) return;
    for (Gpu& gpu : rack_.gpus()) gpu.model().join_early(now);
  }

  void on_request(Instant now, Borrower& from, wire::Request& request) override {
    count_waits(now);
    Tab& tab = tabs_[from.link()];
    const bool doubted = request.slow_frame() || tab.suspects.is_guilty(now, request.robot());
    const bool alone =
        doubted || request.has_suspect_us() || tab.suspects.goes_alone(now, request.robot());
    const auto planned = static_cast<int>(
        std::clamp<std::size_t>(alone ? 1 : request.planned_rows(), 1, rack_.usual().size()));
    const bool overdrawn = is_overdrawn(from, request);
    const bool crowded = request.has_longest_queue_us() && idle_ == 0 &&
                         rack_.price_of(planned) * std::ssize(queue_.rows()) >
                             Duration(request.longest_queue_us()) * rack_.slots();
    // A robot whose frames hang the model would take one GPU after another.
    const bool has_room = !crowded && !(doubted && is_running(from, request.robot())) &&
                          (!overdrawn || (has_slack() && !tab.claim.capped));
    view_.overdrawn += overdrawn ? 1 : 0;
    if (!overdrawn && !crowded) governor_.on_row(rack_.price_of(planned));
    if (overdrawn && !has_room) tab.meter.on_refused(rack_.price_of(planned));
    std::optional<Row> row = admit(now, from, request, has_room);
    if (!row) return;
    if (!overdrawn) tab.meter.charge(rack_.price_of(planned));
    if (!overdrawn && !alone) rack_.on_planned(planned);

    const Instant useless = std::min(row->useless, row->wanted_until);
    // A robot that skips one frame hardly slows, and one that skips three comes to rest. Batches
    // are smaller than this while trials take half of the time, and then most frames find no GPU.
    const bool spreads_skips = governor_.could_carry_all() && planned >= kLeastBatch;
    const bool goes_first = tab.sent_back.erase(request.robot()) > 0 && spreads_skips;
    Seat seat = seat_for(now, goes_first ? now : useless - Duration(request.sooner_us()), useless,
                         planned, alone, rack_.usual(), rack_.slots());
    if (spreads_skips) {
      // Only if it goes back at once does the robot hear in time to send its very next frame.
      if (!goes_first && rack_.foresee_start(now, queue_.rows_due_by(seat.due)) > seat.gives_up) {
        tab.on_sent_back(request.robot());
        return hand_back(now, from, row->answer, wire::Answer::REFUSED);
      }
      seat.gives_up = seat.lingers_until;
    }
    tab.held[request.id()] = kNever;
    const PodRow& queued =
        queue_.add({std::move(*row), from.link(), seat, doubted, vouched_since(now, request)});
    for (Gpu& gpu : rack_.gpus()) {
      if (!rack_.takes_rows(gpu) && !doubted && !queued.vouched_since && gpu.is_rested(now))
        gpu.start(now, {queued}, /*is_copy=*/true);
    }
    rack_.gpus().front().model().prepare(queued.observation);
    serve(now);
  }

  [[nodiscard]] bool is_overdrawn(const Borrower& from, const wire::Request& request) const {
    if (borrowers_.is_shadow()) return false;
    if (!whole_) return tab_of(from).meter.overdrawn();
    // One call may wait for each slot that is lent.
    return std::ssize(tab_of(from).held) >= whole_->lent_to(from) * (request.may_wait() ? 2 : 1);
  }

  [[nodiscard]] bool is_running(const Borrower& relay, const std::string& robot) const {
    const auto is_its = [&](const PodRow& row) {
      return row.asker == relay.link() && row.answer.robot() == robot;
    };
    const auto has_it = [&](const auto& run) {
      return std::ranges::any_of(run.second.rows, is_its);
    };
    return std::ranges::any_of(
        rack_.gpus(), [&](const Gpu& gpu) { return std::ranges::any_of(gpu.runs(), has_it); });
  }

  void on_cancel(Instant now, LinkId link, std::uint64_t request) override {
    count_waits(now);
    hand_back_if(now, wire::Answer::CANCELLED, [&](const PodRow& row) {
      return row.asker == link && row.answer.request() == request;
    });
    for (Gpu& gpu : rack_.gpus()) gpu.recall(now, link, request);
    serve(now);
  }

  void on_wrong_plan(Instant now, LinkId link, std::uint64_t request) override {
    rack_.on_wrong_plan(now, link, request);
    on_changed(now);
  }

  void hand_back_if(Instant now, wire::Answer::Outcome outcome, const auto& goes_back) {
    for (PodRow& row : queue_.take_if(goes_back)) {
      Tab& tab = tabs_[row.asker];
      tab.held.erase(row.answer.request());
      if (outcome == wire::Answer::REFUSED) tab.on_sent_back(row.answer.robot());
      if (Borrower* to = borrowers_.find(row.asker)) hand_back(now, *to, row.answer, outcome);
    }
  }

  // Call it before the queue changes, or a GPU starts or ends a call.
  void count_waits(Instant now) {
    const Duration elapsed = now - std::exchange(counted_, now);
    if (idle_ == 0) governor_.on_waited(elapsed * std::ssize(queue_.rows()));
    if (gatherer_ != nullptr) gatherer_->gathered += elapsed;
  }

  void serve(Instant now) {
    serve_at_ = kNever;
    gatherer_ = nullptr;
    idle_ = rack_.free_slots(now);
    hand_back_if(now, wire::Answer::REFUSED,
                 [&](const PodRow& row) { return rack_.slots() == 0 || now >= row.seat.gives_up; });
    // The GPUs take turns to be asked first, so that all stay timed.
    const std::size_t count = rack_.gpus().size();
    for (std::size_t turn = 0, first = batches_; turn < count && !queue_.rows().empty(); ++turn) {
      Gpu& gpu = rack_.gpus()[(first + turn) % count];
      while (rack_.takes_rows(gpu) && gpu.free_slots(now) > 0 && feed(now, gpu)) --idle_;
    }
    for (const PodRow& row : queue_.rows()) serve_at_ = std::min(serve_at_, row.seat.gives_up);
  }

  // True if the GPU has taken a batch.
  bool feed(Instant now, Gpu& gpu) {
    // A GPU whose calls go ahead may never fall idle.
    if (gpu.model().lead() > 0s) offer_trial(now, gpu);
    if (gpu.free_slots(now) == 0) return true;
    auto [taken, not_before] = queue_.take_batch(now, gpu, rack_.usual(), !has_slack());
    if (taken.empty()) {
      serve_at_ = std::min(serve_at_, not_before);
      if (not_before != kNever) gatherer_ = &gpu;
      return false;
    }
    for (const PodRow& row : taken) tabs_[row.asker].held[row.answer.request()] = now;
    ++batches_;
    gpu.start(now, std::move(taken));
    return true;
  }

  void offer_trial(Instant now, Gpu& gpu) {
    if (!borrowers_.leaving()) gpu.start_trial(now);
  }

  void on_changed(Instant now) override {
    count_waits(now);
    survey(now);
    serve(now);
  }

  void on_ended(Instant now, Gpu& gpu, Gpu::Run run, ModelOutputs outputs, Duration took) override {
    count_waits(now);
    view_.worked += took;
    if (gpu.state(now, rack_.usual_call()) != gpu.standing) survey(now);
    offer_trial(now, gpu);
    // The GPU works on while the answers leave.
    serve(now);
    if (run.is_copy) return;
    for (std::size_t i = 0; i < run.rows.size(); ++i) {
      const auto is_askers = [&](const PodRow& row) { return row.asker == run.rows[i].asker; };
      const bool is_last = std::ranges::none_of(std::span(run.rows).subspan(i + 1), is_askers);
      answer(now, run, run.rows[i], std::move(outputs[i]), took, is_last);
    }
  }

  // The last answer to each relay speaks for the call. An offer in an earlier one would say that
  // the later rows had been lost.
  void answer(Instant now, const Gpu::Run& run, PodRow& row, RowOutput output, Duration took,
              bool is_last) {
    const std::size_t rows = run.rows.size();
    tabs_[row.asker].on_outcome(now, run, row, output, took, rack_.usual());
    wire::Envelope message;
    wire::Answer& answer = *message.mutable_answer() = settle(now, row, std::move(output));
    answer.set_waited_us(wire::to_wire(now - row.seat.came - took));
    answer.set_took_us(wire::to_wire(took));
    if (is_last) answer.set_call_rows(rows);
    if (Borrower* asker = borrowers_.find(row.asker)) {
      if (is_last) borrowers_.fill_offer(now, *asker, *answer.mutable_offer());
      asker->repeater.send(now, asker->channel, message, row.wanted_until);
    }
    if (is_last && answer.outcome() != wire::Answer::FAILED)
      answer.set_call_us(wire::to_wire(took));
    if (answer.has_output() || answer.call_us() > 0)
      borrowers_.send_copy(now, row.asker, row.standby, message);
  }

  [[nodiscard]] const Tab& tab_of(const Borrower& relay) const {
    static const Tab kNone;
    const auto tab = tabs_.find(relay.link());
    return tab == tabs_.end() ? kNone : tab->second;
  }

  void describe(Instant now, const Borrower& to, wire::Offer& offer) const override {
    rack_.describe(offer);
    offer.set_slots(slots_configured());
    const Tab& tab = tab_of(to);
    for (const std::uint64_t request : std::views::keys(tab.held)) offer.add_running(request);
    if (whole_) return whole_->describe(now, to, tab, idle_, rack_.usual_call(), offer);
    // A relay that has never asked for credit may be too old to know of it.
    if (!to.need.has_ask()) offer.set_serving(false);
    offer.mutable_credit()->set_slots(offer.serving() ? static_cast<float>(tab.claim.credit) : 0);
    // A pod that refuses a relay's rows must not seem the emptier to it, and draw yet more.
    const double load = governor_.load() + tab.meter.refused() / std::max(1, rack_.slots());
    offer.mutable_credit()->set_load(static_cast<float>(load));
  }

  void describe(View& view) const override {
    rack_.describe(view);
    view.queued = static_cast<int>(queue_.rows().size());
    view.mean_wait = governor_.wait();
    view.fill = governor_.fill();
    for (const Tab& tab : std::views::values(tabs_)) view.credit += tab.claim.credit;
  }

  [[nodiscard]] bool lends_to(const Borrower& relay) const override {
    if (whole_) return whole_->lent_to(relay) > 0;
    return tab_of(relay).claim.credit > 0 || relay.asked > relay.offered - kInUseFor;
  }

  [[nodiscard]] int slots_configured() const override { return std::max(1, slots()); }

  [[nodiscard]] bool is_idle() const override {
    return queue_.rows().empty() &&
           std::ranges::all_of(rack_.gpus(), [](const Gpu& gpu) { return gpu.runs().empty(); });
  }

  Rack rack_;
  Queue queue_;
  std::map<LinkId, Tab> tabs_;
  Governor governor_;
  std::optional<WholeSlots> whole_;
  Instant divided_;
  Instant counted_;
  Instant serve_at_ = kNever;
  Gpu* gatherer_ = nullptr;  // It is idle, and waits for its batch to fill.
  int idle_ = 0;             // Slots.
  std::size_t batches_ = 0;
};

}  // namespace

std::unique_ptr<Logic> make_pod(Instant now, const Options& options, wire::Network& network,
                                std::span<Model* const> models, std::uint64_t seed) {
  return std::make_unique<Pod>(now, options, network, models, seed);
}

}  // namespace leash::server
