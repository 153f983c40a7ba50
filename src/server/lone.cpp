// A server of one GPU. It lends whole slots, and relays form the batches.
#include <algorithm>
#include <utility>

#include "server/lender.h"
#include "server/logic.h"
#include "server/measured_model.h"
#include "server/slots.h"
#include "wire/stamp.h"

namespace leash::server {
namespace {

// A batch starts without its missing rows once no piece of one has come for this long. One that is
// sent ahead has more patience, since its rows mostly gather while the last call runs.
Duration row_gap(const Call& call) { return call.may_wait ? 10ms : 3ms; }

class Lone final : public Logic, private ModelListener {
 public:
  Lone(Instant now, const Options& options, wire::Network& network, Model& model,
       std::uint64_t seed)
      : Logic(now, options, network, model.sensors(), 1, seed),
        model_(model, *this, {options.slots, options.max_batch}, ~seed, options.warn),
        slots_(options.slots),
        lender_(borrowers_, slots_, seed),
        phase_(Random(seed + 1).uniform(0, 1)) {}

  void on_timer(Instant now) override {
    model_.on_timer(now);
    for (Slot& slot : slots_) {
      if (slot.call && now >= slot.call->next_change()) tend(now, slot, *slot.call);
      if (now >= slot.spare_at) {
        slot.spare_at = kNever;
        slot.spare = true;
        if (slots_.spare() == 1) borrowers_.offer_to_all(now, slot.lent_to);
      }
    }
    if (now >= next_overlap()) borrowers_.offer_to_holder(now, slots_.overlap(now).lent_to);
    if (borrowers_.is_due(now)) {
      lender_.note_loans();
      borrowers_.maintain(now, slots_.begin()->lent_to);
      if (review_slots(now)) borrowers_.offer_to_all(now);
      lender_.lend(now);
    }
    serve_waiting(now);
    Logic::on_timer(now);
  }

  [[nodiscard]] Instant next_timer() const override {
    return std::min(
        {borrowers_.next_timer(), model_.next_timer(), slots_.next_change(), next_overlap()});
  }

  ModelListener& model(std::size_t /*gpu*/) override { return model_; }

  void on_version(Instant /*now*/, std::size_t /*gpu*/, const std::string& version) override {
    borrowers_.set_version(version);
  }

 private:
  void describe(View& view) const override {
    view.slots = model_.capacity().slots;
    view.call_times = model_.call_times();
    view.copies = model_.copies();
    view.known_rows = model_.known_rows();
    view.busy_slots = std::min(slots_.busy(), view.slots);
  }

  void describe(Instant now, const Borrower& to, wire::Offer& offer) const override {
    for (const Duration time : model_.call_times()) offer.add_call_us(wire::to_wire(time));
    offer.set_slots(model_.capacity().slots);
    offer.set_timed(model_.timed());
    offer.set_batches_cheapen(model_.call_times().size() > 1 && model_.copies() > 1);
    slots_.describe(now, to.link(), offer);
  }

  [[nodiscard]] bool lends_to(const Borrower& relay) const override {
    return slots_.lends_to(relay.link());
  }

  // A server that batches has fewer and fuller calls by design.
  [[nodiscard]] int slots_configured() const override {
    return model_.capacity().rows > 1 ? model_.capacity().slots : slots_.most();
  }

  [[nodiscard]] bool is_idle() const override { return slots_.busy() == 0; }

  void on_need(Instant now, Borrower& from, bool is_news) override {
    if (is_news) lender_.lend(now, &from);
    if (from.starves()) model_.join_early(now);
  }

  [[nodiscard]] Instant next_overlap() const {
    return slots_.can_overlap() ? model_.wants_next_at() : kNever;
  }

  void tend(Instant now, Slot& slot, Call& call) {
    if (call.gathering()) return start(now, slot, call);
    if (now >= call.cancel_at()) return cancel(now, call);
    // Its relay must send nothing more ahead.
    call.usual = 0s;
    borrowers_.offer_to_holder(now, slot.lent_to);
  }

  // Hands back the waiting rows that could not end in time, and starts the calls that have a slot.
  void serve_waiting(Instant now) {
    std::vector<std::pair<LinkId, wire::Answer>> refusals;
    for (Call& call : slots_.waiting()) {
      std::erase_if(call.rows, [&](const Row& row) {
        if (borrowers_.has_model() && serves(row.version) && now < call.gives_up_at(row))
          return false;
        refusals.emplace_back(call.asker, row.answer);
        return true;
      });
    }
    std::erase_if(slots_.waiting(), [](const Call& call) { return call.rows.empty(); });
    while (Slot* slot = slots_.seat_next(now)) {
      if (slot->call && now >= slot->call->start_by) start(now, *slot, *slot->call);
    }
    for (auto& [link, answer] : refusals) {
      if (Borrower* to = borrowers_.find(link)) hand_back(now, *to, answer, wire::Answer::REFUSED);
    }
  }

  // A piece has come, so a batch's next row is on its way, unless a later call has begun.
  void on_piece(Instant now, const Borrower& from) override {
    for (Slot& slot : slots_) {
      if (!slot.call || !slot.call->gathering() || slot.call->asker != from.link()) continue;
      Call& call = *slot.call;
      if (from.requests.back() >= call.batch + call.rows.size() + call.awaited) continue;
      // Parts come a window at a time.
      call.start_by = std::min(now + row_gap(call) + from.round_trip, call.wanted_until());
    }
  }

  void on_request(Instant now, Borrower& from, wire::Request& request) override {
    Call* call = slots_.find(from.link(), request.call());
    Slot* slot = call != nullptr          ? slots_.running(call->id)
                 : borrowers_.is_shadow() ? slots_.any_idle()
                                          : slots_.idle_for(from.link());
    const bool has_room =
        call != nullptr ? call->gathering() && call->awaited > 0
                        : slot != nullptr || (request.may_wait() && slots_.can_wait(from.link()));

    std::optional<Row> row = admit(now, from, request, has_room);
    if (!row) return;
    if (call == nullptr) call = &open_call(slot, from, request);
    call->rows.push_back(std::move(*row));
    call->last_row_came = now;
    call->waited = 0s;
    call->start_by = --call->awaited == 0 ? now : now + row_gap(*call);
    if (slot == nullptr) return model_.prepare(call->rows.back().observation);
    if (call->awaited == 0) start(now, *slot, *call);

    if (!std::exchange(slot->spare, false)) return;
    if (slots_.spare() == 0) return borrowers_.offer_to_all(now, from.link());
    borrowers_.offer_to_holder(now, slot->lent_to, from.link());
  }

  // With no slot, it waits for one.
  Call& open_call(Slot* slot, const Borrower& from, const wire::Request& request) {
    const auto most = static_cast<std::uint32_t>(request.call() == 0 ? 1 : model_.capacity().rows);
    const std::uint32_t rows = std::clamp(request.rows(), 1U, most);
    Call call{.id = CallId{++calls_},
              .asker = from.link(),
              .batch = request.call(),
              .awaited = rows,
              .may_wait = request.may_wait(),
              .usual = usual_time(rows)};
    if (slot == nullptr) return slots_.waiting().emplace_back(std::move(call));
    slot->spare_at = kNever;
    return slot->call.emplace(std::move(call));
  }

  // Zero if no call should be sent ahead. A slot that overlaps its calls is offered early anyway.
  [[nodiscard]] Duration usual_time(std::size_t rows) const {
    const std::vector<Duration>& times = model_.call_times();
    const Duration time = times[std::min(rows, times.size()) - 1];
    return model_.capacity().overlap || time > kLongestBudget ? 0s : time;
  }

  void start(Instant now, Slot& slot, Call& call) {
    call.start_by = kNever;
    call.started = now;
    call.usual = usual_time(call.rows.size());
    if (call.rows.size() > 1) {
      model_.hasten_trial(std::exchange(phase_, 0));
      if (model_.trial_follows()) call.then = call.usual;
    }
    // The model may have gone, or the rows been cancelled, while they gathered.
    if (!borrowers_.has_model() || call.wanted_until() <= now) {
      return finish(now, slot, ModelOutputs(call.rows.size(), fail("never started")));
    }
    std::vector<ModelRow> rows;
    rows.reserve(call.rows.size());
    for (const Row& row : call.rows) rows.push_back(row.for_model());
    model_.start(now, {.id = call.id,
                       .rows = rows,
                       .budget = call.wanted_until() - now,
                       .slow_frame = std::ranges::any_of(call.rows, &Row::slow_frame)});
  }

  void on_cancel(Instant now, LinkId link, std::uint64_t request) override {
    const auto recall = [&](Call& call) {
      if (call.asker != link) return;
      for (Row& row : call.rows) {
        if (row.answer.request() == request) row.wanted_until = std::min(row.wanted_until, now);
      }
      if (now >= call.cancel_at()) cancel(now, call);
    };
    std::ranges::for_each(slots_.waiting(), recall);
    for (Slot& slot : slots_) {
      if (slot.call) recall(*slot.call);
    }
  }

  void cancel(Instant now, Call& call) {
    if (!std::exchange(call.cancelled, true)) model_.cancel(now, call.id);
  }

  void on_model_ready(Instant now, const std::string& /*version*/) override {
    borrowers_.on_model_ready(now);
  }

  void on_model_lost(Instant now) override { borrowers_.on_model_lost(now); }

  void on_model_done(Instant now, CallId id, ModelOutputs outputs) override {
    if (Slot* slot = slots_.running(id)) finish(now, *slot, std::move(outputs));
  }

  // Follows the model's limit, and gives it an idle slot if it is due for a trial. True if the
  // relays should hear of a change.
  bool review_slots(Instant now, Duration foreseen = {}) {
    const bool resized = slots_.resize(model_.capacity().slots);
    Slot* idle = borrowers_.serving() ? slots_.any_idle() : nullptr;
    if (idle == nullptr || !model_.start_trial(now, CallId{calls_ + 1})) return resized;
    *idle = {.lent_to = idle->lent_to,
             .call = Call{.id = CallId{++calls_}, .started = now, .usual = foreseen},
             .spare = false};
    return true;
  }

  void finish(Instant now, Slot& slot, ModelOutputs outputs) {
    Call call = slot.finish(now);
    const LinkId holder = slot.lent_to;
    const bool changed = review_slots(now, call.then);
    const Duration took = now - call.started - model_.waited();
    const Duration waited = call.waited + model_.waited();
    view_.worked += took;
    // The model works on while the answers leave.
    serve_waiting(now);
    Borrower* asker = borrowers_.find(call.asker);
    for (std::size_t i = 0; i < call.rows.size(); ++i) {
      Row& row = call.rows[i];
      wire::Envelope message;
      wire::Answer& answer = *message.mutable_answer() = settle(now, row, std::move(outputs[i]));
      answer.set_waited_us(wire::to_wire(waited));
      answer.set_took_us(wire::to_wire(std::max<Duration>(took, 0s)));
      // An offer in an earlier answer would say that the later rows had been lost.
      if (asker != nullptr && i + 1 == call.rows.size())
        borrowers_.fill_offer(now, *asker, *answer.mutable_offer());
      if (asker != nullptr) asker->repeater.send(now, asker->channel, message, row.wanted_until);
      if (i == 0 && answer.outcome() != wire::Answer::FAILED) {
        answer.set_call_us(wire::to_wire(now - call.started));
        answer.set_call_rows(call.rows.size());
      }
      if (answer.has_output() || answer.call_us() > 0) {
        borrowers_.send_copy(now, call.asker, row.standby, message);
      }
    }
    changed ? borrowers_.offer_to_all(now, call.asker)
            : borrowers_.offer_to_holder(now, holder, call.asker);
  }

  MeasuredModel model_;
  Slots slots_;
  Lender lender_;
  // Servers that began together would otherwise all stop for their trials at once.
  double phase_;
  std::uint64_t calls_ = 0;
};

}  // namespace

std::unique_ptr<Logic> make_lone(Instant now, const Options& options, wire::Network& network,
                                 Model& model, std::uint64_t seed) {
  return std::make_unique<Lone>(now, options, network, model, seed);
}

}  // namespace leash::server
