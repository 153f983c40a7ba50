#include "relay/peers/operator_handler.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "base/try.h"
#include "orders/vendors.h"

namespace leash::relay {
namespace {

// So many desks that watch a robot, and as many other links.
constexpr std::size_t kMostCallers = 256;
constexpr std::size_t kMostCallersOfACustomer = 32;
constexpr Duration kHoldIsUrgentFor = 1s;
constexpr std::size_t kMostAudiences = 1024;
constexpr std::size_t kMostAudiencesOfAHub = 32'768;
constexpr std::size_t kMostBytesWithHolds = kMostBytesInForce + kMostBytesInForce / 3;
constexpr Duration kRequestCosts = 2ms;
constexpr Duration kCallingARobotCosts = 50us;  // And 1 µs for each byte that chooses robots.
constexpr Duration kRequestsSavedUp = 1s;

bool is_customer(const std::string& site) { return !site.empty() && site != wire::kEstate; }

bool names_version(const wire::OrderRequest& request, const std::string& version) {
  return std::ranges::any_of(std::array{&request.give(), &request.roll_call()}, [&](auto* order) {
    return order->version() == version || order->fallback() == version;
  });
}

// It begins an order, or brings a hold that is news.
bool is_urgent(Instant now, const wire::OrderRequest& request, const Gazette& gazette) {
  if (!request.has_give() || !orders::holds(request.give())) return request.audience() != 0;
  const orders::Id id = orders::id_of(request.give());
  return gazette.book().find(id) == nullptr || now - gazette.arrival(id).at < kHoldIsUrgentFor;
}

void add_orders(const wire::OrderRequest& request, const orders::Book& book,
                const orders::History& history, wire::OrderReport& report) {
  if (request.digest() != book.digest()) *report.mutable_book() = book.message();
  // A hold must not wait for the book.
  if ((request.audience() != 0 || request.has_give()) && wire::is_large(report.book()))
    report.clear_book();
  if (request.has_history() && request.history() != history.digest())
    *report.mutable_history() = history.message();
}

}  // namespace

// A new link may bring a hold, so it is never refused. One that loses its place dials again.
void OperatorHandler::on_link_up(Instant now, LinkId link, const wire::Identity& peer) {
  const std::size_t most = is_customer(peer.site) ? kMostCallersOfACustomer : kMostCallers;
  std::vector<std::pair<Instant, LinkId>> others;
  for (std::size_t desks = 0; const auto& [id, one] : callers_) {
    if (one.site == peer.site && (!one.watches(now) || ++desks > most))
      others.emplace_back(one.urgent_until, id);
  }
  if (others.size() >= most) {
    const LinkId stalest = std::ranges::min(others).second;
    network_.close(stalest);
    callers_.erase(stalest);
  }
  callers_.emplace(link, Caller{{wire::Channel(network_, link), peer.name, now, peer.site}, now});
}

wire::Channel* OperatorHandler::channel(LinkId link) {
  const auto found = callers_.find(link);
  return found == callers_.end() ? nullptr : &found->second.channel;
}

void OperatorHandler::on_sight(Instant now, RobotLink& from, wire::Envelope& message) {
  bool is_shown = false;
  for (Caller& caller : std::views::values(callers_)) {
    if (!show_sight(now, caller, from, message)) continue;
    is_shown = true;
    next_timer_ = std::min(next_timer_, caller.courier.next_timer());
  }
  if (message.sight().has_picture() && from.attached())
    Airtime::on_picture(now, from, message.sight().picture().jpeg().size(), is_shown);
}

void OperatorHandler::on_timer(Instant now) {
  next_timer_ = kNever;
  for (Caller& caller : std::views::values(callers_)) {
    if (!caller.courier.busy()) continue;
    caller.courier.on_timer(now, caller.channel);
    next_timer_ = std::min(next_timer_, caller.courier.next_timer());
  }
}

void OperatorHandler::sweep(Instant now) {
  on_timer(now);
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
    next_timer_ = std::min(next_timer_, caller.courier.next_timer());
    return true;
  }
  if (!message.has_order_request()) return on_desks_message(now, parts_, caller, message);
  wire::OrderRequest& request = *message.mutable_order_request();
  caller.heard = request.done() ? Instant::min() : now;
  // With an audience, it says that it has not used the id that was kept for it.
  if (request.done() && request.audience() != 0) set_reserved_aside(caller, {});
  if (request.number() <= caller.number) return true;
  caller.number = request.number();
  const std::size_t choice_bytes = request.roll_call().robots().ByteSizeLong();
  if (choice_bytes > orders::kMaxOrderBytes) return false;
  // A customer that asks too much gets no answer, and asks again. One with no robots would be
  // false.
  const bool urgent = is_urgent(now, request, parts_.marshal.gazette(now, caller.site));
  if (urgent) caller.urgent_until = now + kHoldIsUrgentFor;
  Allowances unlimited;
  Allowances& allowed = is_customer(caller.site) ? allowances_[{caller.site, urgent}] : unlimited;
  if (allowed.requests.is_spent(now)) return true;
  allowed.requests.pay(now, kRequestCosts, kRequestsSavedUp);

  wire::Envelope answer;
  wire::OrderReport& report = *answer.mutable_order_report();
  report.set_number(request.number());
  caller.site.empty() ? parts_.replica.review(now) : parts_.voting.review(now);
  if (request.audience() != 0) *report.mutable_id() = reserve(now, caller, request.audience());
  caller.site.empty() ? answer_for_site(now, caller, request, report)
                      : answer_for_estate(now, caller, request, report);
  for (const ServerLink& server : parts_.pool.servers()) {
    // A version may be one customer's own.
    if (is_customer(caller.site) && !names_version(request, server.model_version())) continue;
    if (server.serving(now) && std::ranges::count(report.versions(), server.model_version()) == 0) {
      report.add_versions(server.model_version());
    }
  }
  if (request.has_roll_call()) {
    if (allowed.roll_calls.is_spent(now)) return true;
    if (!parts_.replica.knows_the_robots(now)) report.set_catching_up(true);
    const int robots = parts_.marshal.call_roll(now, caller.site, request.roll_call(), report);
    allowed.roll_calls.pay(now, robots * (kCallingARobotCosts + Duration(choice_bytes)),
                           kRequestsSavedUp);
    // It may have been restored from before this key was revoked. With none, all would seem to
    // obey.
    if (!caller.site.empty() && !parts_.voting.was_sure() && report.robots_size() > 0) {
      report.clear_robots();
      report.add_robots()->set_name("those at a hub that has not caught up");
    }
  }
  send(now, caller, answer);
  return true;
}

void OperatorHandler::answer_for_site(Instant now, Caller& caller,
                                      const wire::OrderRequest& request,
                                      wire::OrderReport& report) {
  const Result<> applied = apply(now, caller, request).and_then([&] {
    return pass_on_clearances(now, caller, request);
  });
  if (!applied) report.set_refusal(applied.error().message);
  parts_.marshal.follow(now);

  Replica& replica = parts_.replica;
  add_orders(request, replica.book_with_aside(), replica.history(), report);
  const Confirmation confirmation =
      replica.confirmation(now, applied && replica.is_sure() ? caller.version : UINT64_MAX);
  report.mutable_holders()->Add(confirmation.holders.begin(), confirmation.holders.end());
  report.set_disk_trouble(replica.disk_trouble());
  if (report.disk_trouble().empty() && applied && (request.has_give() || request.has_lift()))
    report.set_disk_trouble(replica.is_sure() ? confirmation.obstacle : why_it_waits(now));
  if (report.disk_trouble().empty() && request.has_give() && parts_.voting.is_hub())
    report.set_disk_trouble(
        "this order binds NO customer's robot; for those, use the estate's key");
  report.set_catching_up(!replica.is_sure());
  report.set_region_digest(region_digest_);
  if (request.region() != region_digest_)
    report.mutable_region()->Add(region_.begin(), region_.end());
}

void OperatorHandler::answer_for_estate(Instant now, Caller& caller, wire::OrderRequest& request,
                                        wire::OrderReport& report) {
  // The key alone says whose book a customer writes in.
  if (caller.site != wire::kEstate && request.has_give())
    request.mutable_give()->mutable_robots()->set_site(caller.site);
  if (caller.site != wire::kEstate && request.has_lift())
    request.mutable_lift()->mutable_order()->mutable_robots()->set_site(caller.site);
  // A desk names only the robot, and other customers must not read of that.
  if (const auto& names = request.give().robots().names();
      caller.site == wire::kEstate && names.size() == 1) {
    const std::size_t slash = names[0].find_first_of("/*?[\\");
    if (slash != std::string::npos && names[0][slash] == '/')
      request.mutable_give()->mutable_robots()->set_site(names[0].substr(0, slash));
  }
  const Result<> applied = apply_to_estate(now, caller, request).and_then([&] {
    return pass_on_clearances(now, caller, request);
  });
  if (!applied) report.set_refusal(applied.error().message);
  parts_.marshal.follow(now);

  Voting& voting = parts_.voting;
  // A mere order is for the voters. A roll call or a desk must find every hub that has robots.
  const bool needs_robots = request.has_roll_call() ||
                            !(request.audience() != 0 || request.has_give() || request.has_lift());
  const Confirmation confirmation =
      voting.confirmation(now, applied ? caller.version : UINT64_MAX, needs_robots);
  report.mutable_holders()->Add(confirmation.holders.begin(), confirmation.holders.end());
  report.set_disk_trouble(voting.disk_trouble());
  if (report.disk_trouble().empty() && applied && (request.has_give() || request.has_lift()))
    report.set_disk_trouble(confirmation.obstacle);
  report.set_catching_up(!voting.is_sure());
  // Until it is sure, it may not know that this key is withdrawn.
  if (!voting.is_sure()) return;
  add_orders(request, parts_.estate.gazette(now, caller.site).book(),
             parts_.estate.history(caller.site), report);
  if (request.account() && !caller.courier.busy())
    report.set_account(parts_.options.account_of(caller.site));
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

wire::OrderId OperatorHandler::reserve(Instant now, Caller& caller, std::uint64_t audience) {
  if (!caller.site.empty()) audience = stable_hash(caller.site);
  const orders::Book& book = parts_.marshal.gazette(now, caller.site).book();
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
    if (last_ids_.size() > (parts_.voting.is_hub() ? kMostAudiencesOfAHub : kMostAudiences))
      last_ids_.clear();
    wire::OrderId& last = last_ids_[audience];
    if (last.number() == 0) last.set_series(static_cast<std::uint32_t>(random_()));
    if (!caller.site.empty()) {
      const std::uint32_t bit = caller.site == wire::kEstate ? orders::kVendorsBit : 0;
      last.set_series((last.series() & ~orders::kVendorsBit) | bit);
    }
    last.set_number(last.number() + 1);
    own = {audience, last};
  }
  return own->id;
}

Result<> OperatorHandler::pass_on_clearances(Instant now, const Caller& caller,
                                             const wire::OrderRequest& request) {
  if (request.clearances().empty()) return {};
  if (!request.has_lift()) return fail("a clear needs its entry for the history");
  if (caller.site.empty()) TRY(check_may_free_robots());
  for (const wire::Clearance& clearance : request.clearances()) {
    parts_.marshal.pass_on(now, caller.site, clearance, request.lift());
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
    const auto own = set_reserved_aside(caller, request.give());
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

Result<> OperatorHandler::apply_to_estate(Instant now, Caller& caller,
                                          const wire::OrderRequest& request) {
  if (!request.has_give() && !request.has_lift()) return {};
  // It steers no customer meanwhile, and may not know that this key is withdrawn.
  if (!parts_.voting.is_sure()) {
    return fail("it changes no order until it has caught up. It waits for [{}]",
                fmt::join(parts_.voting.awaited(now), ", "));
  }
  const bool gives = request.has_give();
  if (gives && request.has_lift()) return fail("a request may give or lift, but not both");
  std::string change =
      gives ? request.give().SerializeAsString() : request.lift().SerializeAsString();
  if (change == caller.change) return {};
  const wire::Signature& signature = gives ? request.give().given() : request.lift().lifted();
  if (signature.by() != caller.name) return fail("this key signs only as {}", caller.name);
  EstateBooks& books = parts_.estate;
  if (gives) {
    const wire::Order& order = request.give();
    set_reserved_aside(caller, order);
    if (order.kind() == wire::Order::CLEAR) return fail("a clear is no standing order");
    TRY(orders::check(order));
    // Only voters write a new order, or each of many hubs could fill the same book at once.
    if (parts_.voting.is_voter() || books.has(caller.site, order)) {
      TRY(books.admit(now, caller.site, order));
      books.give(order);
    } else {
      caller.change.clear();
      caller.version = UINT64_MAX;
      return books.check(caller.site, order);
    }
  } else {
    TRY(orders::check(signature));
    if (change.size() > 2 * orders::kMaxOrderBytes) return fail("the lift is too large");
    TRY(books.admit(now, caller.site, request.lift()));
    if (!request.clearances().empty() && orders::has_area(request.lift().order())) return {};
    books.lift(request.lift());
  }
  caller.change = std::move(change);
  caller.version = books.version();
  return {};
}

std::optional<OperatorHandler::Reserved> OperatorHandler::set_reserved_aside(
    Caller& caller, const wire::Order& given) {
  auto own = std::exchange(caller.reserved, std::nullopt);
  if (own && own->id.series() != given.id().series() && unused_.size() < kMostAudiences)
    unused_.push_back(*own);
  return own;
}

}  // namespace leash::relay
