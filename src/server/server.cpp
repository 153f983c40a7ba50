#include "server/server.h"

#include <algorithm>
#include <utility>

#include "base/random.h"
#include "server/borrower.h"
#include "server/lending.h"
#include "server/slots.h"
#include "wire/respite.h"
#include "wire/roster.h"
#include "wire/stamp.h"

namespace leash::server {
namespace {

constexpr std::size_t kRelaysWanted = 4;
// No answer is of use later than this after its request.
constexpr Duration kLongestBudget = 500ms;

}  // namespace

class Server::Logic {
 public:
  Logic(Instant now, Options options, wire::Network& network, Model& model, std::uint64_t seed)
      : network_(network),
        model_(model),
        roster_(options.name, options.relays, kRelaysWanted, network),
        slots_(options.slots),
        random_(seed),
        view_{.name = std::move(options.name), .slots = options.slots},
        next_lending_(now) {}

  void on_link_up(Instant now, LinkId link, const wire::Identity& peer) {
    if (!roster_.on_link_up(now, link, peer)) return;
    borrowers_.push_back({.channel = wire::Channel(network_, link), .name = peer.name});
    send_offer(now, borrowers_.back());
  }

  void on_link_down(LinkId link) {
    roster_.on_link_down(link);
    forget(link);
  }

  void on_datagram(Instant now, LinkId link, std::string_view datagram) {
    Borrower* from = find(link);
    if (from == nullptr) return;
    const auto received = from->channel.receive(datagram, inbox_);
    if (received == wire::Channel::Received::kNothingYet) return;
    const bool whole = received == wire::Channel::Received::kMessage;
    switch (whole ? inbox_.body_case() : wire::Envelope::BODY_NOT_SET) {
      case wire::Envelope::kNeed:
        return on_need(now, *from, inbox_.need());
      case wire::Envelope::kRequest:
        return on_request(now, *from, inbox_.request());
      case wire::Envelope::kCancel:
        return on_cancel(now, link, inbox_.cancel().request());
      case wire::Envelope::kDirectory:
        from->directory_digest = inbox_.directory().digest();
        return roster_.on_directory(inbox_.directory());
      default:
        ++view_.malformed;
    }
  }

  void on_timer(Instant now) {
    for (Slot& slot : slots_) {
      if (slot.call && now >= slot.call->cancel_at) cancel(now, *slot.call);
      if (now >= slot.spare_at) {
        slot.spare_at = kNever;
        slot.spare = true;
        if (slots_.spare() == 1) offer_to_all(now, slot.lent_to);
      }
    }
    if (now >= next_lending_) {
      next_lending_ = now + kLendingPeriod;
      for (const LinkId closed : roster_.maintain(now)) forget(closed);
      lend(now);
      follow_referral(now);
    }
    for (Borrower& borrower : borrowers_) {
      // Offers that are nearly due go now, to share this wake-up.
      if (now + kRepeatOffer / 4 >= next_offer(borrower)) send_offer(now, borrower);
    }
    gave_up_draining_ = now >= drain_ends_;
  }

  [[nodiscard]] Instant next_timer() const {
    Instant next = std::min(next_lending_, slots_.next_change());
    for (const Borrower& borrower : borrowers_) next = std::min(next, next_offer(borrower));
    return next;
  }

  void on_model_state(Instant now, bool ready, const std::string& version) {
    ready_ = ready;
    if (ready) view_.model_version = version;
    offer_to_all(now);
  }

  void on_model_done(Instant now, CallId id, Result<wire::ModelOutput> output) {
    Slot* slot = slots_.running(id);
    if (slot == nullptr) return;
    Call call = slot->finish(now);
    view_.worked += now - call.started;

    wire::Envelope message;
    wire::Answer& answer = *message.mutable_answer() = std::move(call.answer);
    answer.set_work_us(wire::to_wire(now - call.started));
    if (call.cancel_at == kNever || (!output && now >= call.cancel_at)) {
      answer.set_outcome(wire::Answer::CANCELLED);
      ++view_.cancelled;
    } else if (output && output->ByteSizeLong() <= wire::kMaxImageBytes) {
      answer.set_outcome(wire::Answer::ANSWERED);
      *answer.mutable_output() = std::move(*output);
      ++view_.answered;
    } else {
      ++view_.failed;
    }
    if (Borrower* asker = find(call.asker)) send_answer(now, *asker, message);
    if (answer.outcome() == wire::Answer::ANSWERED) send_copy(now, call, message);
    if (Borrower* holder = find(slot->lent_to); holder != nullptr && slot->lent_to != call.asker) {
      send_offer(now, *holder);
    }
  }

  void drain(Instant now) {
    drain_ends_ = std::min(drain_ends_, now + kLongestBudget);
    offer_to_all(now);
  }

  [[nodiscard]] bool drained() const {
    return gave_up_draining_ || (drain_ends_ != kNever && slots_.busy() == 0);
  }

  [[nodiscard]] View view() const {
    View view = view_;
    view.serving = serving();
    view.busy_slots = slots_.busy();
    view.relays = static_cast<int>(borrowers_.size());
    return view;
  }

 private:
  [[nodiscard]] bool serving() const { return ready_ && drain_ends_ == kNever; }

  Borrower* find(LinkId link) {
    const auto borrower = std::ranges::find(borrowers_, link, &Borrower::link);
    return borrower == borrowers_.end() ? nullptr : &*borrower;
  }

  void forget(LinkId link) {
    std::erase_if(borrowers_, [&](const Borrower& borrower) { return borrower.link() == link; });
  }

  void on_need(Instant now, Borrower& from, const wire::Need& need) {
    if (!from.on_need(now, need)) return;
    roster_.on_echo(now, from.link(), wire::to_instant(need.offer_sent_us()), !need.closed(),
                    wire::respite_in(need));
  }

  void on_request(Instant now, Borrower& from, const wire::Request& request) {
    // A doubled request must not run twice. An overtaken one is lost with it, and is stale anyway.
    if (request.id() <= from.last_request) return;
    from.last_request = request.id();

    wire::Envelope message;
    wire::Answer& answer = *message.mutable_answer();
    answer.set_request(request.id());
    answer.set_robot(request.robot());
    *answer.mutable_frame() = request.frame();

    wire::Observation observation;
    Slot* slot = slots_.idle_for(from.link());
    const bool fits =
        request.model_version().empty() || request.model_version() == view_.model_version;
    if (slot == nullptr || !serving() || !fits || !read_observation(request, observation)) {
      ++view_.refused;
      answer.set_outcome(wire::Answer::REFUSED);
      return send_answer(now, from, message);
    }
    answer.set_checksum(wire::checksum(request.observation()));
    const CallId id{++calls_};
    const Duration budget = std::min(Duration(request.budget_us()), kLongestBudget);
    slot->call = {.id = id,
                  .asker = from.link(),
                  .answer = std::move(answer),
                  .standby = request.standby(),
                  .started = now,
                  .cancel_at = now + budget};
    const ModelRow row{request.robot(), BootId{request.frame().boot()},
                       FrameNumber{request.frame().number()}, observation};
    model_.start(now, {.id = id, .rows = {&row, 1}, .budget = budget});
    slot->spare_at = kNever;
    if (!std::exchange(slot->spare, false)) return;
    if (slots_.spare() == 0) return offer_to_all(now, from.link());
    if (Borrower* holder = find(slot->lent_to); holder != nullptr && holder != &from) {
      send_offer(now, *holder);
    }
  }

  static bool read_observation(const wire::Request& request, wire::Observation& observation) {
    return request.robot().size() <= wire::kMaxNameBytes &&
           request.standby().size() <= wire::kMaxNameBytes &&
           observation.ParseFromString(request.observation()) && observation.images_size() > 0;
  }

  void on_cancel(Instant now, LinkId link, std::uint64_t request) {
    for (Slot& slot : slots_) {
      if (slot.call && slot.call->asker == link && slot.call->answer.request() == request) {
        cancel(now, *slot.call);
      }
    }
  }

  void cancel(Instant now, Call& call) {
    if (std::exchange(call.cancel_at, kNever) != kNever) model_.cancel(now, call.id);
  }

  void lend(Instant now) {
    std::vector<LinkId> changed;
    for (Slot& slot : slots_) {
      const LinkId next = choose_borrower(now, borrowers_, slot.lent_to, random_);
      if (next != slot.lent_to) changed.insert(changed.end(), {slot.lent_to, next});
      slot.lent_to = next;
    }
    for (Borrower& borrower : borrowers_) {
      if (std::ranges::count(changed, borrower.link()) > 0) send_offer(now, borrower);
    }
  }

  // With more relays than a server links to, a small fleet may have gathered at one of the others.
  void follow_referral(Instant now) {
    const std::string* referral = nullptr;
    for (const Borrower& borrower : borrowers_) {
      if (!borrower.can_borrow(now)) continue;
      referral = &borrower.need.referral();
      if (referral->empty() || referral->size() > wire::kMaxNameBytes ||
          std::ranges::count(borrowers_, *referral, &Borrower::name) > 0) {
        return;
      }
    }
    if (referral != nullptr) roster_.favour(*referral);
  }

  [[nodiscard]] Instant next_offer(const Borrower& borrower) const {
    return borrower.next_offer(slots_.lends_to(borrower.link()));
  }

  void fill_offer(Instant now, Borrower& to, wire::Offer& offer) {
    offer.set_sent_us(wire::to_wire(now));
    offer.set_sequence(++offers_);
    offer.set_directory_digest(to.directory_digest);
    offer.set_last_request(to.last_request);
    offer.set_model_version(view_.model_version);
    offer.set_serving(serving());
    offer.set_leaving(drain_ends_ != kNever);
    slots_.describe(to.link(), offer);
  }

  void send_offer(Instant now, Borrower& to) {
    wire::Envelope message;
    fill_offer(now, to, *message.mutable_offer());
    to.on_offered(now);
    to.channel.send(message);
  }

  void offer_to_all(Instant now, LinkId but = {}) {
    for (Borrower& borrower : borrowers_) {
      if (borrower.link() != but) send_offer(now, borrower);
    }
  }

  void send_answer(Instant now, Borrower& to, wire::Envelope& message) {
    fill_offer(now, to, *message.mutable_answer()->mutable_offer());
    to.channel.send(message);
  }

  // The robot's standby relay gets each answer too, so work in flight outlives the relay that
  // asked for it, and nobody has to notice that relay's death first.
  void send_copy(Instant now, const Call& call, wire::Envelope& message) {
    Borrower* courier = nullptr;
    for (Borrower& borrower : borrowers_) {
      if (borrower.link() == call.asker || !borrower.can_borrow(now)) continue;
      if (courier == nullptr || borrower.name == call.standby) courier = &borrower;
    }
    if (courier == nullptr || call.standby.empty()) return;
    wire::Answer& copy = *message.mutable_answer();
    copy.clear_request();
    copy.clear_offer();
    copy.set_copy_for(call.standby);
    courier->channel.send(message);
  }

  wire::Network& network_;
  Model& model_;
  wire::Roster roster_;
  std::vector<Borrower> borrowers_;
  Slots slots_;
  Random random_;
  View view_;
  wire::Envelope inbox_;
  std::uint64_t calls_ = 0;
  std::uint64_t offers_ = 0;
  Instant next_lending_;
  Instant drain_ends_ = kNever;
  bool gave_up_draining_ = false;
  bool ready_ = false;
};

Server::Server(Instant now, Options options, wire::Network& network, Model& model,
               std::uint64_t seed)
    : logic_(std::make_unique<Logic>(now, std::move(options), network, model, seed)) {
  model.open(now, *this);
}

Server::~Server() = default;

void Server::on_link_up(Instant now, LinkId link, const wire::Identity& peer) {
  logic_->on_link_up(now, link, peer);
}
void Server::on_link_down(Instant /*now*/, LinkId link) { logic_->on_link_down(link); }
void Server::on_datagram(Instant now, LinkId link, std::string_view datagram) {
  logic_->on_datagram(now, link, datagram);
}
void Server::on_timer(Instant now) { logic_->on_timer(now); }
Instant Server::next_timer() const { return logic_->next_timer(); }
void Server::on_model_ready(Instant now, const std::string& version) {
  logic_->on_model_state(now, true, version);
}
void Server::on_model_lost(Instant now) { logic_->on_model_state(now, false, {}); }
void Server::on_model_done(Instant now, CallId call, ModelOutputs outputs) {
  logic_->on_model_done(now, call, std::move(outputs.at(0)));
}
void Server::drain(Instant now) { logic_->drain(now); }
bool Server::drained() const { return logic_->drained(); }
View Server::view() const { return logic_->view(); }

}  // namespace leash::server
