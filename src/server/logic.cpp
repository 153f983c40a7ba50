#include "server/logic.h"

#include <algorithm>
#include <utility>

#include "server/seed.h"
#include "wire/stamp.h"

namespace leash::server {
namespace {

// Some models name the cause first, and some last.
std::string ends_of(std::string complaint) {
  constexpr std::size_t kEndBytes = 97;
  std::ranges::replace(complaint, '\n', ' ');
  if (complaint.size() <= 2 * kEndBytes) return complaint;
  return complaint.substr(0, kEndBytes) + " ... " + complaint.substr(complaint.size() - kEndBytes);
}

bool read_observation(wire::Request& request, wire::Observation& observation) {
  if (request.robot().size() > wire::kMaxNameBytes ||
      request.standby().size() > wire::kMaxNameBytes ||
      !observation.ParseFromString(request.observation()) || observation.images().empty()) {
    return false;
  }
  observation.set_seed(seed_of(request.frame().boot(), request.frame().number()));
  observation.set_goal(std::move(*request.mutable_goal()));
  return observation.goal_digest() == wire::goal_digest(observation.goal());
}

}  // namespace

Logic::Logic(Instant now, const Options& options, wire::Network& network, Sensors sensors, int gpus,
             std::uint64_t seed)
    : borrowers_(now, options, network, *this, std::move(sensors), gpus, seed),
      view_{.name = options.name} {}

void Logic::on_datagram(Instant now, LinkId link, std::string_view datagram) {
  Borrower* from = borrowers_.find(link);
  if (from == nullptr) return;
  wire::Envelope message;
  const auto received = from->channel.receive(now, datagram, message);
  if (received == wire::Channel::Received::kNothingYet) return on_piece(now, *from);
  const bool whole = received == wire::Channel::Received::kMessage;
  switch (whole ? message.body_case() : wire::Envelope::BODY_NOT_SET) {
    case wire::Envelope::kNeed:
      if (message.need().hails()) return borrowers_.send_offer(now, *from);
      return on_need(now, *from, borrowers_.on_need(now, *from, message.need()));
    case wire::Envelope::kRequest:
      if (!from->on_request(now, message.request().id())) return;
      return on_request(now, *from, *message.mutable_request());
    case wire::Envelope::kCancel:
      if (message.cancel().wrong_plan())
        return on_wrong_plan(now, link, message.cancel().request());
      return on_cancel(now, link, message.cancel().request());
    case wire::Envelope::kOrderNews:
      return borrowers_.on_order_news(now, *from, message.order_news());
    case wire::Envelope::kReceipt:
      from->courier.on_receipt(now, from->channel, message.receipt());
      return from->repeater.on_receipt(now, message.receipt());
    case wire::Envelope::kDirectory:
      return from->directory.Swap(message.mutable_directory());
    default:
      ++view_.malformed;
  }
}

void Logic::on_timer(Instant now) {
  borrowers_.send_due_offers(now);
  gave_up_draining_ = now - kLongestBudget >= borrowers_.drain_began();
}

bool Logic::drained() const {
  if (borrowers_.owes_farewell()) return false;
  return gave_up_draining_ || (is_idle() && borrowers_.all_know_of_drain());
}

View Logic::view() const {
  View view = view_;
  view.model_version = borrowers_.version();
  view.serving = borrowers_.serving();
  view.benched = borrowers_.benched();
  view.relays = borrowers_.relays();
  describe(view);
  return view;
}

std::optional<Row> Logic::admit(Instant now, Borrower& from, wire::Request& request,
                                bool has_room) {
  Row row;
  row.answer.set_request(request.id());
  row.answer.set_robot(request.robot());
  *row.answer.mutable_frame() = request.frame();
  if (request.has_useless_us()) row.useless = wire::to_instant(request.useless_us());
  // It waited on its way, or while this server was paused.
  const bool dead = row.useless < now;
  if (dead || !has_room || !borrowers_.serving() || request.shadow() != borrowers_.is_shadow() ||
      !serves(request.model_version()) || !read_observation(request, row.observation)) {
    hand_back(now, from, row.answer, dead ? wire::Answer::CANCELLED : wire::Answer::REFUSED);
    return std::nullopt;
  }
  row.answer.set_checksum(wire::checksum(request.observation()));
  row.standby = request.standby();
  row.slow_frame = request.slow_frame();
  row.version = request.model_version();
  row.wanted_until = now + std::min(Duration(request.budget_us()), kLongestBudget);
  return row;
}

void Logic::hand_back(Instant now, Borrower& to, wire::Answer& answer,
                      wire::Answer::Outcome outcome) {
  ++(outcome == wire::Answer::CANCELLED ? view_.cancelled : view_.refused);
  wire::Envelope message;
  answer.set_outcome(outcome);
  message.mutable_answer()->Swap(&answer);
  borrowers_.fill_offer(now, to, *message.mutable_answer()->mutable_offer());
  to.channel.send(message);
}

wire::Answer Logic::settle(Instant now, Row& row, RowOutput output) {
  wire::Answer answer = std::move(row.answer);
  answer.set_model_lost(!output && output.error().lost);
  if (now >= row.wanted_until) {
    answer.set_outcome(wire::Answer::CANCELLED);
    ++view_.cancelled;
  } else if (output && output->ByteSizeLong() <= wire::kMaxImageBytes) {
    answer.set_outcome(wire::Answer::ANSWERED);
    output->mutable_version()->clear_load();
    *answer.mutable_output() = std::move(*output);
    ++view_.answered;
  } else if (!output && output.error().kind == Failure::kBusy) {
    answer.set_outcome(wire::Answer::REFUSED);
    ++view_.refused;
  } else {
    if (!output) {
      answer.set_rejected(output.error().kind == Failure::kRejected);
      answer.set_reason(ends_of(output.error().message));
    }
    answer.set_lacks_input(answer.rejected() && !borrowers_.offers_to_take(row.observation));
    ++view_.failed;
  }
  return answer;
}

}  // namespace leash::server
