// Whoever carries an order can neither change it nor make one up.
#include "keys/warrants.h"

#include <gtest/gtest.h>

#include "keys/region.h"

namespace leash::io {
namespace {

wire::Order order_warranted_at(const Keyring& site, wire::Role role) {
  NodeKey key{{{"desk", role, 2.5, 7}}};
  add_pass(key, new_keyring());
  add_pass(key, site);
  wire::Order order;
  order.mutable_id()->set_number(1);
  order.mutable_given()->set_by("desk");
  add_warrants(key, order);
  return order;
}

TEST(Warrants, HoldOnlyForTheOrderAndTheKeyThatGaveIt) {
  Keyring site = new_keyring();
  const wire::Order order = order_warranted_at(site, wire::Role::kOperator);
  site.secrets.push_back(random_secret());
  EXPECT_EQ(find_warrantor(site.secrets, order).value_or(Claim()).identity.generation, 7);
  std::array changed{order, order, order, order};
  changed[0].mutable_id()->set_number(2);
  changed[1].mutable_robots()->add_names("*");
  changed[2].set_key_generation(8);
  changed[3].mutable_given()->set_by("no name");
  for (const wire::Order& forged : changed) EXPECT_FALSE(find_warrantor(site.secrets, forged));
}

TEST(Warrants, ComeFromNoServerAndNoOtherSite) {
  const Keyring site = new_keyring();
  EXPECT_FALSE(find_warrantor(site.secrets, order_warranted_at(site, wire::Role::kPool)));
  EXPECT_FALSE(
      find_warrantor(site.secrets, order_warranted_at(new_keyring(), wire::Role::kOperator)));
}

}  // namespace
}  // namespace leash::io
