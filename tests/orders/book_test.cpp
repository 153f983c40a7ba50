#include "orders/book.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <cmath>

#include "base/random.h"
#include "orders/area.h"
#include "orders/carrier.h"

namespace leash::orders {
namespace {

wire::Order numbered(std::uint32_t number, std::uint32_t series = 7) {
  wire::Order order;
  order.mutable_id()->set_series(series);
  order.mutable_id()->set_number(number);
  order.mutable_given()->set_why("a test");
  return order;
}

TEST(Book, AgreesWhateverTheOrderOfMergesAndReplays) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Random random(seed);
    std::vector<Book> copies(1);
    std::set<Id> given;
    std::set<Id> lifted;
    for (int step = 0; step < 30; ++step) {
      Book book = copies[random() % copies.size()];
      const wire::Order order = numbered(static_cast<std::uint32_t>(random() % 8 - 2), step % 2);
      const bool lifts = random.chance(0.4);
      lifts ? book.lift(order.id()) : book.give(order);
      (lifts ? lifted : given).insert(id_of(order));
      copies.push_back(book);
    }
    std::array<Book, 2> ends;
    for (Book& end : ends) {
      std::ranges::shuffle(copies, random);
      for (const Book& copy : copies) end.merge(copy.message());
    }
    EXPECT_EQ(ends[0].digest(), ends[1].digest());
    for (const Id id : given) EXPECT_EQ(ends[0].find(id) == nullptr, lifted.contains(id));
    for (const Book& copy : copies) EXPECT_FALSE(ends[0].merge(copy.message()));
  }
}

TEST(Book, StaysSmallThroughYearsOfOrders) {
  Book book;
  for (std::uint32_t number = 1; number <= 20'000; ++number) {
    book.give(numbered(number));
    if (number != 5) book.lift(numbered(number).id());
  }
  EXPECT_LT(book.message().ByteSizeLong(), 50);
  EXPECT_FALSE(book.give(numbered(4)));
  EXPECT_NE(book.find(id_of(7, 5)), nullptr);
}

TEST(History, KeepsTheLatestLifts) {
  History history;
  wire::History::Entry entry;
  entry.mutable_lifted()->set_why(std::string(4000, 'x'));
  for (int time = 1; time <= 100; ++time) {
    entry.mutable_lifted()->set_unix_ms(time);
    history.add(entry);
  }
  EXPECT_EQ(history.message().entries_size(), 32);
  EXPECT_EQ(history.message().entries(0).lifted().unix_ms(), 100);
  entry.mutable_lifted()->set_unix_ms(1);
  EXPECT_FALSE(history.add(entry));
}

TEST(Order, HasOneSpellingOfItsId) {
  EXPECT_EQ(parse_id("00000007-12").value().number(), 12);
  for (const char* text :
       {"", "-", "7-12", "00000007-012", "00000007-12 ", "00000007-4294967296"}) {
    EXPECT_FALSE(parse_id(text)) << text;
  }
}

TEST(Order, ForALargerShareIncludesASmallerOne) {
  wire::Order few = numbered(1);
  wire::Order half = numbered(2);
  few.mutable_robots()->set_hundredths(500);
  half.mutable_robots()->set_hundredths(5000);
  int chosen = 0;
  for (int i = 0; i < 10'000; ++i) {
    const std::string name = fmt::format("picker-{}", i);
    chosen += selects(few, name) ? 1 : 0;
    EXPECT_LE(selects(few, name), selects(half, name));
  }
  EXPECT_NEAR(chosen, 500, 70);
}

TEST(Order, ReachesItsAreaItsEdgeAndAnUnknownPosition) {
  wire::Order bend = numbered(1);
  for (const float at : {0.F, 0.F, 4.F, 0.F, 4.F, 1.F, 1.F, 1.F, 1.F, 4.F, 0.F, 4.F}) {
    bend.mutable_robots()->add_area(at);
  }
  EXPECT_TRUE(check(bend));
  for (const Position inside : {Position{3, 0.5}, {0.5, 3}, {0.5, 1}, {4, 1}, {0.5, 4}}) {
    EXPECT_EQ(metres_outside(bend.robots(), inside), 0);
  }
  for (const Position outside : {Position{2, 2}, {-1, 1}, {5, 0}, {-1, 4}}) {
    EXPECT_EQ(metres_outside(bend.robots(), outside), 1);
  }
  EXPECT_NEAR(metres_outside(bend.robots(), {4.1, 1.1}), 0.141, 0.001);
  EXPECT_NEAR(metres_outside(bend.robots(), {-0.19, 2}), 0.19, 0.001);
  EXPECT_NEAR(metres_outside(bend.robots(), {2, 1.19}), 0.19, 0.001);
  EXPECT_NEAR(metres_outside(bend.robots(), {4.15, 1.15}), 0.212, 0.001);
  EXPECT_FALSE(position_in({}));
  EXPECT_FALSE(position_in(std::array{9.F, NAN}));
}

wire::OrderNews news_of(std::initializer_list<std::uint32_t> numbers) {
  wire::Edition edition;
  for (const std::uint32_t number : numbers)
    *edition.mutable_book()->add_orders() = numbered(number);
  wire::OrderNews news;
  news.add_editions()->set_edition(edition.SerializeAsString());
  return news;
}

TEST(Carrier, HandsBackWhatARelayOfTheSameSiteLacksEvenAfterARestart) {
  Store store;
  int saves = 0;
  store.save = [&](const wire::Kept& kept) {
    store.kept = kept;
    ++saves;
  };
  Carrier first(store);
  EXPECT_EQ(first.take("leeds", news_of({1})).editions_size(), 0);
  EXPECT_EQ(first.take("leeds", news_of({2})).editions_size(), 2);

  Carrier second(store);
  EXPECT_EQ(second.take("york", news_of({})).editions_size(), 0);
  EXPECT_EQ(second.take("leeds", news_of({1})).editions_size(), 2);
  EXPECT_EQ(saves, 2);
  second.take("leeds", news_of({1, 2}));
  EXPECT_EQ(second.take("leeds", news_of({})).editions_size(), 1);
  EXPECT_EQ(second.book("leeds").orders().size(), 2);
}

}  // namespace
}  // namespace leash::orders
