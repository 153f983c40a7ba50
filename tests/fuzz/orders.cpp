// Books of orders, and an operator's requests to a relay.
#include <cassert>

#include "orders/area.h"
#include "orders/book.h"
#include "orders/carrier.h"
#include "relay/relay.h"
#include "rig/switchboard.h"
#include "schema.h"
#include "target.h"
#include "wire/transport/datagram.h"

namespace leash::fuzz {
namespace {

wire::Order sample_order() {
  wire::Order order;
  order.mutable_id()->set_number(2);
  order.mutable_given()->set_by("desk");
  order.mutable_given()->set_why("a test");
  order.mutable_robots()->add_names("p*-[0-3]");
  order.mutable_robots()->set_hundredths(5000);
  for (const float at : {0.F, 0.F, 4.F, 0.F, 0.F, 4.F}) order.mutable_robots()->add_area(at);
  return order;
}

Inputs one_book() {
  orders::Book book;
  book.give(sample_order());
  book.lift({});
  return {book.message().SerializeAsString()};
}

const Target kBook("order-book", 20'000, one_book, [](std::string_view input) {
  std::ignore = orders::parse_id(input);
  wire::Book given;
  given.ParseFromString(std::string(input));
  orders::Book book;
  book.merge(given);
  assert(book.covers(given) && book.covers(book.message()));
  for (const wire::Order& order : book.orders()) {
    assert(!book.is_lifted(orders::id_of(order)) && orders::parse_id(orders::id_text(order)));
    std::ignore = std::tuple(orders::check(order), orders::selects(order, "picker-1"),
                             orders::metres_outside(order.robots(), {1, 1}) == 0,
                             orders::describe_action(order), orders::describe_robots(order));
  }
});

// A robot's or server's file of orders, and then a relay's news. A restart loses nothing saved.
const Target kCarrier("saved-orders", 5000, no_seeds, [](std::string_view input) {
  Bytes bytes(input);
  wire::Edition edition;
  edition.mutable_book()->ParseFromString(one_book().front());
  orders::Store store;
  store.save = [&](const wire::Kept& kept) { store.kept = kept; };
  wire::Kept::Site& site = *store.kept.add_sites();
  *site.mutable_edition() = edition;
  site.add_sealed()->set_edition(edition.SerializeAsString() + some_fields(bytes, "wire.Edition"));
  store.kept.MergeFromString(some_fields(bytes, "wire.Kept"));
  orders::Carrier carrier(store);
  wire::OrderNews news;
  news.add_editions()->set_edition(edition.SerializeAsString() +
                                   some_fields(bytes, "wire.Edition"));
  news.MergeFromString(some_fields(bytes, "wire.OrderNews"));
  carrier.take("", news);
  assert(orders::Carrier(store).book("").covers(carrier.book("").message()));
});

// Each request follows a byte that gives its size.
Inputs one_command() {
  std::string input;
  wire::OrderRequest request;
  const auto add = [&] {
    request.set_number(request.number() + 1);
    input += static_cast<char>(request.ByteSizeLong()) + request.SerializeAsString();
  };
  request.set_audience(1);
  *request.mutable_give() = *request.mutable_roll_call() = sample_order();
  add();
  request.clear_give();
  *request.mutable_lift()->mutable_order() = sample_order();
  *request.mutable_lift()->mutable_lifted() = sample_order().given();
  add();
  return {input};
}

const Target kOperator("operator", 20'000, one_command, [](std::string_view input) {
  rig::Switchboard board;
  relay::Relay relay(board.now(), {.name = "a"}, board.add("a", wire::Role::kRelay), 1);
  relay.on_link_up(board.now(), LinkId{1}, {"desk", wire::Role::kOperator});
  wire::Envelope message;
  for (Bytes bytes(input); !bytes.spent();) {
    message.mutable_order_request()->ParseFromString(std::string(bytes.take(bytes.number())));
    std::string datagram(wire::kWholeHeaderBytes, '\0');
    wire::write_header({}, datagram.data());
    relay.on_datagram(board.now(), LinkId{1}, datagram + message.SerializeAsString());
  }
  std::ignore = relay.view(board.now());
});

}  // namespace
}  // namespace leash::fuzz
