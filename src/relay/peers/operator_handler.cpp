#include "relay/peers/operator_handler.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/try.h"

namespace leash::relay {
namespace {

constexpr std::size_t kMostCallers = 256;
constexpr std::size_t kMostAudiences = 1024;
// Each robot is sent all orders in force. Some room is left for holds alone.
constexpr std::size_t kMostBytesInForce = 48 << 10;
constexpr std::size_t kMostBytesWithHolds = 64 << 10;

}  // namespace

void OperatorHandler::on_link_up(Instant now, LinkId link, const wire::Identity& peer) {
  if (callers_.size() == kMostCallers) return network_.close(link);
  callers_.emplace(link, Caller{{wire::Channel(network_, link), peer.name, now, peer.site}});
}

wire::Channel* OperatorHandler::channel(LinkId link) {
  const auto found = callers_.find(link);
  return found == callers_.end() ? nullptr : &found->second.channel;
}

void OperatorHandler::sweep(Instant now) {
  for (auto& [link, caller] : callers_) {
    if (caller.courier.busy()) caller.courier.on_timer(now, caller.channel);
  }
  std::erase_if(callers_, [&](const auto& entry) {
    const bool silent = entry.second.heard < now - kForgetPeerAfter;
    if (silent) network_.close(entry.first);
    return silent;
  });
}

bool OperatorHandler::on_message(Instant now, LinkId link, wire::Envelope& message) {
  Caller& caller = callers_.at(link);
  if (message.has_receipt()) {
    caller.courier.on_receipt(now, caller.channel, message.receipt());
    return true;
  }
  if (!message.has_order_request()) return on_desks_message(now, parts_, caller, message);
  const wire::OrderRequest& request = message.order_request();
  caller.heard = request.done() ? Instant::min() : now;
  if (request.number() <= caller.number) return true;
  caller.number = request.number();

  parts_.replica.review(now);
  wire::Envelope answer;
  wire::OrderReport& report = *answer.mutable_order_report();
  report.set_number(request.number());
  if (request.audience() != 0) *report.mutable_id() = reserve(caller, request.audience());
  const Result<> applied =
      apply(now, caller, request).and_then([&] { return pass_on_clearances(now, request); });
  if (!applied) report.set_refusal(applied.error().message);
  parts_.marshal.follow(now);

  const Replica& replica = parts_.replica;
  if (const orders::Book book = replica.book_with_aside(); request.digest() != book.digest())
    *report.mutable_book() = book.message();
  // A hold must not wait for the book.
  if ((request.audience() != 0 || request.has_give()) && wire::is_large(report.book()))
    report.clear_book();
  if (request.has_history() && request.history() != replica.history().digest()) {
    *report.mutable_history() = replica.history().message();
  }
  const Confirmation confirmation =
      replica.confirmation(now, applied && replica.is_sure() ? caller.version : UINT64_MAX);
  report.mutable_holders()->Add(confirmation.holders.begin(), confirmation.holders.end());
  report.set_disk_trouble(replica.disk_trouble());
  if (report.disk_trouble().empty() && applied && (request.has_give() || request.has_lift()))
    report.set_disk_trouble(replica.is_sure() ? confirmation.obstacle : why_it_waits(now));
  report.set_catching_up(!replica.is_sure() ||
                         (request.has_roll_call() && !replica.knows_the_robots(now)));
  for (const ServerLink& server : parts_.pool.servers()) {
    if (server.serving(now) && std::ranges::count(report.versions(), server.model_version()) == 0) {
      report.add_versions(server.model_version());
    }
  }
  if (request.has_roll_call()) parts_.marshal.call_roll(now, request.roll_call(), report);
  report.mutable_region()->Add(region_.begin(), region_.end());
  send(now, caller, answer);
  return true;
}

void OperatorHandler::send(Instant now, Caller& caller, const wire::Envelope& answer) {
  if (!wire::is_large(answer)) return caller.channel.send(answer);
  // While an earlier answer is under way, an empty message keeps the caller from dialling anew.
  if (caller.courier.busy()) return caller.channel.send(wire::Envelope());
  caller.courier.send_surely(now, caller.channel, answer);
}

std::string OperatorHandler::why_it_waits(Instant now) const {
  return fmt::format(
      "it has not caught up, so it keeps orders aside, and steers no robot while it has one. It "
      "waits for [{}]. Start them, or name them in `retired` if they are gone for good",
      fmt::join(parts_.replica.awaited(now), ", "));
}

wire::OrderId OperatorHandler::reserve(Caller& caller, std::uint64_t audience) {
  const orders::Book& book = parts_.replica.book();
  const auto is_used = [&](const wire::OrderId& id) {
    const orders::Id whole = orders::id_of(id.series(), id.number());
    return book.find(whole) != nullptr || book.is_lifted(whole);
  };
  std::optional<Reserved>& own = caller.reserved;
  while (!own || own->audience != audience || is_used(own->id)) {
    const auto spare = std::ranges::find(unused_, audience, &Reserved::audience);
    if (spare != unused_.end()) {
      own = *spare;
      unused_.erase(spare);
      continue;
    }
    if (last_ids_.size() > kMostAudiences) last_ids_.clear();
    wire::OrderId& last = last_ids_[audience];
    if (last.number() == 0) last.set_series(static_cast<std::uint32_t>(random_()));
    last.set_number(last.number() + 1);
    own = {audience, last};
  }
  return own->id;
}

Result<> OperatorHandler::pass_on_clearances(Instant now, const wire::OrderRequest& request) {
  if (request.clearances().empty()) return {};
  if (!request.has_lift()) return fail("a clear needs its entry for the history");
  TRY(check_may_free_robots());
  for (const wire::Clearance& clearance : request.clearances()) {
    parts_.marshal.pass_on(now, clearance, request.lift());
  }
  return {};
}

Result<> OperatorHandler::check_order(const wire::Order& order) const {
  if (order.kind() == wire::Order::CLEAR) return fail("upgrade `leash order` to clear a fault");
  TRY(orders::check(order));
  const orders::Book book = parts_.replica.book_with_aside();
  if (book.find(orders::id_of(order)) != nullptr) return {};
  if (book.is_lifted(orders::id_of(order))) return fail("that order has been lifted");
  std::size_t bytes = order.ByteSizeLong();
  for (const wire::Order& other : book.orders()) bytes += other.ByteSizeLong();
  if (!order.first_by().empty() && bytes <= kMostBytesWithCopies) return {};
  if (bytes <= (orders::holds(order) ? kMostBytesWithHolds : kMostBytesInForce)) return {};
  return fail("{} orders are in force, which leaves no room; lift some", book.orders().size());
}

// It may have been restored with a keyring from before this operator's key was revoked.
Result<> OperatorHandler::check_may_free_robots() const {
  if (parts_.replica.may_free_robots()) return {};
  if (!parts_.replica.is_sure()) return fail("it frees no robot until it has caught up");
  return fail("it frees no robot until a server has told it which keys are withdrawn; start one");
}

Result<> OperatorHandler::apply(Instant now, Caller& caller, const wire::OrderRequest& request) {
  if (!request.has_give() && !request.has_lift()) return {};
  const bool gives = request.has_give();
  std::string change =
      gives ? request.give().SerializeAsString() : request.lift().SerializeAsString();
  if (change == caller.change) return {};
  const wire::Signature& signature = gives ? request.give().given() : request.lift().lifted();
  if (signature.by() != caller.name) return fail("this key signs only as {}", caller.name);
  const std::string key = network_.key_at(caller.channel.link());
  if (gives) {
    const auto own = std::exchange(caller.reserved, std::nullopt);
    if (own && own->id.series() != request.give().id().series() &&
        unused_.size() < kMostAudiences) {
      unused_.push_back(*own);
    }
    TRY(check_order(request.give()));
    const std::string& first_by = request.give().first_by();
    if (request.unasked() && revoked_operators_.contains(first_by))
      return fail("{} is revoked here, so only `leash order repeat` brings that order", first_by);
    const orders::Id id = orders::id_of(request.give());
    const bool has_it = !first_by.empty() && parts_.replica.book().find(id) != nullptr;
    if (!has_it && !orders::restrains(request.give())) TRY(check_may_free_robots());
    if (!parts_.replica.is_sure()) {
      parts_.replica.put_aside(request.give(), key);
      return {};
    }
    const bool is_new = own && orders::id_of(own->id.series(), own->id.number()) == id;
    if (is_new || has_it) parts_.replica.note_giver(id, is_new ? key : "");
    if (!has_it) parts_.replica.give(now, request.give());
  } else {
    TRY(orders::check(signature));
    if (change.size() > 2 * orders::kMaxOrderBytes) return fail("the lift is too large");
    if (parts_.replica.take_back(request.lift(), key)) return {};
    TRY(check_may_free_robots());
    if (!request.clearances().empty() && orders::has_area(request.lift().order())) return {};
    parts_.replica.lift(now, request.lift());
  }
  caller.change = std::move(change);
  caller.version = parts_.replica.version();
  return {};
}

}  // namespace leash::relay
