// What `leash keys retire` makes of the relays' reports.
#include "keys/heard_keys.h"

#include <gmock/gmock.h>

namespace leash::io {
namespace {

using testing::HasSubstr;

class Retiring : public testing::Test {
 protected:
  Retiring() { keyring.secrets.push_back(random_secret()); }

  [[nodiscard]] Claim claim(const std::string& name, int secret,
                            wire::Role role = wire::Role::kRobot) const {
    return derive_key(keyring.secrets[secret], {name, role}).claim;
  }
  [[nodiscard]] std::string verdict() const {
    std::map<std::string, KeysReport> reports{{"a", a.report(start + 1h)},
                                              {"b", b.report(start + 1h)}};
    for (auto& [relay, report] : reports) report.add_secret_ids(secret_id(keyring.secrets[1]));
    const Result<> checked = check_none_heard_behind(keyring, reports);
    return checked ? "retire" : checked.error().message;
  }

  Keyring keyring = new_keyring();
  const Instant start = Instant() + 1h;
  HeardKeys a{start};
  HeardKeys b{start};
};

TEST_F(Retiring, GoesByEachNodesLastKeyAtAnyRelay) {
  a.note(start + 1s, claim("picker", 0));
  EXPECT_THAT(verdict(), HasSubstr(": robot picker (not in this keyring)."));
  b.note(start + 2s, claim("picker", 1));
  EXPECT_EQ(verdict(), "retire");
  a.note(start + 3s, claim("picker", 0));
  EXPECT_THAT(verdict(), HasSubstr("robot picker"));
}

TEST_F(Retiring, CannotKnowOfANodeThatNoRelayHasHeard) {
  const NodeKey key = issue_key(keyring, "spare", wire::Role::kRobot).value();
  a.note(start, claim("picker", 0));
  EXPECT_THAT(verdict(), HasSubstr("locked out: robot picker"));
  EXPECT_THAT(verdict(), HasSubstr("may still have an old key: robot spare."));
  a.note(start + 1s, claim("picker", 1));
  EXPECT_THAT(verdict(), HasSubstr("robot spare"));
  b.note(start, key.claim);
  EXPECT_EQ(verdict(), "retire");
}

TEST_F(Retiring, OverlooksRevokedKeysAndRelays) {
  a.note(start, claim("stolen", 0));
  a.note(start, claim("b", 0, wire::Role::kRelay));
  keyring.nodes["stolen"].revoked = 1;
  EXPECT_EQ(verdict(), "retire");
}

TEST_F(Retiring, TakesNoWordFromARelayThatLacksTheSecretOrHasLostCount) {
  EXPECT_THAT(check_none_heard_behind(keyring, {{"a", a.report(start)}}).error().message,
              HasSubstr("lacks secret"));
  Claim made_up = claim("", 1);
  for (std::size_t i = 0; i <= HeardKeys::kMaxNames; ++i) {
    made_up.identity.name = std::to_string(i);
    a.note(start, made_up);
  }
  EXPECT_THAT(verdict(), HasSubstr("too many names"));
}

}  // namespace
}  // namespace leash::io
