#include <gmock/gmock.h>

#include "site/program.h"

namespace leash {
namespace {

TEST(Program, SaysSoWhenMemoryRunsOut) {
  const test::Folder folder;
  std::string tables;
  for (int i = 0; i < 1'300'000; ++i) tables += "{},";
  const std::string command = fmt::format(
      "ulimit -d 30000; '{}' keys list {} 2>{}", LEASH_PROGRAM,
      folder.write("keyring.toml", "a = [" + tables + "]").string(), (folder / "said").string());
  std::filesystem::permissions(folder / "keyring.toml", std::filesystem::perms::owner_read);
  const int status = std::system(command.c_str());  // NOLINT(concurrency-mt-unsafe,cert-env33-c)
  EXPECT_EQ(WEXITSTATUS(status), 2);
  EXPECT_THAT(test::text_of(folder / "said"), testing::HasSubstr("out of memory"));
}

}  // namespace
}  // namespace leash
